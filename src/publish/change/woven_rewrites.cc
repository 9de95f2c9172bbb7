#include "publish/change/woven_rewrites.h"

#include <algorithm>

#include "publish/change/moved_keys.h"
#include "publish/change/removals.h"
#include "publish/head/history.h"

namespace lacuna::publish {
namespace {

using format::Marks;

// An export that lacks a row's home writes it into a neighbour, so a rewrite may have any moved
// row. Their keys are held in memory.
constexpr uint64_t kStrayRowsMax = 4'000'000;

// For each key, the rows that have it.
Result<std::vector<int64_t>> CountIn(const RowKeys& keys,
                                     std::span<const format::FileEntry* const> files) {
  std::vector<int64_t> counts(keys.keys().size());
  for (const format::FileEntry* file : files) {
    LACUNA_ASSIGN(const auto hits, keys.FindIn(*file));
    for (const auto& [row, key] : hits) ++counts[key];
  }
  return counts;
}

// What is wrong with the new files by these rows' keys, or nothing.
Result<std::string> FindHarm(Table& table, const Parting& parting, const KeyedRows& keyed,
                             std::span<const format::FileEntry* const> coming, bool rewrites,
                             const Workspace& workspace) {
  if (keyed.columns.empty())
    return Fail(Code::kInvalid, Reason::kNoSuchColumn, "their keys are not known");
  const ListedRows& listed = parting.listed;
  const Marks staying = keyed.rows.Without(parting.leaving);
  RowKeys keys(table, listed, keyed.columns, workspace);
  LACUNA_ASSIGN(const auto kept, keys.Add(staying));
  LACUNA_ASSIGN(const auto lent, keys.Add(keyed.rows.Without(staying)));
  LACUNA_ASSIGN(std::vector<int64_t> gain, CountIn(keys, coming));
  const auto comes = [&](std::optional<uint32_t> key) { return key && gain[*key] > 0; };
  // A correction may be replaced by one of fewer rows, but an exported one has none of them.
  if (rewrites || std::ranges::none_of(lent, comes)) {
    for (const std::optional<uint32_t> key : lent) {
      if (key && !comes(key))
        return std::format("the corrected row with {} would be lost", keys.keys().TextOf(*key));
    }
  }
  if (std::ranges::none_of(kept, comes)) return "";
  // Keys need not be unique in the table.
  LACUNA_ASSIGN(const std::vector<int64_t> going, keys.CountAmong(listed, parting.leaving));
  std::ranges::transform(gain, going, gain.begin(), std::minus());
  const auto doubled = std::ranges::find_if(kept, comes);
  if (doubled == kept.end()) return "";
  return std::format("the corrected row with {} would be doubled",
                     keys.keys().TextOf(doubled->value_or(0)));
}

Error InDoubt(const Change& change, std::string_view harm) {
  return Fail(Code::kConflict, Reason::kRowsInDoubt,
              "nothing was committed: {}. Such rows are stored in their upserts' files, but an "
              "export writes them into the files that they correct. Replace both, or export just "
              "the files that you replace, with --where or --prefix. If the rows are right: `{}` "
              "[rows_in_doubt]",
              harm, change.typed.With("--leave-moved-rows").Text());
}

}  // namespace

bool ClaimsRewrite(const Change& change) {
  return std::ranges::any_of(change.files, [](const StagedFile& file) {
    return (file.intent.replaces || !file.intent.appends) &&
           (file.intent.rewrites || file.exported);
  });
}

Status CheckCorrectionsStayOnce(Table& table, const Change& change, const Parting& parting,
                                std::span<const format::FileEntry* const> coming,
                                const Workspace& workspace) {
  if (change.leaves_moved_rows) return {};
  const bool rewrites = ClaimsRewrite(change);
  const Marks parted = parting.hosted.With(parting.lent);
  const Marks strays =
      rewrites ? MovedRows(parting.listed.moves).Without(parting.leaving) : Marks();
  const bool reads_strays = strays.count() <= kStrayRowsMax;
  LACUNA_ASSIGN(const auto groups,
                GroupByKeys(table, parting.before, parting.listed,
                            reads_strays ? parted.With(strays) : parted, parting.draft, workspace));
  for (const KeyedRows& keyed : groups) {
    const Result<std::string> harm = FindHarm(table, parting, keyed, coming, rewrites, workspace);
    if (harm.ok() && !harm->empty()) return InDoubt(change, *harm);
    if (harm.ok()) continue;
    if (!KeysCannotTell(harm.error())) return harm.error();
    if (rewrites && keyed.rows.Without(parted) != keyed.rows)
      return InDoubt(change, "corrected rows may be doubled or lost, and " + harm.error().message);
  }
  // The tool may have changed the keys.
  uint64_t rows = 0;
  for (const format::FileEntry* file : coming) rows += file->live_rows();
  if (rewrites && (!parting.hosted.empty() || !reads_strays) && rows > parting.leaving.count())
    return InDoubt(change, "more rows would come than go, so corrected rows may be doubled");
  return {};
}

Status CheckNoCorrectionReturns(Table& table, const Change& change, const format::Tree& head,
                                const format::Root& draft,
                                std::span<const format::FileEntry* const> coming,
                                const Workspace& workspace) {
  if (!change.based_on || coming.empty()) return {};
  const format::Root& basis = *change.based_on;
  if (!basis.tree.moves || basis.tree.moves == head.moves) return {};
  LACUNA_ASSIGN(const format::Effects effects,
                EffectsBetween(table, basis.number, draft.number - 1, format::kTakesRowsOut));
  if (!format::HasAny(effects, format::kTakesRowsOut)) return {};
  LACUNA_ASSIGN(const ListedRows then, ListedRows::Load(basis.tree, table));
  LACUNA_ASSIGN(const Marks scope,
                RowsOfFiles(table, basis.tree, then, NamesOf(change.removals), workspace));
  LACUNA_ASSIGN(
      const auto groups,
      GroupByKeys(table, basis.tree, then, MovedRows(then.moves).Without(scope), draft, workspace));
  for (const KeyedRows& keyed : groups) {
    if (keyed.columns.empty()) continue;
    RowKeys keys(table, then, keyed.columns, workspace);
    LACUNA_TRY(keys.Add(keyed.rows));
    LACUNA_ASSIGN(const std::vector<int64_t> brought, CountIn(keys, coming));
    if (std::ranges::none_of(brought, std::identity())) continue;
    LACUNA_ASSIGN(const ListedRows now, ListedRows::Load(head, table));
    LACUNA_ASSIGN(const std::vector<int64_t> left, keys.CountAmong(now, MovedRows(now.moves)));
    LACUNA_ASSIGN(const std::vector<int64_t> own, keys.CountAmong(then, scope));
    for (uint32_t key = 0; key < brought.size(); ++key) {
      if (brought[key] <= own[key] || left[key] > 0) continue;
      return Fail(Code::kConflict, Reason::kTableChanged,
                  "nothing was committed: the new files have the corrected row with {}, which "
                  "another commit has taken out since version {}; start again from the latest "
                  "version [table_changed]",
                  keys.keys().TextOf(key), basis.number);
    }
  }
  return {};
}

}  // namespace lacuna::publish
