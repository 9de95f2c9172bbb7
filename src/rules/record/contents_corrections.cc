// The calls of Contents that record upserts and rollbacks.
#include <algorithm>

#include "base/bytes.h"
#include "format/tree/changed_leaves.h"
#include "format/tree/name_prefix.h"
#include "format/tree/notes.h"
#include "rules/record/contents.h"
#include "rules/record/note_keys.h"

namespace lacuna::rules {
namespace {

Status DecodeUpsert(std::string_view note, Contents::Upserts& upserts) {
  ByteReader in(note);
  std::set<Published>& corrected = upserts[{std::string(in.String()), in.Hash()}];
  while (!in.rest().empty()) corrected.insert({std::string(in.String()), in.Hash()});
  return in.ok() ? Status() : format::BadTree("a note on an upsert is malformed");
}

}  // namespace

Result<Contents::Upserts> Contents::ListUpserts() {
  LACUNA_ASSIGN(const auto notes,
                format::RecordsWithPrefix(tree_, pages_, format::NoteName(kUpsertPrefix)));
  Upserts upserts;
  for (const format::Page::Name& note : notes)
    LACUNA_TRY(DecodeUpsert(note.absorber_name, upserts));
  return upserts;
}

std::set<Published> Contents::CorrectionsOf(const std::set<Published>& files,
                                            const Upserts& upserts) {
  std::map<Published, std::vector<Published>> next;
  for (const auto& [file, corrected] : upserts) {
    for (const Published& old : corrected) next[old].push_back(file);
  }
  std::set<Published> found;
  for (std::vector<Published> ahead(files.begin(), files.end()); !ahead.empty();) {
    const std::vector<Published>& corrections = next[ahead.back()];
    ahead.pop_back();
    std::ranges::copy_if(corrections, std::back_inserter(ahead),
                         [&](const Published& file) { return found.insert(file).second; });
  }
  return found;
}

void Contents::KeepName(const Published& file) { notes_[FormerKey(file.name)] = file.id.Hex(); }

Result<std::vector<Published>> Contents::HeirsOfEmptied(const Published& file) {
  std::vector<Published> files;
  LACUNA_ASSIGN(const std::string fate, Note(SuccessorsKey(file)));
  if (fate != kEmptied) return files;
  LACUNA_ASSIGN(const Upserts upserts, ListUpserts());
  for (const Published& correction : CorrectionsOf({file}, upserts)) {
    LACUNA_ASSIGN(const Heirs heirs, HeirsOf(correction));
    files.insert(files.end(), heirs.files.begin(), heirs.files.end());
  }
  return files;
}

Status Contents::NoteUpsert(const Published& file, std::set<Published> corrected) {
  Upserts known = {{file, std::move(corrected)}};
  LACUNA_ASSIGN(const std::string earlier, Note(UpsertKey(file)));
  if (!earlier.empty()) LACUNA_TRY(DecodeUpsert(earlier, known));
  known[file].erase(file);
  SetUpsert(file, known[file]);
  return {};
}

void Contents::SetUpsert(const Published& file, const std::set<Published>& corrected) {
  ByteWriter out;
  const auto write = [&](const Published& each) {
    out.String(each.name);
    out.Hash(each.id);
  };
  write(file);
  std::ranges::for_each(corrected, write);
  notes_[UpsertKey(file)] = out.Take();
}

Result<bool> Contents::WasUndone(const Digest& id, const Place& place) {
  LACUNA_ASSIGN(const std::string note, Note(UndoneKey(id)));
  LACUNA_ASSIGN(const std::vector<Copy> copies, DecodeCopies(note));
  return std::ranges::any_of(copies,
                             [&](const Copy& copy) { return places_.Overlap(place, copy.place); });
}

Result<std::map<std::string, std::string>> Contents::NotesOnRollback(const format::Tree& head,
                                                                     const format::Tree& earlier,
                                                                     format::PageSource& pages) {
  const size_t mark = format::NoteName("").size();
  LACUNA_ASSIGN(const auto leaves, format::ChangedLeaves(earlier.names, head.names, pages));
  std::map<std::string, std::string> notes;
  std::vector<std::string> keys;
  std::vector<std::pair<Digest, std::string_view>> copies;
  for (const format::PagePtr& leaf : leaves) {
    for (const format::Page::Name& record : leaf->names()) {
      if (!format::IsNoteName(record.name)) continue;
      std::string key = record.name.substr(mark);
      if (key.starts_with(ReplacedKey(""))) {
        LACUNA_ASSIGN(const auto known, format::FindNotes(earlier, pages, {&key, 1}));
        if (known.front() == record.absorber_name) continue;
        LACUNA_ASSIGN(const auto undone, DecodeReplacement(key.substr(1), record.absorber_name));
        for (const std::string& name : undone.successors)
          notes[UndoneReplacementKey(name)] = undone.old.name;
      }
      const std::optional<Digest> id = Digest::FromHex(HexEncode(key.substr(1, Digest::kSize)));
      if (!id || (key != CopiesKey(*id) && key != UndoneKey(*id))) continue;
      keys.push_back(std::move(key));
      copies.emplace_back(*id, record.absorber_name);
    }
  }
  LACUNA_ASSIGN(const std::vector<std::string> before, format::FindNotes(earlier, pages, keys));
  for (size_t i = 0; i < keys.size(); ++i) {
    const auto& [id, now] = copies[i];
    if (now == before[i]) continue;
    const auto [note, is_first] = notes.try_emplace(UndoneKey(id));
    if (is_first) {
      LACUNA_ASSIGN(const auto known, format::FindNotes(earlier, pages, {&note->first, 1}));
      note->second = known.front();
    }
    if (now.find(note->second) != std::string_view::npos) note->second.clear();
    if (note->second.find(now) == std::string::npos) note->second += now;
  }
  return notes;
}

}  // namespace lacuna::rules
