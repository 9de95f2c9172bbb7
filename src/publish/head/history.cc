#include "publish/head/history.h"

#include <algorithm>

namespace lacuna::publish {

Result<format::Effects> EffectsBetween(Table& table, uint64_t after, uint64_t last,
                                       format::Effects enough) {
  format::Effects effects = 0;
  while (last > after && !format::HasAny(effects, enough)) {
    const uint64_t count = std::min<uint64_t>(last - after, net::kHistoryPageMax);
    LACUNA_ASSIGN(const auto page, table.tier().History(table.name(), {last, count}));
    for (const net::Version& version : page) effects |= format::EffectsOf(version.operation);
    last -= count;
  }
  return effects;
}

Result<std::optional<format::Root>> OpenUnlessExpired(Table& table, uint64_t number) {
  Result<Snapshot> version = table.Open(std::to_string(number));
  if (version.ok()) return std::optional(std::move(version->root));
  if (version.error().code == Code::kStale) return std::nullopt;
  return version.error();
}

}  // namespace lacuna::publish
