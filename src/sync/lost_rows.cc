#include "sync/lost_rows.h"

#include <utility>

#include "base/parallel.h"
#include "format/parquet/layout.h"
#include "publish/change/marking.h"
#include "sync/target.h"

namespace lacuna::sync {

void LostRows::Adopt(std::vector<SourceFile>& files, const Difference& difference) {
  for (SourceFile& file : files) {
    if (file.deletes.empty()) continue;
    std::string former = FormerName(file.name, file.deletes);
    const bool is_in_name = difference.Has(former);
    if (is_in_name) file.name = std::move(former);
    files_[file.name] = {file.object, is_in_name ? "" : Abbreviation(file.deletes),
                         std::move(file.deleted_rows)};
  }
}

Result<std::vector<LostRows::Marking>> LostRows::ReadMarkings(
    std::span<const std::string> names) const {
  std::vector<Marking> markings(names.size());
  LACUNA_TRY(ParallelFor(names.size(), store_.jobs(), [&](size_t i) -> Status {
    const File& file = files_.at(names[i]);
    LACUNA_ASSIGN(const std::vector<uint64_t> rows, file.read());
    const auto tail = format::ReadTail(BytesOf(store_, file.object));
    const auto layout = tail.ok() ? format::ParseLayout(*tail) : tail.error();
    // Copying such a file says best what is wrong with it.
    if (!layout.ok()) return layout.error().code == Code::kInvalid ? Status() : layout.status();
    const format::FileEntry marked{.stored_rows = layout->rows,
                                   .marks = format::Marks::OfRows(rows)};
    markings[i].source_rows = layout->rows;
    if (marked.marks.end() <= layout->rows && marked.marks.Fit() && !marked.IsWorthErasing())
      markings[i].marks = marked.marks;
    return {};
  }));
  return markings;
}

Result<Difference::Losses> LostRows::Survey(publish::Table& table, const format::Tree& tree,
                                            const Difference& difference,
                                            std::span<const publish::InputFile> wanted) {
  Difference::Losses losses;
  for (const auto& [name, file] : files_) losses.by_name[name] = file.loss;
  std::vector<std::string> names;
  for (const publish::InputFile& input : wanted) {
    if (may_mark_ && files_.contains(input.name) && difference.DiffersOnlyInLoss(input, losses))
      names.push_back(input.name);
  }
  LACUNA_ASSIGN(const auto held, format::FindFiles(tree, table, names));
  LACUNA_ASSIGN(const std::vector<Marking> markings, ReadMarkings(names));
  for (size_t i = 0; i < names.size(); ++i) {
    const std::optional<format::NamedFile>& file = held[i];
    const std::optional<format::Marks>& marks = markings[i].marks;
    if (!file || !marks) continue;
    LACUNA_ASSIGN(const bool in_place,
                  publish::KeepsRowNumbers(table, *file, markings[i].source_rows));
    if (!in_place) continue;
    new_marks_[names[i]] = {file->entry.state(), *marks};
    rows_marked_ += marks->Without(file->entry.marks).count();
    rows_restored_ += file->entry.marks.Without(*marks).count();
    losses.marked_anew.insert(names[i]);
  }
  return losses;
}

Status LostRows::Prepare(std::vector<publish::InputFile>& inputs) {
  std::vector<std::string> names;
  for (const publish::InputFile& input : inputs) {
    const auto file = files_.find(input.name);
    if (may_mark_ && file != files_.end() && !file->second.loss.empty())
      names.push_back(input.name);
  }
  LACUNA_ASSIGN(const std::vector<Marking> markings, ReadMarkings(names));
  for (size_t i = 0; i < names.size(); ++i)
    files_.at(names[i]).marks = markings[i].marks.value_or(format::Marks());
  for (publish::InputFile& input : inputs) {
    const auto file = files_.find(input.name);
    if (file == files_.end() || !file->second.marks.empty()) continue;
    // An interrupted run's copy is found by this, and serves only if it lacks the same rows.
    input.absolute_path += file->second.loss;
    input.fetch = [fetch = std::move(input.fetch),
                   read = file->second.read]() -> Result<publish::FetchedFile> {
      LACUNA_ASSIGN(std::vector<uint64_t> rows, read());
      LACUNA_ASSIGN(publish::FetchedFile fetched, fetch());
      fetched.edits.deleted_rows = std::move(rows);
      return fetched;
    };
  }
  return {};
}

void LostRows::AddMarks(publish::Change& change) const {
  change.marks = new_marks_;
  for (publish::StagedFile& copy : change.files) {
    const auto file = files_.find(copy.entry.name);
    copy.entry.marks = file == files_.end() ? format::Marks() : file->second.marks;
  }
}

}  // namespace lacuna::sync
