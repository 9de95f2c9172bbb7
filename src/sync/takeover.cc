#include "sync/takeover.h"

#include <algorithm>
#include <cstdint>

#include "base/text.h"
#include "sync/store/store.h"

namespace lacuna::sync {
namespace {

constexpr size_t kNever = SIZE_MAX;

bool HasId(const Record& record) { return record.places.empty(); }

std::string Describe(const Record& record) {
  const std::string_view identity = record.identity;
  if (!HasId(record)) {
    return std::format("the {} {}", identity == "folder" ? "plain folder" : "streaming sink",
                       record.places.front());
  }
  return std::format("the {} table with the id {}",
                     identity.starts_with("delta") ? "Delta" : "Iceberg",
                     identity.substr(identity.find(' ') + 1));
}

Error Refusal(const format::Root& head, std::string_view history, const Record& now,
              std::string_view advice) {
  return Fail(Code::kInvalid, Reason::kOtherSource,
              "'{}' {}, and this source is {}. {}To replace the table's {} with this "
              "source's, add --take-over; with --dry-run it shows what that would do",
              head.table, Printable(history), Printable(Describe(now)), advice,
              Count(head.tree.summary.rows, "row"));
}

bool WasTaken(const format::Root& head, const std::string& name, const format::FileEntry& file) {
  return std::ranges::any_of(head.columns, [&](const format::Column& column) {
    return column.IsStoredAs(name, file.written_at);
  });
}

// Whether a file of that version and a new one give a name's values to the same column.
bool MeansTheSame(const format::Root& head, const std::string& name, uint64_t written_at) {
  const auto column_at = [&](uint64_t version) {
    return std::ranges::find_if(head.columns, [&](const format::Column& column) {
      return column.IsStoredAs(name, version);
    });
  };
  const auto now = column_at(head.number + 1);
  // A name that no column has, and that is not left out, starts a column.
  const bool starts =
      now == head.columns.end() &&
      std::ranges::none_of(head.dropped_columns, std::bind_front(format::SameColumnName, name));
  return !starts && now == column_at(written_at);
}

}  // namespace

Takeover JudgeTakeover(const format::Root& head, const Difference& files,
                       const std::optional<Record>& before, const Record& now) {
  if (files.size() > 0 && !files.has_synced_file()) {
    // Even by a folder that has all its files: removed ones would come back, and from then on the
    // table would lose each file that the folder does.
    return {kNever, Refusal(head, "was filled by `lacuna publish`", now, "")};
  }
  if (!before) return {};
  const bool lost_log = now.identity == "folder" && before->identity != now.identity;
  const Error refusal = Refusal(
      head, "follows " + Describe(*before), now,
      lost_log ? "If the source's log is missing, its files include deleted rows: wait for it. "
               : "");
  if (before->is_first_format) {
    // Such a table adopts its next source, but its own files without their log are not one.
    const bool own_files = files.size() == 0 || files.CountAmongSources() > 0;
    return {lost_log && own_files ? kNever : 0, refusal};
  }
  if (before->identity != now.identity) return {kNever, refusal};
  if (HasId(now)) return {};
  if (std::ranges::find_first_of(now.places, before->places) != now.places.end()) {
    if (before->folders.empty() || before->folders == now.folders) return {};
    return {kNever, Refusal(head, "follows " + Describe(*before), now,
                            "That path has other column=value folders, so give the first. ")};
  }
  // On disk a stamp has the inode, so these are the very files, moved or mounted elsewhere. A copy
  // must have all of them, or it may be one that is not finished.
  if (!IsS3(now.places.front()) && 2 * files.CountEqual() >= files.size()) return {};
  return {files.size(), refusal};
}

Status RefuseForeign(const format::Root& head, const std::map<std::string, Digest>& leaving) {
  if (leaving.empty()) return {};
  return Fail(Code::kInvalid, Reason::kOtherSource,
              "a writer or `lacuna publish` gave '{}' {} that its source lacks, such as {}. Save "
              "any such rows that you need, and add --take-over to take them out; with --dry-run "
              "it shows what that would do",
              head.table, Count(leaving.size(), "file"), Printable(leaving.begin()->first));
}

Status CheckValuesStay(const format::Root& head, const format::FileEntry& held,
                       const publish::StagedFile& copy) {
  for (const auto& stored : copy.schema->columns) {
    if (!WasTaken(head, stored.name, held) || MeansTheSame(head, stored.name, held.written_at))
      continue;
    return Fail(Code::kInvalid, Reason::kOtherSource,
                "'{}' must read its files again to take the column=value folders above them, "
                "which would give the old values of '{}' in {} to a later column of that name; "
                "add --take-over if that will do, or sync into a new table",
                head.table, Printable(stored.name), Printable(copy.entry.name));
  }
  return {};
}

Status KeepColumnsOfMoved(const format::Root& head, const format::FileEntry& held,
                          publish::StagedFile& copy) {
  bool needs_old_columns = !CheckValuesStay(head, held, copy).ok();
  std::optional<std::string> new_folder;
  for (const format::PartitionValue& value : copy.entry.partition) {
    if (MeansTheSame(head, value.column, held.written_at)) continue;
    if (WasTaken(head, value.column, held)) {
      needs_old_columns = true;
    } else {
      new_folder = value.column;
    }
  }
  if (!needs_old_columns) return {};
  if (!new_folder) {
    copy.entry.written_at = held.written_at;
    return {};
  }
  return Fail(Code::kInvalid, Reason::kOtherSource,
              "{} has moved, and '{}' must read it as a new file to take its folder's '{}', which "
              "would give its old values to later columns of their names; move it back, add "
              "--take-over if that will do, or sync into a new table",
              Printable(copy.entry.name), head.table, Printable(*new_folder));
}

}  // namespace lacuna::sync
