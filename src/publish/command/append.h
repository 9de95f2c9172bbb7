// A change that only adds files, on its way to an origin and as that drafts it. See net/append.h.
#pragma once

#include <memory>
#include <string>

#include "net/append.h"
#include "net/tls/tls.h"
#include "publish/change/change.h"
#include "publish/command/channel_step.h"

namespace lacuna::publish {

// All of a root that says how files are read and stored.
Digest SettingsOf(const format::Root& root);

// For net::AppendRequest::change, if `change` is an append to `head` that is small enough to share
// a batch. Otherwise empty.
std::string AsAppend(const Change& change, const format::Root& head);
// The same, for a request that shares a version.
std::string AsSharedAppend(const ChannelStep& step, const format::Root& head);

// Runs DraftChange() for an origin. It takes only what adds files and leaves the table's columns
// and properties as the publisher saw them, so it needs no engine and no earlier version.
net::AppendDrafter MakeAppendDrafter(std::shared_ptr<net::TlsContext> tls);

}  // namespace lacuna::publish
