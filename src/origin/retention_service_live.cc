// The expiry of a live table's versions.
#include <algorithm>

#include "origin/replication/graph.h"
#include "origin/retention_service.h"

namespace lacuna::origin {
namespace {

// The version that was the latest at that time, but no earlier than `first` or later than `last`.
Result<uint64_t> LatestAt(const History& history, int64_t time_ms, uint64_t first, uint64_t last) {
  while (first < last) {
    const uint64_t middle = last - ((last - first) / 2);
    LACUNA_ASSIGN(const Record record, history.At(middle));
    if (record.since_ms() <= time_ms) {
      first = middle;
    } else {
      last = middle - 1;
    }
  }
  return first;
}

// The versions from `first` and before `end` that nothing keeps.
std::set<uint64_t> Unkept(const History& history, uint64_t first, uint64_t end) {
  const Retention& retention = history.state().retention;
  std::set<uint64_t> due(retention.spared.lower_bound(first), retention.spared.lower_bound(end));
  for (uint64_t number = std::max(first, retention.expired_below); number < end; ++number)
    due.insert(due.end(), number);
  for (const uint64_t number : retention.kept) due.erase(number);
  for (const uint64_t number : history.Tagged()) due.erase(number);
  std::erase_if(due, [&](uint64_t number) { return retention.Dropped(number); });
  return due;
}

}  // namespace

// Any commit defeats the compare-and-set, so the versions' times are read before it begins.
Status RetentionService::ExpireLive(const format::Root& head, const format::Live& live) {
  const History seen = ledger_.Of(head.table);
  const uint64_t first = std::max<uint64_t>(live.since, 1);
  if (first >= head.number || head.number > seen.state().head) return {};
  LACUNA_ASSIGN(const int64_t cutoff_ms,
                SurelyAgoMs(static_cast<uint64_t>(live.keep_versions.count())));
  // Restored versions stay for as long again, so that they can be exported or tagged.
  if (static_cast<int64_t>(seen.state().restored) > cutoff_ms) return {};
  LACUNA_ASSIGN(const uint64_t end, LatestAt(seen, cutoff_ms, first, head.number));
  if (Unkept(seen, first, end).empty()) return {};

  const Tip tip{head.number, head.token().root};
  return ChangeRetention(head.table, [&](const History& history, Retention& retention) -> Status {
    LACUNA_ASSIGN(const bool descends, history.Contains(tip));
    if (!descends) return {};
    // Any commit may change the setting, even a writer's append.
    if (const TableState& state = history.state(); state.head != tip.number) {
      LACUNA_ASSIGN(const format::Root latest,
                    graph_.ReadRoot({head.table, state.head, state.root}));
      if (LiveOf(latest) != LiveOf(head)) return {};
    }
    retention.Expire(Unkept(history, first, end));
    return {};
  });
}

}  // namespace lacuna::origin
