#include "format/changes/merges.h"

#include <algorithm>
#include <iterator>
#include <unordered_set>
#include <utility>

#include "format/rollback.h"
#include "format/tree/changed_leaves.h"
#include "format/tree/rewrites.h"

namespace lacuna::format {
namespace {

// Roots are read one after another. Each costs about as much as comparing this many rows by value.
constexpr uint64_t kRowsPerRoot = 4096;
constexpr uint64_t kFewRoots = 32;

// A version that may have moved rows.
struct Move {
  uint64_t number = 0;
  bool is_sync = false;
  Tree before;
  Tree after;
};

bool KeepsEveryRow(const Root& version) {
  return version.operation == "compact" || version.operation == "erase";
}

// An old version's metadata may be gone, or out of reach of a host that is offline.
bool IsUnavailable(const Error& error) {
  return error.code == Code::kStale || error.code == Code::kMissing;
}

// A merge takes all the live rows of its inputs, so it can't explain rows that went by marks alone.
uint64_t RootsWorthReading(const Balance& balance) {
  uint64_t rows = 0;
  for (const FileRows& some : balance.went)
    rows += some.rows.count() == some.file.live_rows() ? some.rows.count() : 0;
  return rows == 0 || balance.came.empty() ? 0 : kFewRoots + (rows / kRowsPerRoot);
}

// Newest first, and also those before `earlier` that a rollback undid. Under other columns than
// those of an end, a merge might have left values behind.
Result<std::vector<Move>> ListMoves(const Root& earlier, const Root& later, uint64_t roots_max,
                                    TableHistory& history) {
  std::vector<Move> moves;
  uint64_t first = earlier.number;
  for (Root version = later; version.number > first && later.number - first <= roots_max;) {
    first = std::min(first, RollbackTarget(version.operation).value_or(first));
    Result<Root> parent = history.ParentOf(version);
    if (!parent.ok() && IsUnavailable(parent.error())) break;
    LACUNA_TRY(parent);
    const bool is_sync = version.operation == "sync" && version.files_removed > 0;
    if ((is_sync || KeepsEveryRow(version)) && version.columns == parent->columns &&
        (version.columns == earlier.columns || version.columns == later.columns)) {
      if (history.HasExpired(*parent) || history.HasExpired(version)) break;
      moves.push_back({version.number, is_sync, parent->tree, version.tree});
    }
    version = *std::move(parent);
  }
  return moves;
}

// Its inputs went, and its outputs came. Both are empty unless they have the same rows.
Result<Balance> MovedRows(const Move& move, PageSource& pages) {
  LACUNA_ASSIGN(Balance moved, CompareTrees(move.before, move.after, pages));
  if (move.is_sync) {
    std::map<std::string, Digest> added;
    for (const FileRows& some : moved.came) added[some.file.name] = some.file.id;
    LACUNA_ASSIGN(auto rewrites, FindRewrites(move.after, pages, added, move.number - 1));
    const Rewrite& rewrite = rewrites[move.number];
    std::erase_if(moved.went, [&](auto& some) { return !rewrite.inputs.contains(some.file.name); });
    std::erase_if(moved.came,
                  [&](auto& some) { return !rewrite.outputs.contains(some.file.name); });
    // A file is copied again under its name when its values were misread.
    const auto is_input = [&](const auto& output) { return rewrite.inputs.contains(output.first); };
    if (rewrite.rows != Rewrite::Rows::kSame || moved.went.size() != rewrite.inputs.size() ||
        moved.came.size() != rewrite.outputs.size() ||
        std::ranges::any_of(rewrite.outputs, is_input)) {
      return Balance();
    }
  }
  return CountRows(moved.went) == CountRows(moved.came) ? moved : Balance();
}

bool ShareAFile(const std::vector<FileRows>& some, const std::vector<FileRows>& others) {
  std::unordered_set<Digest> ids;
  for (const FileRows& one : some) ids.insert(one.file.id);
  return std::ranges::any_of(others, [&](const auto& one) { return ids.contains(one.file.id); });
}

Result<std::vector<FileRows>> UnsharedRows(const Tree& other, const Tree& own, PageSource& pages) {
  LACUNA_ASSIGN(const auto leaves, ChangedLeaves(other.files, own.files, pages));
  std::vector<FileRows> side;
  for (const PagePtr& leaf : leaves) {
    for (const Page::File& file : leaf->files())
      side.push_back(LiveRowsOf(file.position, file.entry));
  }
  std::ranges::stable_sort(side, {}, &FileRows::position);
  return side;
}

}  // namespace

Result<Balance> CompareTrees(const Tree& earlier, const Tree& later, PageSource& pages) {
  Balance balance;
  LACUNA_ASSIGN(balance.went, UnsharedRows(later, earlier, pages));
  LACUNA_ASSIGN(balance.came, UnsharedRows(earlier, later, pages));
  CancelSameFiles(balance);
  return balance;
}

Status UndoMerges(const Root& earlier, const Root& later, TableHistory& history, Balance& balance) {
  LACUNA_ASSIGN(const std::vector<Move> moves,
                ListMoves(earlier, later, RootsWorthReading(balance), history));
  // The way from `earlier` leads back through the moves before it, and then forward.
  const auto back = std::ranges::partition_point(
      moves, [&](const Move& move) { return move.number > earlier.number; });
  std::vector<Move> way(back, moves.end());
  way.insert(way.end(), std::make_reverse_iterator(back), moves.rend());
  for (const Move& move : way) {
    Result<Balance> moved = MovedRows(move, history);
    if (!moved.ok() && IsUnavailable(moved.error())) break;
    LACUNA_TRY(moved);
    if (move.number <= earlier.number) std::swap(moved->went, moved->came);
    // A merge of new rows alone is better read as it is now.
    if (!ShareAFile(moved->went, balance.went)) continue;
    std::ranges::move(moved->went, std::back_inserter(balance.came));
    std::ranges::move(moved->came, std::back_inserter(balance.went));
    CancelSameFiles(balance);
  }
  return {};
}

Status UndoMergesInOrder(const Root& earlier, const Root& later, TableHistory& history,
                         Balance& balance) {
  Balance undone = balance;
  LACUNA_TRY(UndoMerges(earlier, later, history, undone));
  std::unordered_set<Digest> of_earlier;
  for (const FileRows& some : balance.went) of_earlier.insert(some.file.id);
  const auto is_of_earlier = [&](const auto& some) { return of_earlier.contains(some.file.id); };
  if (std::ranges::all_of(undone.went, is_of_earlier)) balance = std::move(undone);
  return {};
}

}  // namespace lacuna::format
