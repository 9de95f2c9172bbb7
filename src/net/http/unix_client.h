// One blocking HTTP call over a Unix socket. It links neither OpenSSL nor threads, so that a
// program built on it starts in a few milliseconds.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "net/http/http.h"

namespace lacuna::net {

// Any status is a successful call. Errors are as for ConnectUnix(), or kUnavailable ("timeout",
// "closed"), kCancelled or kCorrupt. A body that is cut short is an error. A query may be silent
// for long, so set `options.stall_timeout` to suit; milliseconds::max() means no limit.
Status CallUnix(const std::filesystem::path& socket_path, const Request& request,
                const ResponseSink& sink, const CallOptions& options = {});
Result<Response> CallUnix(const std::filesystem::path& socket_path, const Request& request,
                          const CallOptions& options = {});

}  // namespace lacuna::net
