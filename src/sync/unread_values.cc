#include "sync/unread_values.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "base/text.h"
#include "format/parts.h"
#include "mend/without_columns.h"
#include "publish/input/second_reading.h"

namespace lacuna::sync {
namespace {

constexpr size_t kFootersAtOnce = 64;

void Examine(const format::Root& head, const format::FileEntry& file, const format::Footer& footer,
             bool counts_absent, UnreadValues& unread) {
  std::vector<std::string_view> names;
  for (const format::FileColumn& column : footer.columns()) names.emplace_back(column.name);
  for (const format::PartitionValue& value : file.partition) names.emplace_back(value.column);
  const std::set<std::string> left_out = mend::LeftOutOf(footer);
  names.insert(names.end(), left_out.begin(), left_out.end());
  std::erase(names, format::kPartColumn);
  bool misleads = false;
  for (const std::string_view name : names) {
    const auto taker_at = [&](uint64_t version) {
      return std::ranges::find_if(head.columns, [&](const format::Column& column) {
        return column.IsStoredAs(name, version);
      });
    };
    const auto then = taker_at(file.written_at);
    const auto now = taker_at(head.number + 1);
    if (then != head.columns.end()) {
      misleads = misleads || now != then;
    } else if (now != head.columns.end() ||
               (counts_absent &&
                std::ranges::none_of(head.dropped_columns,
                                     std::bind_front(format::SameColumnName, name)))) {
      unread.files.insert(file.name);
      unread.columns.emplace(name);
    }
  }
  if (misleads && unread.files.contains(file.name)) unread.misleading = file.name;
}

const format::Column* TakerOf(const format::Root& head, std::string_view name) {
  const auto found = std::ranges::find_if(head.columns, [&](const format::Column& column) {
    return column.IsStoredAs(name, head.number + 1);
  });
  return found == head.columns.end() ? nullptr : &*found;
}

// Adds what the file stores under that name to `all`, if one type holds both.
bool TakeIn(const publish::StagedFile& file, std::string_view name,
            std::optional<format::ColumnValues>& all) {
  const auto& columns = file.schema->columns;
  const auto own = std::ranges::find_if(columns, std::bind_front(format::SameColumnName, name),
                                        &format::FileFacts::Column::name);
  if (own == columns.end()) return true;
  const format::ColumnValues given = publish::ValuesOf(file)[own - columns.begin()];
  if (!all) all = given;
  const std::optional<std::string> type = format::CommonType(*all, given);
  if (!type) return false;
  all->bounds = format::ConvertBounds(std::move(all->bounds), all->type, *type);
  all->type = *type;
  format::AddValues(given, *all);
  return true;
}

}  // namespace

Result<UnreadValues> FindUnreadValues(publish::Table& table, const format::Root& head,
                                      bool counts_absent) {
  LACUNA_ASSIGN(const std::vector<format::FileEntry> files, format::ListFiles(head.tree, table));
  UnreadValues unread;
  for (std::span<const format::FileEntry> rest = files; !rest.empty();) {
    const auto batch = rest.first(std::min(rest.size(), kFootersAtOnce));
    LACUNA_ASSIGN(const std::vector<format::FooterPtr> footers, table.Footers(batch));
    for (size_t i = 0; i < batch.size(); ++i)
      Examine(head, batch[i], *footers[i], counts_absent, unread);
    rest = rest.subspan(batch.size());
  }
  return unread;
}

std::map<std::string, Record::Misfit> LeaveMisfitsOut(const format::Root& head,
                                                      const Difference& difference,
                                                      std::span<const publish::StagedFile> read,
                                                      UnreadValues& unread) {
  if (unread.files.empty()) return {};
  std::multimap<Digest, std::string> holders;  // A file may have been moved.
  for (const auto& [name, id] : difference.All()) {
    if (unread.files.contains(difference.HolderOf(name)))
      holders.emplace(id, difference.HolderOf(name));
  }
  std::map<std::string, Record::Misfit> misfits;
  for (const std::string& name : unread.columns) {
    std::optional<format::ColumnValues> all;
    if (const format::Column* column = TakerOf(head, name))
      all = {column->type, head.tree.summary.BoundsOf(*column)};
    for (const publish::StagedFile& file : read) {
      if (!holders.contains(file.published_id())) TakeIn(file, name, all);
    }
    for (const publish::StagedFile& file : std::views::reverse(read)) {
      const auto [first, last] = holders.equal_range(file.published_id());
      if (first == last || TakeIn(file, name, all)) continue;
      misfits.try_emplace(name, "", file.entry.name);
      for (auto holder = first; holder != last; ++holder) unread.files.erase(holder->second);
    }
    if (all && misfits.contains(name)) misfits[name].type = all->type;
  }
  return misfits;
}

bool MayFitNow(const Record& record, const format::Root& head) {
  return std::ranges::any_of(record.misfits, [&](const auto& misfit) {
    const format::Column* column = TakerOf(head, misfit.first);
    return misfit.second.file.empty() || column == nullptr || column->type != misfit.second.type;
  });
}

void TellOfMisfits(const Record& record, const publish::Workspace& workspace) {
  for (const auto& [name, misfit] : record.misfits) {
    if (misfit.file.empty()) continue;
    workspace.note(std::format(
        "'{0}' stays null in the files whose values don't fit its type {1}, such as {2}, and so "
        "do their other columns that were added again; write those files with '{0}' as {1}",
        Printable(name), misfit.type, Printable(misfit.file)));
  }
}

}  // namespace lacuna::sync
