#include "origin/fleet/gossip.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

namespace lacuna::origin {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(10);
constexpr size_t kPagesMax = (Fleet::kHostsMax / Fleet::kNewsHostsMax) + 1;

}  // namespace

void Gossip::Round() {
  std::vector<std::string> up;
  for (const net::Member& member : peers_.membership().members) {
    if (peers_.IsUp(member.address)) up.push_back(member.address);
  }
  const auto first_well = std::ranges::find_if(up, std::bind_front(&Peers::IsWell, &peers_));
  const std::string collector = first_well == up.end() ? peers_.self() : *first_well;
  // A cursor passes over what its origin has from others, unless that is the collector.
  if (std::exchange(collector_, collector) != collector) cursors_.erase(collector);
  std::set<std::string> with_news(up.begin(), up.end());
  // The other one may be out of the collector's reach.
  if (collector != peers_.self()) with_news = {collector, up[turn_++ % up.size()]};
  for (size_t page = 0; page < kPagesMax && !with_news.empty(); ++page) with_news = Ask(with_news);
}

std::set<std::string> Gossip::Ask(const std::set<std::string>& addresses) {
  cursors_[collector_].caught_up = false;
  std::vector<Peers::Question> questions = peers_.ToOthers(addresses, kFleetPath);
  for (Peers::Question& question : questions)
    question.body = net::ToJson(cursors_[question.address]);
  std::set<std::string> with_more;
  const auto take = [&](size_t index, const Result<std::string>& answer) {
    const Result<FleetNews> news = answer ? DecodeNews(*answer, Clock::now()) : answer.error();
    if (!news) return false;
    fleet_.Merge(*news);
    cursors_[questions[index].address] = news->next;
    if (news->more) with_more.insert(questions[index].address);
    return false;
  };
  peers_.Ask(questions, {kTimeout, take});
  return with_more;
}

}  // namespace lacuna::origin
