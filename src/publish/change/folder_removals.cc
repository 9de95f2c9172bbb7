#include "publish/change/folder_removals.h"

#include <algorithm>
#include <map>

#include "base/text.h"
#include "format/columns/partition.h"
#include "format/tree/name_prefix.h"
#include "format/tree/notes.h"
#include "publish/columns/passed_names.h"
#include "publish/record/extent.h"

namespace lacuna::publish {
namespace {

using Files = std::vector<std::pair<std::string, format::NamedFile>>;

// Those of `names` that stand for a file of the tree, with it.
Result<Files> Present(const format::Tree& tree, format::PageSource& pages,
                      std::vector<std::string> names) {
  LACUNA_ASSIGN(auto found, format::FindFiles(tree, pages, names));
  Files files;
  for (size_t i = 0; i < names.size(); ++i) {
    if (auto& file = found[i]) files.emplace_back(std::move(names[i]), *std::move(file));
  }
  return files;
}

// For each `column=value` part of `folder`, the column that a file of that version gives it to.
std::vector<const format::Column*> ColumnsOf(const format::Root& draft, const std::string& folder,
                                             uint64_t version) {
  std::vector<const format::Column*> columns;
  for (const Path& part : Path(folder)) {
    const auto value = format::ParsePartitionFolder(part.native());
    if (!value) continue;
    const auto column = std::ranges::find_if(draft.columns, [&](const format::Column& known) {
      return known.IsStoredAs(value->column, version);
    });
    columns.push_back(column == draft.columns.end() ? nullptr : &*column);
  }
  return columns;
}

bool HasFormerName(const format::Root& draft, const std::string& folder) {
  return std::ranges::any_of(Path(folder), [&](const Path& part) {
    const auto value = format::ParsePartitionFolder(part.native());
    return value && format::FindColumn(draft.columns, value->column) == nullptr;
  });
}

// Under any spelling of the folder.
Result<Files> FilesBelow(const format::Tree& tree, format::PageSource& pages,
                         const format::Root& draft, rules::PlaceComparer& places,
                         const std::string& folder) {
  const size_t value = folder.find('=');
  const size_t plain = value == folder.npos ? folder.size() : folder.rfind('/', value) + 1;
  LACUNA_ASSIGN(auto names, format::NamesWithPrefix(tree, pages, folder.substr(0, plain)));
  std::erase_if(names, [&](const auto& name) { return !places.SpellingOf(folder, name); });
  LACUNA_ASSIGN(Files files, Present(tree, pages, std::move(names)));
  // A name may have passed to another column.
  const auto meant = ColumnsOf(draft, folder, draft.number);
  const auto agree = [](const auto* a, const auto* b) { return !a || !b || a == b; };
  std::erase_if(files, [&](const auto& file) {
    const std::string spelling = places.SpellingOf(folder, file.first).value_or(folder);
    return spelling != folder &&
           !std::ranges::equal(meant, ColumnsOf(draft, spelling, file.second.entry.written_at),
                               agree);
  });
  return files;
}

// A file that was published from further down has its folders' values, but not in its name. One
// that another tool wrote may store them.
Status CheckNoneStays(const format::Tree& tree, format::PageSource& pages,
                      const format::Root& draft, rules::PlaceComparer& places,
                      const std::string& folder, const std::set<std::string>& going) {
  const auto values = format::PartitionOf(folder + "file");
  if (!values.ok() || std::ssize(*values) != std::ranges::count(folder, '/')) return {};
  const rules::Place place = rules::Place::Of(*values);
  LACUNA_ASSIGN(const auto records, format::RecordsWithPrefix(tree, pages, ""));
  // The names of a merged file's parts tell more than its own.
  std::set<std::string_view> merged;
  for (const format::Page::Name& record : records) merged.insert(record.absorber_name);
  std::vector<std::string> names;
  for (const format::Page::Name& record : records) {
    const std::string& name = record.name;
    if (format::IsNoteName(name) || going.contains(name) || merged.contains(name)) continue;
    const auto own = format::PartitionOf(name);
    if (!own.ok() || !places.HasColumnsOf(rules::Place::Of(*own), place)) names.push_back(name);
  }
  LACUNA_ASSIGN(const auto files, Present(tree, pages, std::move(names)));
  for (const auto& [name, file] : files) {
    if (file.entry.live_rows() == 0 || !MayHaveValues(draft, places, file.entry, *values)) continue;
    return Fail(Code::kConflict, Reason::kRowsInDoubt,
                "'{}' has the values of {} too, as far as its bounds tell, but its name lacks that "
                "folder; add --by-values, so that the folder stands for the rows with its values, "
                "give that file a "
                "--remove of its own, or name the files that are to leave",
                Printable(name), Printable(folder));
  }
  return {};
}

}  // namespace

bool MayHaveValues(const format::Root& draft, rules::PlaceComparer& places,
                   const format::FileEntry& file, std::span<const format::PartitionValue> values) {
  const rules::Place own = rules::Place::Of(file.partition);
  return std::ranges::all_of(values, [&](const format::PartitionValue& value) {
    const rules::Place wanted = rules::Place::Of({&value, 1});
    if (places.HasColumnsOf(own, wanted)) return places.IsWithin(wanted, own);
    const format::Column* column = ColumnTaking(draft.columns, value.column);
    if (column == nullptr || !value.text) return false;
    const auto typed = format::ReadPartitionValue(value, column->type);
    return typed.ok() && MayShareValue(typed->bounds, file.BoundsOf(*column));
  });
}

Result<std::set<std::string>> ExpandRemovals(const format::Tree& tree, format::PageSource& pages,
                                             const format::Root& draft,
                                             rules::PlaceComparer& places,
                                             std::span<const std::string> asked,
                                             std::span<const std::string> replaced) {
  std::set<std::string> removed;
  std::set<std::string> holders;
  std::vector<std::string> matched;
  std::map<std::string, std::string> in_doubt;  // by name, the folder that may mean it
  for (const std::string& folder : asked) {
    Files files;
    if (folder.ends_with('/')) {
      LACUNA_ASSIGN(files, FilesBelow(tree, pages, draft, places, folder));
    }
    const auto is_spelt_so = [&](const auto& file) { return file.first.starts_with(folder); };
    const bool some_are_spelt_so = std::ranges::any_of(files, is_spelt_so);
    for (const auto& [name, file] : files) {
      if (name.starts_with(folder) || !some_are_spelt_so) {
        removed.insert(name);
        holders.insert(file.entry.name);
      } else if (HasFormerName(draft, places.SpellingOf(folder, name).value_or(folder)) &&
                 !HasFormerName(draft, folder)) {
        in_doubt.emplace(name, folder);
      }
    }
    if (files.empty()) removed.insert(folder);
    if (!files.empty() || (folder.ends_with('/') && std::ranges::count(replaced, folder) > 0))
      matched.push_back(folder);
  }
  for (const auto& [name, folder] : in_doubt) {
    if (removed.contains(name)) continue;
    return Fail(Code::kConflict, Reason::kRowsInDoubt,
                "{} also has files from before its column was renamed; add --remove {} to take "
                "those too, or name the files that are to leave",
                Printable(folder), Printable(places.SpellingOf(folder, name).value_or(folder)));
  }
  holders.insert(removed.begin(), removed.end());
  for (const std::string& folder : matched)
    LACUNA_TRY(CheckNoneStays(tree, pages, draft, places, folder, holders));
  return removed;
}

}  // namespace lacuna::publish
