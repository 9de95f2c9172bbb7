// What a client sends to a host's socket: JSON, or frames.
#include "fuzzer.h"
#include "host/wire/frames.h"
#include "host/wire/request.h"

namespace lacuna::host {
namespace {

void CheckFrames(const std::string_view input) {
  std::string again;
  std::string_view rest = input;
  while (const std::optional<Frame> frame = TakeFrame(rest)) {
    again += FrameHead(frame->kind, frame->payload.size()).append(frame->payload);
  }
  LACUNA_CHECK(again.append(rest) == input);
}

void TakeKeys(Result<Request> request) {
  if (!request.ok()) return;
  request->Text("sql");
  request->Texts("at");
  request->Flag("progress");
  request->Count("max_rows");
  request->Size("fetch_limit");
  Dump(request->Any("params"));
  std::ignore = request->Check();
}

}  // namespace
}  // namespace lacuna::host

void lacuna::Fuzz(std::string_view input) {
  using namespace host;
  CheckFrames(input);
  TakeKeys(Request::FromJson(input));
  TakeKeys(Request::FromFrames(input));
}
