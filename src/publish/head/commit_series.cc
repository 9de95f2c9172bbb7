#include "publish/head/commit_series.h"

#include <optional>
#include <utility>

#include "publish/head/commit.h"

namespace lacuna::publish {
namespace {

constexpr size_t kChangeDigits = 32;

std::string IdOf(const Digest& change, uint64_t n) {
  return std::format("{}{}-{}", net::kSeriesIdPrefix, change.Hex().substr(0, kChangeDigits), n);
}

struct Series {
  uint64_t length = 0;
  std::optional<net::Version> last;
};

// A series has no gaps, so its end is found by doubling and then halving.
Result<Series> FindSeries(Table& table, const Digest& change) {
  Series series;
  for (uint64_t absent = 0; absent != series.length + 1;) {
    const uint64_t n = absent == 0 ? (2 * series.length) + 1 : (series.length + absent) / 2;
    LACUNA_ASSIGN(std::optional<net::Version> found, FindCommit(table, IdOf(change, n)));
    if (found) {
      series = {n, std::move(found)};
    } else {
      absent = n;
    }
  }
  return series;
}

}  // namespace

Result<SeriesId> NextInSeries(Table& table, const Digest& change) {
  LACUNA_ASSIGN(const Series series, FindSeries(table, change));
  if (series.last) {
    LACUNA_ASSIGN(const net::SeenReply last,
                  table.tier().Seen(table.name(), {series.last->token.number}));
    if (!last.seen) return SeriesId{series.last->commit_id, true};
  }
  return SeriesId{IdOf(change, series.length + 1)};
}

}  // namespace lacuna::publish
