// The calls of Contents that record upserts.
#include <algorithm>

#include "base/bytes.h"
#include "format/tree/name_prefix.h"
#include "format/tree/notes.h"
#include "rules/record/contents.h"
#include "rules/record/note_keys.h"

namespace lacuna::rules {

Status Contents::DecodeUpsert(std::string_view note, Contents::Upserts& upserts) {
  ByteReader in(note);
  std::set<Published>& corrected = upserts[{std::string(in.String()), in.Hash()}];
  while (!in.rest().empty()) corrected.insert({std::string(in.String()), in.Hash()});
  return in.ok() ? Status() : format::BadTree("a note on an upsert is malformed");
}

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

}  // namespace lacuna::rules
