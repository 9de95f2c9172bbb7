#include "origin/catalog/spending.h"

#include <algorithm>

#include "origin/catalog/keys.h"

namespace lacuna::origin {
namespace {

Spender SpenderOf(const TableState& to, const TableState& from) {
  const auto fate = [](const TableState& state) {
    const Retention& of = state.retention;
    return std::tie(state.epoch, of.expired_below, of.spared, of.drops, of.freed_through);
  };
  if (fate(to) != fate(from)) return Spender::kFrees;
  return std::ranges::includes(to.retention.kept, from.retention.kept) ? Spender::kAdds
                                                                       : Spender::kReleases;
}

}  // namespace

Spender SpenderOf(const Entry& entry, const std::string& before) {
  const Result<Contents> to = Decode({entry});
  const Result<Contents> from = before.empty() ? Contents() : Decode({{entry.key, before}});
  if (!to || !from) return Spender::kAdds;
  for (const auto& [table, state] : to->summary.tables) {
    return SpenderOf(state, from->summary.StateOf(table));
  }
  const auto is_released = [&](const auto& tag) {
    return tag.second.removed && !from->summary.TagOf(tag.first).versions.empty();
  };
  return std::ranges::any_of(to->summary.tags, is_released) ? Spender::kReleases : Spender::kAdds;
}

}  // namespace lacuna::origin
