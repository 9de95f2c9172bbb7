#include "fill/peer/trail.h"

#include <utility>

namespace lacuna::fill::peer {
namespace {

// Long enough to parse what one step brought and to plan the next.
constexpr Duration kTrailLife = std::chrono::seconds(2);

}  // namespace

void Trails::Leave(const std::string& table, PieceKind kind, Trail trail, Deadline now) {
  std::erase_if(steps_, [&](const auto& step) { return now - step.second.ended_at > kTrailLife; });
  if (kind == PieceKind::kChunk) {
    steps_.erase(table);  // What comes next is another query.
  } else {
    steps_.insert_or_assign(table, Step{kind, now, std::move(trail)});
  }
}

Trail Trails::Follow(const std::string& table, PieceKind kind, Deadline now) const {
  const auto found = steps_.find(table);
  if (found == steps_.end() || kind == PieceKind::kRoot) return {};
  const Step& step = found->second;
  if (step.kind > kind || now - step.ended_at > kTrailLife) return {};
  Trail trail = step.trail;
  if (kind == PieceKind::kChunk && compacted_.contains(table)) trail.alone = false;
  return trail;
}

void Trails::NoteRoot(const format::Root& root) {
  if (root.operation == "compact") {
    compacted_.insert(root.table);
  } else {
    compacted_.erase(root.table);
  }
}

void Trails::NoteCompany(const std::string& table) {
  if (const auto found = steps_.find(table); found != steps_.end()) {
    found->second.trail.alone = false;
  }
}

}  // namespace lacuna::fill::peer
