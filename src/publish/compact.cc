#include "publish/compact.h"

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/parallel.h"
#include "format/live.h"
#include "format/moves/move_pages.h"
#include "format/new_table.h"
#include "format/tree/appended.h"
#include "format/tree/live_merge.h"
#include "format/tree/tree.h"
#include "format/tree/tree_edit.h"
#include "mend/meaning.h"
#include "mend/unshared_entries.h"
#include "publish/input/filter_upload.h"
#include "publish/merge/deletion.h"
#include "publish/merge/footer_kinds.h"
#include "publish/merge/merge_files.h"
#include "publish/merge/sort_files.h"
#include "publish/merge/unread_columns.h"
#include "publish/moved/sorted_moves.h"
#include "publish/rows/parts.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;

constexpr size_t kFooterBatchMax = 32;
// A sort makes its own row groups, so those of its inputs only have to fit in one footer.
constexpr uint64_t kSortedInputRowGroupsMax = 4096;

struct Merge {
  std::vector<FileEntry> inputs;
  uint64_t bytes = 0;
  bool sorts = false;
  bool erases_all = false;
  FileEntry output;  // without marks
  Landings landings;

  // Whether the input's marked rows are left out. Otherwise the output carries its marks.
  bool Erases(const FileEntry& input) const {
    return !input.marks.empty() && (erases_all || input.IsWorthErasing());
  }
  bool only_erases() const { return inputs.size() == 1 && !sorts; }
};

// The moved rows that the sorts among some merges meet in one version.
struct Sorts {
  ListedRows listed;
  std::vector<size_t> places;  // among the merges; none if the version has no moved row
  MergeInputs inputs;
  std::vector<SortedRows> rows;
};

Result<Sorts> FindSorts(Table& table, const format::Root& root, std::span<const Merge> merges) {
  Sorts sorts;
  if (!root.tree.moves || std::ranges::none_of(merges, &Merge::sorts)) return sorts;
  LACUNA_ASSIGN(sorts.listed, ListedRows::Load(root.tree, table));
  for (size_t i = 0; i < merges.size(); ++i) {
    if (!merges[i].sorts) continue;
    sorts.places.push_back(i);
    std::vector<size_t>& inputs = sorts.inputs.emplace_back();
    for (const FileEntry& file : merges[i].inputs)
      inputs.push_back(sorts.listed.places.at(file.name));
  }
  sorts.rows = RowsOfSorts(root, sorts.listed, sorts.inputs);
  return sorts;
}

Passing PassingOf(bool sorts) { return sorts ? Passing::kOtherPartitions : Passing::kNone; }

struct Candidates {
  std::vector<std::optional<Digest>> keys;
  std::vector<uint8_t> sorted;  // by place: whether the file is in the wanted order already
};

Result<Candidates> FindCandidates(Table& table, const format::Root& root,
                                  std::span<const FileEntry> files,
                                  const std::set<std::string_view>& chosen,
                                  const CompactOptions& options, const Workspace& workspace) {
  // A re-sort of a live table takes together what its merges would.
  const bool joins = !options.order.keys.empty() && LiveOf(root);
  std::vector<std::string> ignored = options.dropped_keys;
  for (const std::string_view key : {mend::kArrowKey, mend::kPandasKey}) {
    if (joins) ignored.emplace_back(key);
  }
  if (!options.order.keys.empty()) ignored.emplace_back(mend::kUnsharedKey);
  FooterKinds kinds(ignored);
  Candidates found{std::vector<std::optional<Digest>>(files.size()),
                   std::vector<uint8_t>(files.size())};
  std::vector<size_t> places;
  for (size_t i = 0; i < files.size(); ++i) {
    const bool wanted = options.order.keys.empty() ? IsSmall(files[i], options.limits)
                                                   : !IsNamedAsSorted(files[i], options.order);
    if (wanted && chosen.contains(files[i].name)) places.push_back(i);
  }
  const size_t batches = (places.size() + kFooterBatchMax - 1) / kFooterBatchMax;
  LACUNA_TRY(ParallelFor(batches, workspace.jobs, [&](size_t batch) -> Status {
    const size_t first = batch * kFooterBatchMax;
    std::vector<FileEntry> some;
    for (size_t i = first; i < std::min(first + kFooterBatchMax, places.size()); ++i) {
      some.push_back(files[places[i]]);
    }
    LACUNA_ASSIGN(const std::vector<format::FooterPtr> footers, table.Footers(some));
    for (size_t i = 0; i < some.size(); ++i) {
      // A correction cuts a re-sorted day into pieces, and nothing may pass one of those.
      if (options.order.keys.empty() && IsMixed(*footers[i])) continue;
      found.keys[places[first + i]] = kinds.Refine(
          (joins ? JoinKey : CompatibilityKey)(some[i], *footers[i], root.columns), *footers[i]);
      found.sorted[places[first + i]] = IsSorted(*footers[i], options.order) ? 1 : 0;
    }
    return {};
  }));
  if (const std::optional<std::string> note = kinds.Note()) workspace.note(*note);
  return found;
}

// Tells of files that are left alone, though others of their kind lie further on or back.
void NoteParted(std::span<const std::vector<size_t>> groups, std::span<const FileEntry> files,
                const Candidates& found, const Workspace& workspace) {
  std::map<std::optional<Digest>, std::vector<size_t>> alone;
  for (const std::vector<size_t>& group : groups) {
    if (group.size() == 1) alone[found.keys[group.front()]].push_back(group.front());
  }
  for (const auto& [key, places] : alone) {
    if (places.size() < 2 || places[0] + 1 == places[1]) continue;
    workspace.note(
        std::format("files such as '{}' and '{}' stay apart, since merging them would move rows "
                    "past '{}', which "
                    "has other folder values, Parquet types or metadata, or is not to be merged",
                    files[places[0]].name, files[places[1]].name, files[places[0] + 1].name));
    return;
  }
}

Result<std::vector<Merge>> PlanMerges(Table& table, const format::Root& root,
                                      std::span<const FileEntry> chosen,
                                      const CompactOptions& options, const Workspace& workspace) {
  const bool sorting = !options.order.keys.empty();
  std::vector<FileEntry> all;
  if (chosen.size() < root.tree.summary.files) {
    LACUNA_ASSIGN(all, format::ListFiles(root.tree, table));
  }
  const std::span<const FileEntry> files = all.empty() ? chosen : all;
  std::set<std::string_view> names;
  for (const FileEntry& file : chosen) names.insert(file.name);
  LACUNA_ASSIGN(const Candidates found,
                FindCandidates(table, root, files, names, options, workspace));
  CompactionLimits limits = options.limits;
  if (sorting) limits.row_groups_max = kSortedInputRowGroupsMax;
  const auto groups = PlanCompaction(files, found.keys, limits, PassingOf(sorting));
  NoteParted(groups, files, found, workspace);
  std::vector<Merge> merges;
  for (const std::vector<size_t>& group : groups) {
    Merge merge;
    for (const size_t place : group) {
      merge.inputs.push_back(files[place]);
      merge.bytes += files[place].size;
      merge.sorts = merge.sorts || (sorting && files[place].live_rows() > 0);
    }
    if (group.size() == 1 && (!merge.sorts || found.sorted[group.front()] != 0)) continue;
    merge.erases_all = merge.sorts || !JoinedMarks(merge.inputs).Fit();
    for (const FileEntry& input : merge.inputs) names.erase(input.name);
    merges.push_back(std::move(merge));
  }
  for (const FileEntry& file : chosen) {
    if (file.IsWorthErasing() && names.contains(file.name)) merges.push_back({{file}, file.size});
  }
  return merges;
}

Result<FileEntry> RunMerge(Table& table, const format::Root& root, const Merge& merge,
                           const CompactOptions& options, RowEditor& editor, RowRemover& remover,
                           size_t threads, const Workspace& workspace, const RowNumbers& known) {
  std::vector<FileEntry> files = merge.inputs;
  for (FileEntry& file : files) {
    if (!merge.Erases(file)) continue;
    LACUNA_ASSIGN(file, remover.Erase(root, file));
  }
  if (merge.only_erases()) return files.front();
  LACUNA_ASSIGN(const std::vector<format::FooterPtr> footers, table.Footers(files));
  LACUNA_ASSIGN(const std::vector<FileEntry> parts, AsPublished(table, root.tree, files));
  LACUNA_ASSIGN(EditedFile merged,
                merge.sorts
                    ? SortFiles(table, root, parts, footers, options.order, editor, threads,
                                workspace, options.rewrite, known)
                    : MakeMerged(table, footers, JoinParts(parts, footers), threads, workspace));
  LACUNA_TRY(LeaveOutUnreadColumns(root, files, merged));
  LACUNA_ASSIGN(const StoredFile stored,
                UploadWithFilters(table, merged.sealed, threads, workspace));
  FileEntry output = DescribeMerged(files, *stored.footer, root);
  output.filters = stored.filters;
  return output;
}

Status RunMerges(Table& table, const format::Root& root, std::vector<Merge>& merges,
                 uint64_t total_bytes, const CompactOptions& options, const Workspace& workspace) {
  const SortOrder& order = options.order;
  LACUNA_ASSIGN(const Sorts sorts, FindSorts(table, root, merges));
  Workspace quiet = workspace;  // Its files are only sorted, and not kept.
  quiet.note = [](const std::string&) {};
  Weaver weaver(table, root, sorts.listed, options.rewrite, quiet);
  const uint64_t largest = std::ranges::max_element(merges, {}, &Merge::bytes)->bytes;
  const size_t at_once =
      FilesAtOnce(merges.size(), largest * (order.keys.empty() ? 1 : 2), workspace.jobs);
  RowEditor editor(workspace);
  RowRemover remover(table, workspace);
  std::atomic<uint64_t> done_bytes = 0;
  return ParallelFor(merges.size(), at_once, [&](size_t i) -> Status {
    Merge& merge = merges[i];
    const size_t sort = std::ranges::find(sorts.places, i) - sorts.places.begin();
    RowNumbers known;
    if (sort < sorts.places.size() && sorts.rows[sort].has_moves()) {
      known = [&](const auto& sink) -> Status {
        LACUNA_ASSIGN(merge.landings, SortWithMoves(weaver, root, sorts.listed, sorts.inputs[sort],
                                                    sorts.rows[sort], order, workspace, sink));
        return {};
      };
    }
    Result<FileEntry> output = RunMerge(table, root, merge, options, editor, remover,
                                        workspace.jobs / at_once, workspace, known);
    if (!output.ok()) {
      return WithContext(
          std::format("merging {} to {}", merge.inputs.front().name, merge.inputs.back().name),
          output.error());
    }
    merge.output = *std::move(output);
    workspace.progress(done_bytes += merge.bytes, total_bytes);
    return {};
  });
}

// A rollback can bring back a dropped column, which the inputs might not have agreed on.
bool OldColumnReturned(const format::Root& read, const format::Root& head) {
  return std::ranges::any_of(head.columns, [&](const format::Column& column) {
    return column.added_at <= read.number &&
           format::FindSameColumn(read.columns, column) == nullptr;
  });
}

// The marks that the output needs, given what its inputs' names stand for by now. Nothing, if it
// can't take their place.
std::optional<format::Marks> MarksToCarry(const Merge& merge,
                                          std::span<const std::optional<format::NamedFile>> now) {
  std::vector<FileEntry> pieces;
  for (size_t i = 0; i < now.size(); ++i) {
    const FileEntry& input = merge.inputs[i];
    const std::optional<format::NamedFile>& named = now[i];
    if (!named) return std::nullopt;
    FileEntry& piece = pieces.emplace_back(named->entry);
    const format::Marks marks = std::exchange(piece.marks, input.marks);
    const format::Marks erased = merge.Erases(input) ? input.marks : format::Marks();
    if (piece != input || !erased.Without(marks).empty()) return std::nullopt;
    piece.marks = marks.AfterErasing(erased);
    piece.stored_rows -= erased.count();
  }
  format::Marks carried = JoinedMarks(pieces);
  if (merge.sorts ? !carried.empty() : !carried.Fit()) return std::nullopt;
  return carried;
}

// Takes out the merges whose inputs are no longer neighbours in `head`, which has them all.
Status KeepNeighbours(Table& table, const format::Root& head, std::vector<Merge>& merges) {
  const Passing passing = PassingOf(std::ranges::any_of(merges, &Merge::sorts));
  LACUNA_ASSIGN(const std::vector<FileEntry> files, format::ListFiles(head.tree, table));
  std::map<std::string, std::string_view> last_by_lane;
  std::map<std::string_view, std::string_view> before;
  for (const FileEntry& file : files)
    before[file.name] = std::exchange(last_by_lane[LaneOf(file, passing)], file.name);
  const auto are_parted = [&](const FileEntry& a, const FileEntry& b) {
    return before.at(b.name) != a.name;
  };
  std::erase_if(merges, [&](const Merge& merge) {
    return std::ranges::adjacent_find(merge.inputs, are_parted) != merge.inputs.end();
  });
  return {};
}

// Their outputs have their marks.
Result<std::vector<Merge>> MergesThatStillApply(Table& table, const format::Root& read,
                                                const format::Root& head,
                                                std::span<const Merge> merges) {
  std::vector<Merge> valid;
  if (!format::SameTable(read, head) || OldColumnReturned(read, head)) return valid;
  std::vector<std::string> names;
  for (const Merge& merge : merges) {
    for (const FileEntry& input : merge.inputs) names.push_back(input.name);
  }
  LACUNA_ASSIGN(const auto found, format::FindFiles(head.tree, table, names));
  for (std::span rest(found); const Merge& merge : merges) {
    if (auto marks = MarksToCarry(merge, rest.first(merge.inputs.size())))
      valid.emplace_back(merge).output.marks = *std::move(marks);
    rest = rest.subspan(merge.inputs.size());
  }
  if (!OnlyAppendedSince(head, read.number)) LACUNA_TRY(KeepNeighbours(table, head, valid));
  return valid;
}

// Takes out the merges among whose rows other moved ones stand by now.
Result<Sorts> KeepSameMoves(Table& table, const format::Root& head, std::vector<Merge>& merges) {
  while (true) {
    LACUNA_ASSIGN(Sorts sorts, FindSorts(table, head, merges));
    std::vector<Digest> shapes(merges.size());
    for (size_t i = 0; i < sorts.places.size(); ++i)
      shapes[sorts.places[i]] = ShapeOf(sorts.rows[i], sorts.inputs[i]);
    std::vector<Merge> kept;
    for (size_t i = 0; i < shapes.size(); ++i) {
      if (shapes[i] == merges[i].landings.shape) kept.push_back(std::move(merges[i]));
    }
    merges = std::move(kept);
    if (merges.size() == shapes.size()) return sorts;
  }
}

Result<std::optional<Draft>> DraftMerges(Table& table, const Snapshot& read,
                                         const std::optional<Snapshot>& head,
                                         std::span<const Merge> merges, Compacted& counts) {
  Draft draft = DraftAfter(table, head);
  LACUNA_ASSIGN(auto valid,
                MergesThatStillApply(table, read.root, head ? head->root : draft.root, merges));
  LACUNA_ASSIGN(const Sorts sorts, KeepSameMoves(table, draft.root, valid));
  if (valid.empty()) {
    return Fail(Code::kConflict, Reason::kTableChanged,
                "other commits changed the files that were being merged, so nothing was "
                "committed; compact again");
  }
  counts = {.outputs = valid.size(), .groups_overtaken = merges.size() - valid.size()};
  format::TreeEdit edit;
  for (const Merge& merge : valid) {
    counts.inputs += merge.inputs.size();
    counts.bytes += merge.bytes;
    if (merge.only_erases()) {
      edit.update.push_back(merge.output);
      continue;
    }
    edit.compact.push_back({{}, merge.output});
    for (const FileEntry& input : merge.inputs) edit.compact.back().inputs.push_back(input.name);
  }
  LACUNA_ASSIGN(auto edited, format::EditTree(draft.root.tree, draft.root.columns, edit, table));
  draft.root.operation = "compact";
  draft.root.files_added = counts.outputs;
  draft.root.files_removed = counts.inputs;
  draft.root.tree = std::move(edited.tree);
  draft.pages = std::move(edited.pages);
  if (sorts.places.empty()) return draft;
  std::vector<Landings> landings;
  landings.reserve(sorts.places.size());
  for (const size_t place : sorts.places) landings.push_back(std::move(valid[place].landings));
  LACUNA_TRY(format::StoreMoves(MovesAfterSorts(sorts.listed, sorts.inputs, sorts.rows, landings),
                                draft.root.tree, draft.pages));
  return draft;
}

}  // namespace

Result<Compacted> Compact(Table& table, const Snapshot& snapshot, std::span<const FileEntry> files,
                          const CompactOptions& options, const Workspace& workspace) {
  if (!options.order.keys.empty()) {
    LACUNA_TRY(workspace.evaluator->ColumnsUsed(
        {format::Clause::Kind::kOrder, options.order.keys,
         format::ColumnsOfFile(snapshot.root.columns, {}, nullptr)}));
  }
  LACUNA_ASSIGN(std::vector<Merge> merges,
                PlanMerges(table, snapshot.root, files, options, workspace));
  Compacted result{.outcome = {Outcome::Kind::kUnchanged, snapshot.version}};
  for (const Merge& merge : merges) {
    result.inputs += merge.inputs.size();
    result.outputs += 1;
    result.bytes += merge.bytes;
  }
  if (merges.empty() || options.dry_run) return result;
  LACUNA_TRY(RunMerges(table, snapshot.root, merges, result.bytes, options, workspace));
  bool was_overtaken = false;
  const Result<Outcome> outcome =
      Commit(table, NewCommitId(), [&](const std::optional<Snapshot>& head) {
        auto draft = DraftMerges(table, snapshot, head, merges, result);
        was_overtaken = !draft.ok() && draft.error().reason == Reason::kTableChanged && head &&
                        format::SameTable(snapshot.root, head->root);
        return draft;
      });
  // The origins are merging the newer files, and would overtake every further try at those.
  if (const auto live = LiveOf(snapshot.root);
      live && was_overtaken && options.order.keys.empty()) {
    std::set<std::string_view> names;
    for (const FileEntry& file : files) {
      if (file.written_at < live->since) names.insert(file.name);
    }
    if (names.size() < files.size()) {
      LACUNA_ASSIGN(const Snapshot head, table.Open(""));
      const auto is_older = [&](const format::TreeNode& node) {
        return node.file() == nullptr || names.contains(node.file()->name);
      };
      LACUNA_ASSIGN(const auto older, format::ListFiles(head.root.tree, table, is_older));
      LACUNA_ASSIGN(result, Compact(table, head, older, options, workspace));
      result.groups_overtaken += merges.size();
      return result;
    }
  }
  LACUNA_ASSIGN(result.outcome, outcome);
  return result;
}

}  // namespace lacuna::publish
