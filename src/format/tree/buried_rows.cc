#include "format/tree/buried_rows.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include "format/operations.h"
#include "format/parts.h"
#include "format/rollback.h"

namespace lacuna::format {
namespace {

Marks AllRowsOf(const FileEntry& file) { return Marks::OfRuns({{0, file.stored_rows}}); }

// The way back from a merged file to the last version that had one of its parts on its own.
struct Trail {
  // A commit that put a file's live rows into another, in their order.
  struct Step {
    Marks marks_before;
    uint64_t offset = 0;
    Marks marks_after;
  };

  const Buried* file = nullptr;
  std::optional<NamedFile> reached;  // Empty if it has broken off.
  std::vector<Step> steps;           // newest first
  bool has_all_steps = true;
  bool lost_rows = false;
  std::optional<Digest> moves;  // of the version that it has reached

  bool goes_on() const { return reached && reached->absorbed; }
};

Status AddStep(Trail& trail, const FileEntry& after, const FileEntry& before, const Root& child,
               const Root& parent, PageSource& pages) {
  const bool same_name = before.name == after.name;
  trail.lost_rows |= same_name && before.live_rows() != after.live_rows();
  if (same_name && before.id == after.id) return {};
  const bool was_sorted =
      !same_name && after.name.substr(after.name.rfind('/') + 1).starts_with("sorted-");
  trail.has_all_steps &= !was_sorted && HasOnly(EffectsOf(child.operation), kMergesFiles);
  if (!trail.has_all_steps) return {};
  LACUNA_ASSIGN(const auto input, LocateFiles(parent.tree, pages, {&before.name, 1}));
  LACUNA_ASSIGN(const auto output, LocateFiles(child.tree, pages, {&after.name, 1}));
  const uint64_t offset = same_name ? 0 : input.front().rows_before - output.front().rows_before;
  trail.steps.push_back({before.marks, offset, after.marks});
  return {};
}

Status Follow(std::span<Trail> trails, Root version, PageSource& pages,
              const ParentSource& parent_of) {
  while (true) {
    std::vector<Trail*> open;
    std::vector<std::string> names;
    for (Trail& trail : trails | std::views::filter(&Trail::goes_on))
      names.push_back(open.emplace_back(&trail)->file->name);
    if (open.empty()) return {};
    const Root child = version;
    LACUNA_ASSIGN(const bool stepped, StepBack(version, parent_of));
    if (!stepped) return {};
    LACUNA_ASSIGN(const auto found, FindFiles(version.tree, pages, names));
    for (size_t i = 0; i < open.size(); ++i) {
      const std::optional<NamedFile> after = std::exchange(open[i]->reached, std::nullopt);
      const std::optional<NamedFile>& before = found[i];
      if (!after || !before || before->id != after->id) continue;
      open[i]->reached = before;
      open[i]->moves = version.tree.moves;
      LACUNA_TRY(AddStep(*open[i], after->entry, before->entry, child, version, pages));
    }
  }
}

// Empty unless each part has row groups of its own.
std::optional<Marks> RowsByParts(const Buried& file, const Footer& merged) {
  if (IsMixed(merged)) return std::nullopt;
  for (const Part& part : PartsOf(merged)) {
    if (part.name != file.name || part.id != file.found.id) continue;
    Marks::Run rows;
    for (uint32_t group = 0; group < part.first_row_group + part.row_groups; ++group)
      (group < part.first_row_group ? rows.first : rows.count) += merged.rows(group);
    return Marks::OfRuns({rows});
  }
  return std::nullopt;
}

Error RowsMixed(const Root& earlier, const Buried& file) {
  return Fail(Code::kInvalid, Reason::kRowsMixed,
              "the rows of '{}' can no longer be told from those of {}@{}, since '{}' has both and "
              "was changed; compare the two versions with EXCEPT ALL",
              file.name, earlier.table, earlier.number, file.found.entry.name);
}

}  // namespace

Result<bool> StepBack(Root& version, const ParentSource& parent_of) {
  // A rollback's files come from the version that it went back to, and not from its parent.
  const std::optional<Digest> files_now = version.tree.files;
  const bool went_back = RollbackTarget(version.operation).has_value();
  do {
    if (!version.parent) return false;
    LACUNA_ASSIGN(version, parent_of(version));
  } while (went_back && version.tree.files != files_now);
  return true;
}

Result<std::map<size_t, FileEntry>> Unearth(const std::vector<Buried>& buried, const Root& earlier,
                                            const Root& version, PageSource& pages,
                                            const ParentSource& parent_of,
                                            const PartsSource& parts_of) {
  std::vector<Trail> trails;
  trails.reserve(buried.size());
  for (const Buried& file : buried) trails.push_back({&file, file.found});
  LACUNA_TRY(Follow(trails, version, pages, parent_of));

  struct Holder {
    const Buried* first = nullptr;
    FooterPtr footer;
    std::vector<Marks::Run> rows;
  };
  std::map<std::string, Holder> holders;
  std::map<size_t, FileEntry> files;
  for (const auto& [file, reached, steps, has_all_steps, lost_rows, moves] : trails) {
    const FileEntry* alone = reached && !reached->absorbed ? &reached->entry : nullptr;
    // Only a version's own files tell where its corrected rows stand.
    const bool was_corrected = moves && moves != earlier.tree.moves;
    if (alone != nullptr && !lost_rows && !was_corrected && !version.tree.moves) {
      files[file->place] = *alone;
      continue;
    }
    Holder& holder = holders[file->found.entry.name];
    std::optional<Marks> rows;
    if (alone != nullptr && has_all_steps) {
      rows = AllRowsOf(*alone);
      for (const auto& [before, offset, after] : std::views::reverse(steps))
        rows = rows->AfterErasing(before).Shifted(offset).BeforeErasing(after);
    } else {
      if (!holder.footer) {
        LACUNA_ASSIGN(holder.footer, parts_of(file->found.entry));
      }
      rows = RowsByParts(*file, *holder.footer);
    }
    if (!rows) {
      if (alone == nullptr || lost_rows || was_corrected) return RowsMixed(earlier, *file);
      files[file->place] = *alone;
      continue;
    }
    if (holder.first == nullptr) holder.first = file;
    std::ranges::copy(rows->runs(), std::back_inserter(holder.rows));
  }
  for (auto& [name, holder] : holders) {
    if (holder.first == nullptr) continue;
    FileEntry& merged = files[holder.first->place] = holder.first->found.entry;
    merged.marks =
        AllRowsOf(merged).Without(Marks::OfRuns(std::move(holder.rows))).With(merged.marks);
  }
  return files;
}

}  // namespace lacuna::format
