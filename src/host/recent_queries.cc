#include "host/recent_queries.h"

#include <algorithm>
#include <map>

#include "base/quantile.h"

namespace lacuna::host {
namespace {

// The first query after a publish may be a small one, with the one that needs the new data behind
// it.
constexpr Duration kFirstQueriesSpan = std::chrono::minutes(1);

}  // namespace

void RecentQueries::Note(const Status& outcome, const Ended& query) {
  Sample sample{now_(), net::SummaryMs(query.wait), net::SummaryMs(query.delay)};
  if (!outcome.ok()) {
    const Code code = outcome.error().code;
    if (code != Code::kMissing && code != Code::kStale) return;
    if (outcome.error().reason == Reason::kFetchLimit) return;  // The user's own safeguard.
    sample = {sample.ended, net::kRefusedMs, 0, outcome.error().reason, code == Code::kStale};
  }
  const MutexLock lock(mutex_);
  samples_.push_back(sample);
  if (samples_.size() > kQueriesMax) samples_.pop_front();
  if (sample.stale) return;  // Then nobody vouched for its versions.
  for (const format::Token& token : query.latest) {
    NoteReadLocked(token, sample.ended - query.wait, sample);
  }
}

void RecentQueries::NoteReadLocked(const format::Token& token, Deadline began,
                                   const Sample& sample) {
  const auto read = std::ranges::find_if(reads_, [&](const Read& known) {
    return known.version.number == token.number && known.version.table == token.table;
  });
  if (read != reads_.end()) {
    read->last_ended = sample.ended;
    if (began > read->first_began + kFirstQueriesSpan) return;
    read->version.wait_ms = std::max(read->version.wait_ms, sample.wait_ms);
    return;
  }
  reads_.push_back({{token.table, token.number, 0, sample.wait_ms}, began, sample.ended});
  if (reads_.size() <= net::kSummaryVersionsMax) return;
  net::EraseOldestOfBusiest(
      reads_, [](const Read& known) -> std::string_view { return known.version.table; });
}

net::HostSummary RecentQueries::Summarize() const {
  net::HostSummary summary;
  std::vector<uint32_t> waits_ms;
  std::vector<uint32_t> delays_ms;
  std::map<std::string, uint32_t> refusals;
  const MutexLock lock(mutex_);
  const Deadline now = now_();
  for (const Sample& sample : samples_) {
    if (now - sample.ended > net::kSummaryWindow) continue;
    if (sample.refusal) {
      ++(sample.stale ? summary.stale : summary.missing);
      ++refusals[net::SummaryText(sample.refusal->name())];
      continue;
    }
    ++summary.answered;
    waits_ms.push_back(sample.wait_ms);
    delays_ms.push_back(sample.delay_ms);
  }
  summary.wait_p50_ms = Percentile(waits_ms, 50);
  summary.wait_p99_ms = Percentile(waits_ms, 99);
  summary.delay_p50_ms = Percentile(delays_ms, 50);
  for (const auto& [reason, count] : refusals) summary.refusals.push_back({reason, count});
  std::ranges::stable_sort(summary.refusals, std::greater(), &net::RefusalCount::count);
  summary.refusals.resize(std::min(refusals.size(), net::kSummaryRefusalsMax));
  for (const Read& read : reads_) {
    summary.versions.emplace_back(read.version).age_s =
        static_cast<uint32_t>((now - read.last_ended) / std::chrono::seconds(1));
  }
  return summary;
}

}  // namespace lacuna::host
