#include "cli/client/host_link.h"

#include <unistd.h>

#include <optional>
#include <utility>

#include "cli/command.h"
#include "cli/progress.h"
#include "host/wire/frames.h"
#include "net/http/unix_client.h"

namespace lacuna::cli {
namespace {

class ReplyReader {
 public:
  explicit ReplyReader(const ReplyHandlers& handlers)
      : handlers_(handlers), bar_(handlers.progress_label) {}

  net::ResponseSink Sink() {
    return {.on_head = [this](const net::ResponseHead& head) -> Status {
              framed_ = head.status == 200;
              return {};
            },
            .on_body = [this](std::string_view bytes) { return Take(bytes); }};
  }

  // `transfer` is how the HTTP call ended.
  Result<Json> Outcome(const Status& transfer) {
    if (error_) return *error_;
    if (end_) return std::move(*end_);
    if (transfer.ok() && !framed_) return Failure(Json::parse(unread_, nullptr, false));
    if (!transfer.ok() && !framed_ && transfer.error().reason != Reason::kClosed) {
      const bool denied = transfer.error().code == Code::kDenied;
      return Fail(Code::kUnavailable, Reason::kNoHost, "{}; {}", transfer.error().message,
                  denied ? "run this as the host's owner, or see `socket_for_group`"
                         : "start `lacuna host`, or name its config with --config");
    }
    return Fail(Code::kUnavailable, Reason::kCutShort,
                "the host stopped before the end of its reply, so any output is incomplete; check "
                "its log and try again");
  }

 private:
  Status Take(std::string_view bytes) {
    unread_ += bytes;
    if (!framed_) return {};
    std::string_view rest = unread_;
    while (const std::optional<host::Frame> frame = host::TakeFrame(rest)) {
      if (const Status status = Handle(*frame); !status.ok()) return *(error_ = status.error());
    }
    unread_.erase(0, unread_.size() - rest.size());
    return {};
  }

  Status Handle(const host::Frame& frame) {
    if (frame.kind != host::FrameKind::kProgress) bar_.Erase();
    if (frame.kind == host::FrameKind::kData) {
      return handlers_.on_data ? handlers_.on_data(frame.payload) : Status();
    }
    Json note = Json::parse(frame.payload, nullptr, false);
    if (frame.kind == host::FrameKind::kFailure || !note.is_object()) return Failure(note);
    if (frame.kind == host::FrameKind::kProgress)
      bar_.Update(note["bytes_done"], note["bytes_total"]);
    if (frame.kind == host::FrameKind::kHead && handlers_.on_head) handlers_.on_head(note);
    if (frame.kind == host::FrameKind::kEnd) end_ = std::move(note);
    return {};
  }

  Error Failure(const Json& failure) {
    if (!failure.is_object()) {
      return Fail(Code::kCorrupt, Reason::kBadReply,
                  "the socket's reply is not that of a Lacuna host");
    }
    if (handlers_.on_failure) handlers_.on_failure(failure);
    const std::string refused = failure.value("refused", "");
    Code code = Code::kInvalid;
    if (refused == "missing") code = Code::kMissing;
    if (refused == "stale") code = Code::kStale;
    return {code, Reason::Named(failure.value("reason", "")), failure.value("message", "")};
  }

  const ReplyHandlers& handlers_;
  ProgressBar bar_;
  bool framed_ = false;
  std::string unread_;
  std::optional<Json> end_;
  std::optional<Error> error_;
};

}  // namespace

void HostLink::AddSettings(CLI::App& command) {
  Setting(command, "socket", socket_, "The host's Unix socket");
}

Result<Json> HostLink::Call(std::string_view name, Json request,
                            const ReplyHandlers& handlers) const {
  LACUNA_TRY(RequireSetting(!socket_.empty(), "socket"));
  if (!handlers.progress_label.empty()) request["progress"] = ::isatty(STDERR_FILENO) == 1;
  std::string body;
  try {
    if (!request.is_null()) body = request.dump();
  } catch (const Json::type_error&) {
    return Fail(Code::kInvalid, Reason::kBadRequest, "the SQL or an argument is not UTF-8 text");
  }
  ReplyReader reader(handlers);
  const Status transfer = net::CallUnix(
      socket_,
      {.method = request.is_null() ? "GET" : "POST",
       .target = std::format("/v1/{}", name),
       .headers = {{"Accept", std::string(host::kFramesType)}},
       .body = body},
      reader.Sink(), {.stall_timeout = std::chrono::milliseconds::max(), .stop = handlers.stop});
  return reader.Outcome(transfer);
}

}  // namespace lacuna::cli
