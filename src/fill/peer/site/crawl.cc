#include "fill/peer/site/crawl.h"

#include <algorithm>
#include <utility>

namespace lacuna::fill::peer::site {

void CrawlWatch::NoteRead(const net::Lanes::Sample& read) {
  if (read.bytes >= static_cast<double>(world_.tuning().sample_bytes_min) && read.seconds > 0) {
    speeds_.read_bytes_per_second = read.bytes / read.seconds;
  }
}

void CrawlWatch::Tick(const Moment& moment) {
  const Deadline now = world_.now();
  NoteRead(moment.read);
  std::erase_if(speeds_.slow_until, [&](const auto& of) { return of.second < now; });
  const std::vector<net::HostId> suppliers = exchange_.Suppliers();
  if (!suppliers.empty() && now - since_ < moment.trial) {
    const auto slow = [&](net::HostId host) { return speeds_.slow_until.contains(host); };
    if (!judged_) crawling_ = !moment.crowded && std::ranges::all_of(suppliers, slow);
    return;
  }
  const uint64_t bytes =
      exchange_.bytes_arrived() - std::exchange(bytes_, exchange_.bytes_arrived());
  const double seconds = Seconds(now - std::exchange(since_, now));
  crawling_ = !suppliers.empty() && static_cast<double>(bytes) < LeastRate(moment) * seconds;
  // One that is silent or was held up for a moment has not shown its speed.
  const bool shown = exchange_.Refused() || (judged_ && bytes > 0);
  for (const net::HostId host : suppliers) {
    if (!crawling_) speeds_.slow_until.erase(host);
    if (crawling_ && shown && !moment.crowded) {
      speeds_.slow_until[host] = now + world_.tuning().slow_host_life;
    }
  }
  judged_ = judged_ || !suppliers.empty();
}

double CrawlWatch::LeastRate(const Moment& moment) const {
  const Tuning& tuning = world_.tuning();
  const double read = speeds_.read_bytes_per_second.value_or(tuning.link_bytes_per_second_min);
  if (moment.read.bytes > 0 && knows_origins()) {
    return (moment.refused ? 1 : tuning.spare_worth) * read;
  }
  if (moment.crowded && !moment.refused) return tuning.assumed_bytes_per_second;
  return std::max(tuning.assumed_bytes_per_second, tuning.spare_worth * read);
}

}  // namespace lacuna::fill::peer::site
