// What hosts say to each other and at the rendezvous. Each decoder is given every input.
#include "fill/peer/message.h"
#include "fill/peer/site/note.h"
#include "fuzzer.h"
#include "net/rendezvous_wire.h"
#include "net/site_wire.h"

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

// Their receivers use these numbers as places in lists.
void CheckSite(std::string_view input) {
  using namespace fill::peer::site;
  using namespace net;
  if (const auto note = DecodeNote(input); note.ok()) {
    LACUNA_CHECK(DecodeNote(EncodeNote(*note)).value() == *note);
    if (const auto* answer = std::get_if<Answer>(&note->body)) {
      for (const Finding& one : answer->findings)
        LACUNA_CHECK(one.source <= answer->sources.size());
    }
  }
  if (const auto call = DecodeSiteCall(input); call.ok()) {
    LACUNA_CHECK(DecodeSiteCall(EncodeSiteCall(*call)).value() == *call);
    for (const SiteCall::Keeper& keeper : call->keepers) LACUNA_CHECK(keeper.seat < call->seats);
  }
  if (const auto seating = DecodeSeating(input); seating.ok()) {
    LACUNA_CHECK(DecodeSeating(EncodeSeating(*seating)).value() == *seating);
    for (const auto& seat : seating->seats) LACUNA_CHECK(seat.route < seating->routes.size());
  }
}

}  // namespace

void Fuzz(std::string_view input) {
  CheckPeerMessages(input);
  CheckRendezvous(input);
  CheckSite(input);
}

}  // namespace lacuna
