#include "publish/columns/passed_names.h"

#include <algorithm>
#include <charconv>
#include <string_view>

#include "format/token.h"

namespace lacuna::publish {
namespace {

constexpr std::string_view kPrefix = "passed_name/";

std::string KeyOf(const std::string& name) { return std::string(kPrefix) + format::FoldCase(name); }

// Whether the name is that of one column in both, in SQL and in new files alike.
bool MeansTheSame(const format::Root& head, const format::Root& draft, const std::string& name) {
  const auto are_same = [&](const format::Column* before, const format::Column* after) {
    return before == nullptr
               ? after == nullptr
               : after != nullptr && format::FindSameColumn(draft.columns, *before) == after;
  };
  return are_same(format::FindColumn(head.columns, name),
                  format::FindColumn(draft.columns, name)) &&
         are_same(ColumnTaking(head.columns, name), ColumnTaking(draft.columns, name));
}

}  // namespace

void NoteNamePassed(format::Root& draft, const std::string& name) {
  draft.properties[KeyOf(name)] = std::to_string(draft.number);
}

void NoteNamesPassedBack(const format::Root& head, format::Root& draft) {
  const std::map<std::string, uint64_t> earlier = PassedNames(draft);
  for (const auto& [name, number] : PassedNames(head)) {
    if (MeansTheSame(head, draft, name)) {
      draft.properties[KeyOf(name)] = std::to_string(number);
    } else if (!earlier.contains(name) || earlier.at(name) != number) {
      NoteNamePassed(draft, name);
    }
  }
  // Earlier releases kept no record. Their columns tell, unless all were started anew.
  const auto stays = [&](const format::Column& column) {
    return format::FindSameColumn(draft.columns, column) != nullptr;
  };
  if (std::ranges::none_of(head.columns, stays)) return;
  for (const format::Column& column : head.columns) {
    const format::Column* same = format::FindSameColumn(draft.columns, column);
    if (same != nullptr && same->name == column.name) continue;
    const format::Column* taker = ColumnTaking(draft.columns, column.name);
    if (taker != nullptr && taker != same) NoteNamePassed(draft, column.name);
  }
}

std::map<std::string, uint64_t> PassedNames(const format::Root& root) {
  std::map<std::string, uint64_t> names;
  for (auto entry = root.properties.lower_bound(KeyOf(""));
       entry != root.properties.end() && entry->first.starts_with(kPrefix); ++entry) {
    const std::string& text = entry->second;
    std::from_chars(text.data(), text.data() + text.size(),
                    names[entry->first.substr(kPrefix.size())]);
  }
  return names;
}

const format::Column* ColumnTaking(std::span<const format::Column> columns,
                                   const std::string& name) {
  const auto found = std::ranges::find_if(columns, [&](const format::Column& column) {
    return column.IsStoredAs(name, format::kVersionNumberMax);
  });
  return found == columns.end() ? nullptr : &*found;
}

}  // namespace lacuna::publish
