// What hosts say to each other and at the rendezvous. Each decoder is given every input.
#include "fill/peer/message.h"
#include "fuzzer.h"
#include "net/rendezvous_wire.h"

namespace lacuna {
namespace {

void CheckPeerMessages(std::string_view input) {
  using namespace fill::peer;
  auto message = TakeMessage(input);
  for (; message.ok() && *message; message = TakeMessage(input)) {
    std::string encoded;
    AppendMessage(encoded, **message);
    std::string_view again = encoded;
    LACUNA_CHECK(TakeMessage(again).value() == *message && again.empty());
  }
  if (const auto start = message.ok() ? PeekDataStart(input) : std::nullopt) {
    const std::string whole = std::string(input) + std::string(start->rest_bytes, 'x');
    std::string_view rest = whole;
    const Data data = std::get<Data>(TakeMessage(rest).value().value());
    LACUNA_CHECK(rest.empty() && data.bytes.starts_with(start->data.bytes));
    LACUNA_CHECK(data.bytes_after + start->rest_bytes == start->data.bytes_after);
  }
}

void CheckRendezvous(std::string_view input) {
  using namespace net;
  if (const auto announcement = DecodeAnnouncement(input); announcement.ok()) {
    LACUNA_CHECK(DecodeAnnouncement(EncodeAnnouncement(*announcement)).value() == *announcement);
  }
  if (const auto introduction = DecodeIntroduction(input); introduction.ok()) {
    LACUNA_CHECK(DecodeIntroduction(EncodeIntroduction(*introduction)).value() == *introduction);
    LACUNA_CHECK(introduction->contacts.size() <= kContactsMax);
  }
}

}  // namespace

void Fuzz(std::string_view input) {
  CheckPeerMessages(input);
  CheckRendezvous(input);
}

}  // namespace lacuna
