// A fill that the daemon runs, as the engine in a worker sees it.
#pragma once

#include <memory>
#include <stop_token>
#include <vector>

#include "base/result.h"
#include "fill/fill.h"
#include "format/footer.h"
#include "host/worker/chunk_reader.h"
#include "host/worker/daemon.h"

namespace lacuna::host {

// Progress() stays as it was at the start. If nothing was missing, Finish() does not wait: the
// daemon finishes the fill before it looks at anything that is sent later.
Result<std::unique_ptr<fill::Fill>> StartRemoteFill(Daemon& daemon, ChunkReader& chunks,
                                                    std::vector<format::FileChunks> needs,
                                                    const std::stop_token& stop);

}  // namespace lacuna::host
