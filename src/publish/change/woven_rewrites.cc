#include "publish/change/woven_rewrites.h"

#include <algorithm>
#include <set>

#include "base/text.h"

namespace lacuna::publish {

using format::Marks;

Status CheckRewriteTakesBothSides(Table& table, const format::Tree& before, const Change& change,
                                  const format::Moves& moves,
                                  std::span<const format::Succession> successions) {
  const auto is_rewritten = [](const StagedFile& file) {
    return !file.intent.appends && (file.intent.rewrites || file.exported);
  };
  if (change.leaves_moved_rows || change.deletes() ||
      std::ranges::none_of(change.files, is_rewritten))
    return {};
  std::vector<Marks::Run> runs;
  uint64_t coming = 0;
  for (const auto& [old, heirs] : successions) {
    Marks lost = Marks::OfRuns({old});
    for (const format::Succession::Heir& heir : heirs) {
      lost = lost.Without(heir.kept.Shifted(old.first));
      coming += heir.rows - heir.kept.count();
    }
    std::ranges::copy(lost.runs(), std::back_inserter(runs));
  }
  const Marks leaving = Marks::OfRuns(std::move(runs));

  std::set<std::string_view> names;
  for (const Removal& removal : change.removals) names.insert(removal.name);
  LACUNA_ASSIGN(const auto homes, format::FindFiles(before, table, moves.homes()));
  uint64_t lent = 0;
  uint64_t hosted = 0;
  for (const format::Moves::Move& move : moves.all()) {
    const std::optional<format::NamedFile>& home = homes[move.home];
    if (home && (names.contains(moves.homes()[move.home]) || names.contains(home->entry.name))) {
      hosted += move.rows.count - leaving.CountIn(move.rows);
    } else {
      lent += leaving.CountIn(move.rows);
    }
  }
  // An export of just those files has their number of rows. A whole one has it only by chance.
  if (lent + hosted == 0 || (coming == leaving.count() && lent != hosted)) return {};
  return Fail(
      Code::kConflict, Reason::kRowsInDoubt,
      "nothing was committed: {} would replace {}. An export writes corrected rows into the "
      "files that they correct, so some may be {}. Export just the files that you replace, "
      "with --where or --prefix. If the rows are right: `{}` [rows_in_doubt]",
      Count(coming, "row"), WithCommas(leaving.count()),
      coming < leaving.count() ? "lost" : "doubled",
      change.typed.With("--leave-moved-rows").Text());
}

}  // namespace lacuna::publish
