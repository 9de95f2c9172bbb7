// The two ways in which `feed` takes batches from standard input.
#pragma once

#include <cstdint>
#include <optional>

#include "base/result.h"
#include "cli/publisher/session.h"
#include "publish/feed/writer.h"

namespace lacuna::cli {

// Arrow streams, one after another. Batches that bring no offset are counted in rows, from `start`
// or else from the channel's offset. It commits every good batch that it has read before it fails.
Status FeedStreams(PublisherSession& session, publish::Writer& writer,
                   std::optional<int64_t> start);

// The calls of a client library, each with a reply. docs/live.md has the protocol.
Status ServeCalls(PublisherSession& session, const publish::WriterOptions& options);

}  // namespace lacuna::cli
