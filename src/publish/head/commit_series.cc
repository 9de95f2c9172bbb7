#include "publish/head/commit_series.h"

#include <optional>
#include <utility>
#include <vector>

#include "publish/head/commit.h"

namespace lacuna::publish {
namespace {

constexpr size_t kChangeDigits = 32;

std::string IdOf(const Digest& change, uint64_t n) {
  return std::format("{}{}-{}", net::kSeriesIdPrefix, change.Hex().substr(0, kChangeDigits), n);
}

using Versions = std::vector<std::pair<Table*, net::Version>>;

struct Series {
  uint64_t length = 0;
  Versions last;
};

// A table that had no change got no version, so any one table may lack the id.
Result<Versions> FindVersions(std::span<Table* const> tables, const std::string& id) {
  Versions versions;
  for (Table* table : tables) {
    LACUNA_ASSIGN(std::optional<net::Version> found, FindCommit(*table, id));
    if (found) versions.emplace_back(table, *std::move(found));
  }
  return versions;
}

// A series has no gaps, so its end is found by doubling and then halving.
Result<Series> FindSeries(std::span<Table* const> tables, const Digest& change) {
  Series series;
  for (uint64_t absent = 0; absent != series.length + 1;) {
    const uint64_t n = absent == 0 ? (2 * series.length) + 1 : (series.length + absent) / 2;
    LACUNA_ASSIGN(Versions found, FindVersions(tables, IdOf(change, n)));
    if (found.empty()) {
      absent = n;
    } else {
      series = {n, std::move(found)};
    }
  }
  return series;
}

}  // namespace

Result<SeriesId> NextInSeries(std::span<Table* const> tables, const Digest& change) {
  LACUNA_ASSIGN(const Series series, FindSeries(tables, change));
  // All the tokens are printed before any is marked, so one mark speaks for the commit.
  bool seen = series.last.empty();
  for (const auto& [table, version] : series.last) {
    if (seen) break;
    LACUNA_ASSIGN(const auto reply, table->tier().Seen(table->name(), {version.token.number}));
    seen = reply.seen;
  }
  if (seen) return SeriesId{IdOf(change, series.length + 1)};
  SeriesId last{IdOf(change, series.length)};
  for (const auto& [table, version] : series.last) last.unseen.push_back(version.token);
  return last;
}

}  // namespace lacuna::publish
