#include "rules/record/earlier_notes.h"

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "format/parts.h"
#include "format/tree/name_prefix.h"
#include "format/tree/notes.h"
#include "rules/record/note_keys.h"

namespace lacuna::rules {
namespace {

// In place of the key of a list of successors: the file has come back, or a deletion emptied it.
constexpr std::string_view kNoSuccessors = "-";
constexpr std::string_view kEmptied = "x";

Result<std::string> FindNote(const format::Tree& tree, format::PageSource& pages,
                             const std::string& key) {
  LACUNA_ASSIGN(auto values, format::FindNotes(tree, pages, {&key, 1}));
  return std::move(values.front());
}

// Of a note that lists files by name and id.
std::vector<std::string> NamesIn(std::string_view list) {
  std::vector<std::string> names;
  for (ByteReader in(list); in.ok() && !in.rest().empty(); in.Hash())
    names.emplace_back(in.String());
  return names;
}

}  // namespace

Result<std::optional<Fold>> FindEarlierFold(const format::Tree& tree, format::PageSource& pages,
                                            const std::string& name) {
  const std::array keys = {FormerKey(name), ReplacedKey(name), UndoneReplacementKey(name)};
  LACUNA_ASSIGN(const auto notes, format::FindNotes(tree, pages, keys));
  std::vector<std::string> holders;
  if (const std::optional<Digest> id = Digest::FromHex(notes[0])) {
    LACUNA_ASSIGN(const std::string list_key, FindNote(tree, pages, SuccessorsKey({name, *id})));
    if (list_key == kEmptied) return std::optional(Fold());
    if (!list_key.empty() && list_key != kNoSuccessors) {
      LACUNA_ASSIGN(const std::string list, FindNote(tree, pages, list_key));
      holders = NamesIn(list);
    }
  }
  ByteReader replaced(notes[1]);
  replaced.Hash();
  for (const bool is_correction = replaced.U8() != 0;
       is_correction && replaced.ok() && !replaced.rest().empty();)
    holders.emplace_back(replaced.String());
  if (!notes[2].empty()) {
    LACUNA_ASSIGN(const auto found, format::FindFiles(tree, pages, {&name, 1}));
    for (ByteReader undone(notes[2]); !found.front() && undone.ok() && !undone.rest().empty();)
      holders.emplace_back(undone.String());
  }
  if (holders.empty()) return std::nullopt;
  std::string holder = holders.front();
  for (const std::string& other : holders) holder = CommonScope(holder, other);
  return holder == name ? std::nullopt : std::optional(Fold{holder});
}

Result<bool> HasEarlierUpserts(const format::Tree& tree, format::PageSource& pages) {
  if (tree.moves) return true;
  LACUNA_ASSIGN(const auto used,
                format::PrefixesInUse(
                    tree, pages, {format::NoteName(kLoanPrefix), format::NoteName(kUpsertPrefix)}));
  return !used.empty();
}

Result<std::set<std::string>> NamesInEarlierUpserts(const format::Tree& tree,
                                                    format::PageSource& pages) {
  LACUNA_ASSIGN(const auto notes,
                format::RecordsWithPrefix(tree, pages, format::NoteName(kUpsertPrefix)));
  std::set<std::string> names;
  for (const format::Page::Name& note : notes)
    std::ranges::move(NamesIn(note.absorber_name), std::inserter(names, names.end()));
  return names;
}

Result<bool> HasUnrecordedExport(const format::Tree& tree, format::PageSource& pages,
                                 std::map<std::string, std::string>& notes) {
  // Later releases recorded the originals that such a file lists, and noted the other files here.
  const std::string key = "untold";
  LACUNA_ASSIGN(const std::string untold, FindNote(tree, pages, key));
  if (!untold.empty()) return untold != kNoSuccessors;
  LACUNA_ASSIGN(const auto records, format::RecordsWithPrefix(tree, pages, ""));
  std::set<std::string_view> merged_here;
  for (const format::Page::Name& record : records) merged_here.insert(record.absorber_name);
  notes[key] = kNoSuccessors;
  return std::ranges::any_of(records, [&](const format::Page::Name& record) {
    return !format::IsNoteName(record.name) && format::IsMergedName(record.name) &&
           !merged_here.contains(record.name);
  });
}

Result<uint64_t> LastUntracedVersion(const format::Tree& tree, format::PageSource& pages) {
  LACUNA_ASSIGN(const auto files, ListPublished(tree, pages));
  std::vector<std::string> keys;
  keys.reserve(files.size());
  for (const auto& [name, file] : files) keys.push_back(CameKey({name, file.id}));
  LACUNA_ASSIGN(const auto notes, format::FindNotes(tree, pages, keys));
  uint64_t last = 0;
  for (size_t i = 0; i < files.size(); ++i) {
    // Earlier releases wrote only the version.
    ByteReader in(notes[i]);
    const uint64_t came_at = notes[i].empty() ? files[i].second.entry.written_at : in.Varint();
    const bool is_made_by_merge = notes[i].empty() && format::IsMergedName(files[i].first);
    if (in.rest().empty() && !is_made_by_merge) last = std::max(last, came_at);
  }
  return last;
}

}  // namespace lacuna::rules
