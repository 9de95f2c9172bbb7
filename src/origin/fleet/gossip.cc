#include "origin/fleet/gossip.h"

namespace lacuna::origin {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(10);

}  // namespace

void Gossip::Round() {
  std::vector<Peers::Question> questions;
  for (const net::Member& member : peers_.membership().members) {
    const std::string& address = member.address;
    if (address == peers_.self() || !peers_.IsUp(address)) continue;
    questions.push_back({address, std::string(kFleetPath), net::ToJson(cursors_[address])});
  }
  // An origin of 0.1.2 refuses the call, and has nothing to tell.
  peers_.Ask(questions, {kTimeout, [&](size_t index, const Result<std::string>& answer) {
                           const Result<FleetNews> news =
                               answer ? DecodeNews(*answer, Clock::now()) : answer.error();
                           if (!news) return false;
                           fleet_.Merge(*news);
                           cursors_[questions[index].address] = news->next;
                           return false;
                         }});
}

}  // namespace lacuna::origin
