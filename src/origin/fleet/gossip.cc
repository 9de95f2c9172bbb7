#include "origin/fleet/gossip.h"

namespace lacuna::origin {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(10);
constexpr size_t kPagesMax = (Fleet::kHostsMax / Fleet::kNewsHostsMax) + 1;

}  // namespace

void Gossip::Round() {
  std::set<std::string> with_news;
  for (const net::Member& member : peers_.membership().members) {
    if (peers_.IsUp(member.address)) with_news.insert(member.address);
  }
  for (size_t page = 0; page < kPagesMax && !with_news.empty(); ++page) with_news = Ask(with_news);
}

std::set<std::string> Gossip::Ask(const std::set<std::string>& addresses) {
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
