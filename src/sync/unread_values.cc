#include "sync/unread_values.h"

#include <algorithm>
#include <functional>

#include "format/parts.h"

namespace lacuna::sync {
namespace {

constexpr size_t kFootersAtOnce = 64;

void Examine(const format::Root& head, const format::FileEntry& file, const format::Footer& footer,
             bool counts_absent, UnreadValues& unread) {
  std::vector<std::string_view> names;
  for (const format::FileColumn& column : footer.columns()) names.emplace_back(column.name);
  for (const format::PartitionValue& value : file.partition) names.emplace_back(value.column);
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
      unread.column = name;
    }
  }
  if (misleads && unread.files.contains(file.name)) unread.misleading = file.name;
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

}  // namespace lacuna::sync
