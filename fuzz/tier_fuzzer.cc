// What origins say to each other, and keep in the catalog. Each decoder is given every input.
#include "fuzzer.h"
#include "origin/bucket/use_wire.h"
#include "origin/catalog/messages.h"

namespace lacuna::origin {
namespace {

template <typename Message>
void Check(std::string_view input) {
  if (const Result<Message> message = net::FromJson<Message>(input); message.ok()) {
    const std::string again = net::ToJson(*message);
    LACUNA_CHECK(net::ToJson(net::FromJson<Message>(again).value()) == again);
  }
}

template <typename... Messages>
void CheckEach(std::string_view input) {
  // Each refusal throws, which is slow under ASan. One decoder will do for text that is not JSON.
  Check<StandingRequest>(input);
  if (nlohmann::json::accept(input)) (Check<Messages>(input), ...);
}

}  // namespace
}  // namespace lacuna::origin

void lacuna::Fuzz(std::string_view input) {
  using namespace origin;
  CheckEach<LedgerReply, RecordsRequest, RecordsReply, Mark, WitnessReply, HoldRequest, HoldReply,
            Record, TableState, Roster, LedgerRequest, Tag, Verdict, FileUsesRequest,
            FileUsesReply>(input);
  std::ignore = DecodeStubHead({}, input);
}
