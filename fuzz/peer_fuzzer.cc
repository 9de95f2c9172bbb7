// What hosts say to each other and at the rendezvous. Each decoder is given every input.
#include "fill/peer/message.h"
#include "fuzzer.h"
#include "net/rendezvous_wire.h"

namespace lacuna {
namespace {

void CheckPeerMessages(std::string_view input) {
  using namespace fill::peer;
  for (auto message = TakeMessage(input); message.ok() && *message; message = TakeMessage(input)) {
    std::string encoded;
    AppendMessage(encoded, **message);
    std::string_view again = encoded;
    LACUNA_CHECK(TakeMessage(again).value() == *message && again.empty());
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
