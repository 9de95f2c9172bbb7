// The call of Contents that records what a rollback takes out.
#include <algorithm>
#include <ranges>

#include "base/bytes.h"
#include "format/tree/changed_leaves.h"
#include "format/tree/notes.h"
#include "rules/record/contents.h"
#include "rules/record/note_keys.h"

namespace lacuna::rules {
namespace {

using Notes = std::map<std::string, std::string>;

// The notes of `head` that `earlier` lacks, or has with another value.
Result<Notes> NotesSince(const format::Tree& earlier, const format::Tree& head,
                         format::PageSource& pages) {
  LACUNA_ASSIGN(const auto leaves, format::ChangedLeaves(earlier.names, head.names, pages));
  std::vector<std::string> keys;
  std::vector<std::string_view> values;
  for (const format::PagePtr& leaf : leaves) {
    for (const format::Page::Name& record : leaf->names()) {
      if (!format::IsNoteName(record.name)) continue;
      keys.push_back(record.name.substr(format::NoteName("").size()));
      values.emplace_back(record.absorber_name);
    }
  }
  LACUNA_ASSIGN(const auto before, format::FindNotes(earlier, pages, keys));
  Notes notes;
  for (size_t i = 0; i < keys.size(); ++i) {
    if (values[i] != before[i]) notes.emplace(keys[i], values[i]);
  }
  return notes;
}

// The holder of the rows whose place a file of this name had in the undone versions, if any.
std::optional<std::string> ScopeReplacedBy(const std::string& name, const Notes& undone,
                                           const std::set<std::string>& folders) {
  // The note names a folder if the file came as a new part of it.
  const auto cut = undone.find(CutKey(name));
  if (cut != undone.end() && !cut->second.ends_with('/')) return "";
  for (size_t end = 0; end <= name.size(); ++end) {
    if ((end == 0 || name[end - 1] == '/') && folders.contains(name.substr(0, end)))
      return name.substr(0, end);
  }
  if (cut != undone.end()) return cut->second;
  return std::nullopt;
}

}  // namespace

Status Contents::NoteRollback(const format::Root& head, const format::Root& earlier) {
  LACUNA_ASSIGN(auto undone, NotesSince(earlier.tree, head.tree, pages_));
  // A version of 0.2.0 has no notes, so those that it would have stand in.
  LACUNA_ASSIGN(const Contents indexed, Open(head, pages_));
  undone.merge(indexed.Notes());
  std::set<std::string> folders;
  for (const auto& [key, value] : undone) {
    if (key.starts_with(FoldKey("")) && value.starts_with(kFoldedRows))
      folders.insert(value.substr(1));
  }
  // Only --replace-all, or an earlier rollback, takes a note out. Any file may then have any rows.
  LACUNA_ASSIGN(const auto differing, NotesSince(head.tree, earlier.tree, pages_));
  const auto keys = std::views::keys(differing);
  LACUNA_ASSIGN(const auto left,
                format::FindNotes(head.tree, pages_, std::vector(keys.begin(), keys.end())));
  if (std::ranges::count(left, "") > 0) folders.insert("");
  for (const auto& [key, value] : undone) {
    const Digest id = ByteReader(std::string_view(key).substr(1)).Hash();
    if (key != CopiesKey(id) && key != UndoneKey(id)) continue;
    LACUNA_ASSIGN(std::string note, Note(UndoneKey(id)));
    if (value.find(note) != std::string::npos) note.clear();
    if (note.find(value) == std::string::npos) note += value;
    notes_[UndoneKey(id)] = std::move(note);
    // The rows that such a file had replaced come back, so it must not go in beside them.
    LACUNA_ASSIGN(const std::vector<Copy> copies, DecodeCopies(value));
    for (const Copy& copy : copies) {
      const std::optional<std::string> holder = ScopeReplacedBy(copy.name, undone, folders);
      if (!holder) continue;
      LACUNA_ASSIGN(const auto found, format::FindFiles(tree_, pages_, {&copy.name, 1}));
      if (!found.front()) SetFold(copy.name, Fold{*holder});
    }
  }
  return {};
}

}  // namespace lacuna::rules
