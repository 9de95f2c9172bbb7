#include "rules/record/contents.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/bytes.h"
#include "format/token.h"
#include "format/tree/name_prefix.h"
#include "format/tree/notes.h"
#include "rules/record/note_keys.h"

namespace lacuna::rules {
namespace {

// Present once every file of the tree has its note.
const char* const kIndexedKey = "indexed";
// Its value if the tree then had files, which an earlier release must have added.
const char* const kIndexedLate = "late";

}  // namespace

Result<Contents> Contents::Open(const format::Root& root, format::PageSource& pages,
                                std::set<std::string> leaving,
                                std::span<const PlaceComparer::Rename> renames) {
  Contents contents(root, pages, std::move(leaving), renames);
  LACUNA_ASSIGN(const bool indexed, HasContentNotes(root.tree, pages));
  if (!indexed) LACUNA_TRY(contents.IndexAll());
  return contents;
}

Status Contents::IndexAll() {
  LACUNA_ASSIGN(const auto all, ListPublished(tree_, pages_));
  for (const auto& [name, named] : all) Recall({name, named.id}, Place::Of(named.entry.partition));
  notes_[kIndexedKey] = all.empty() ? "1" : kIndexedLate;
  return {};
}

Result<std::string> Contents::Note(const std::string& key) {
  if (const auto fresh = notes_.find(key); fresh != notes_.end()) return fresh->second;
  LACUNA_ASSIGN(auto values, format::FindNotes(tree_, pages_, {&key, 1}));
  return std::move(values.front());
}

Result<std::vector<Contents::Copy>> Contents::DecodeCopies(std::string_view note) {
  std::vector<Copy> copies;
  ByteReader in(note);
  while (!in.rest().empty()) {
    Copy& copy = copies.emplace_back();
    copy.name = in.String();
    copy.intent = in.U8() == 0 ? Intent::kOnce : Intent::kDuplicate;
    copy.place.folders.resize(in.Count(2 * sizeof(uint64_t)));
    for (Place::Folder& folder : copy.place.folders) folder = {in.U64(), in.U64(), in.U8() != 0};
  }
  if (!in.ok()) return format::BadTree("a note on a file's copies is malformed");
  return copies;
}

Status Contents::Load(std::span<const Digest> ids) {
  std::vector<Digest> wanted;
  std::vector<std::string> keys;
  for (const Digest& id : ids) {
    if (!copies_.try_emplace(id).second) continue;
    wanted.push_back(id);
    keys.push_back(CopiesKey(id));
  }
  LACUNA_ASSIGN(std::vector<std::string> values, format::FindNotes(tree_, pages_, keys));
  std::vector<std::string> names;
  for (size_t i = 0; i < values.size(); ++i) {
    if (const auto fresh = notes_.find(keys[i]); fresh != notes_.end()) values[i] = fresh->second;
    LACUNA_ASSIGN(copies_[wanted[i]], DecodeCopies(values[i]));
    for (const Copy& copy : copies_[wanted[i]]) names.push_back(copy.name);
  }
  return search_.Find<format::Page::Name>(tree_.names, names).status();
}

Result<std::vector<Published>> Contents::SuccessorsIn(const std::string& list_key) {
  std::vector<Published> files;
  if (list_key.empty() || list_key == kNoSuccessors || list_key == kEmptied) return files;
  LACUNA_ASSIGN(const std::string list, Note(list_key));
  ByteReader in(list);
  while (!in.rest().empty()) files.push_back({std::string(in.String()), in.Hash()});
  if (!in.ok()) return format::BadTree("a note on a file's successors is malformed");
  return files;
}

// Rows pass from a file to the one that a compaction merged it into, and to those that replaced it.
Result<Contents::Trail> Contents::Follow(const Published& start, const Published* ignored) {
  std::set<Published> seen;
  Trail trail{{Fate::kRemoved, start.name}};
  Twin& twin = trail.twin;
  bool some_emptied = false;
  std::vector<std::pair<Published, std::string>> ahead = {{start, ""}};
  while (!ahead.empty()) {
    const auto [file, successor] = std::move(ahead.back());
    ahead.pop_back();
    if (!seen.insert(file).second) continue;
    LACUNA_ASSIGN(const auto records,
                  search_.Find<format::Page::Name>(tree_.names, {&file.name, 1}));
    const format::Page::Name* record = records.front();
    const bool listed =
        record != nullptr && record->id == file.id && (ignored == nullptr || file != *ignored);
    const bool stays = listed && !leaving_.contains(file.name);
    if (stays && record->absorber_name.empty()) {
      if (successor.empty()) return Trail{{Fate::kStays, start.name}};
      twin.successor = successor;
      if (leaving_.empty()) break;
      continue;
    }
    if ((listed && !stays) || inherited_.contains(file)) {
      trail.some_leave = true;
      (successor.empty() ? twin.leaver : twin.leaving_heir) = file.name;
    }
    if (!listed && !successor.empty()) twin.lost_heirs.push_back(file);
    if (stays) ahead.emplace_back(Published{record->absorber_name, record->absorber_id}, successor);
    LACUNA_ASSIGN(const std::string fate, Note(SuccessorsKey(file)));
    some_emptied = some_emptied || fate == kEmptied;
    LACUNA_ASSIGN(const std::vector<Published> outputs, SuccessorsIn(fate));
    for (const Published& output : outputs) ahead.emplace_back(output, output.name);
  }
  if (!twin.successor.empty()) {
    twin.fate = trail.some_leave ? Fate::kScattered : Fate::kRewritten;
  } else if (!twin.leaver.empty()) {
    twin.fate = Fate::kLeaves;
  } else if (some_emptied && !trail.some_leave) {
    twin.fate = Fate::kDeleted;
  }
  return trail;
}

Result<Twin> Contents::Find(const Published& file, const Place& place) {
  std::vector<Copy>& copies = copies_.at(file.id);
  std::ranges::stable_partition(copies, [&](const Copy& copy) { return copy.name == file.name; });
  Twin best;
  Copy* found = nullptr;
  for (Copy& copy : copies) {
    if (best.fate == Fate::kStays || !places_.Overlap(place, copy.place)) continue;
    LACUNA_ASSIGN(Trail trail, Follow({copy.name, file.id}, nullptr));
    if (trail.twin.fate >= best.fate) continue;
    best = std::move(trail.twin);
    found = &copy;
  }
  // A file from no partition stands for its equal in one partition, and not in all of them.
  if (found != nullptr && best.fate != Fate::kLeaves && !places_.IsWithin(place, found->place)) {
    found->place = place;
    changed_.insert(file.id);
  }
  return best;
}

std::vector<std::string> Contents::NamesOf(const Digest& id) const {
  std::vector<std::string> names(copies_.at(id).size());
  std::ranges::transform(copies_.at(id), names.begin(), &Copy::name);
  return names;
}

Result<Fate> Contents::OwnFate(const Published& file, const Place& place) {
  const std::vector<Copy>& copies = copies_.at(file.id);
  const auto own = std::ranges::find(copies, file.name, &Copy::name);
  if (own == copies.end() || !places_.Overlap(place, own->place)) return Fate::kNew;
  LACUNA_ASSIGN(const Trail trail, Follow(file, nullptr));
  return trail.twin.fate;
}

Result<Heirs> Contents::HeirsOf(const Published& file) {
  Heirs heirs;
  std::set<Published> seen = {file};
  for (std::vector<Published> ahead = {file}; !ahead.empty();) {
    const std::vector<Published> files = std::exchange(ahead, {});
    std::vector<std::string> names(files.size());
    std::ranges::transform(files, names.begin(), &Published::name);
    LACUNA_ASSIGN(const auto found, format::FindFiles(tree_, pages_, names));
    LACUNA_ASSIGN(const auto records, search_.Find<format::Page::Name>(tree_.names, names));
    for (size_t i = 0; i < files.size(); ++i) {
      const bool listed = records[i] != nullptr && records[i]->id == files[i].id;
      if (const auto& named = found[i]; listed && named) {
        const bool leaves = leaving_.contains(names[i]) || leaving_.contains(named->entry.name);
        (leaves ? heirs.gone : heirs.files).push_back(files[i]);
        heirs.all = heirs.all && !leaves;
        continue;
      }
      if (files[i] != file) heirs.gone.push_back(files[i]);
      LACUNA_ASSIGN(const std::string fate, Note(SuccessorsKey(files[i])));
      LACUNA_ASSIGN(std::vector<Published> next, SuccessorsIn(fate));
      if (listed) next.push_back({records[i]->absorber_name, records[i]->absorber_id});
      std::erase(next, files[i]);
      heirs.all = heirs.all && (!next.empty() || fate == kEmptied);
      std::ranges::copy_if(next, std::back_inserter(ahead),
                           [&](const Published& heir) { return seen.insert(heir).second; });
    }
  }
  return heirs;
}

Result<std::optional<Published>> Contents::FormerFile(const std::string& name) {
  LACUNA_ASSIGN(const auto records, search_.Find<format::Page::Name>(tree_.names, {&name, 1}));
  if (records.front() != nullptr) return Published{name, records.front()->id};
  LACUNA_ASSIGN(const std::string note, Note(FormerKey(name)));
  const std::optional<Digest> id = Digest::FromHex(note);
  return id ? std::optional(Published{name, *id}) : std::nullopt;
}

Result<std::vector<Published>> Contents::FilesBelow(const std::string& folder) {
  LACUNA_ASSIGN(std::vector<std::string> names, format::NamesWithPrefix(tree_, pages_, folder));
  LACUNA_ASSIGN(const auto former,
                format::NamesWithPrefix(tree_, pages_, format::NoteName(FormerKey(folder))));
  for (const std::string& key : former)
    names.push_back(key.substr(format::NoteName(FormerKey("")).size()));
  std::vector<Published> files;
  for (const std::string& name : names) {
    LACUNA_ASSIGN(std::optional<Published> file, FormerFile(name));
    if (file) files.push_back(*std::move(file));
  }
  return files;
}

Result<std::optional<Published>> Contents::LastFrom(const Path& source) {
  LACUNA_ASSIGN(const std::string note, Note(SourceKey(source)));
  if (note.empty()) return std::nullopt;
  ByteReader in(note);
  Published file{std::string(in.String()), in.Hash()};
  if (!in.done()) return format::BadTree("a note on a file's path is malformed");
  return std::optional(std::move(file));
}

void Contents::NoteComing(const Published& file, const Path& source, const Coming& coming) {
  ByteWriter out;
  out.String(file.name);
  out.Hash(file.id);
  notes_[SourceKey(source)] = out.Take();
  notes_[CameKey(file)] = NoteOnComing(file, coming).second;
}

Result<uint64_t> Contents::CameAt(const Published& file) {
  LACUNA_ASSIGN(const Coming coming, ComingOf(file));
  return coming.version;
}

Result<Coming> Contents::ComingOf(const Published& file) {
  LACUNA_ASSIGN(const std::string note, Note(CameKey(file)));
  if (note.empty()) return Coming();
  ByteReader in(note);
  const uint64_t version = in.Varint();
  if (in.rest().empty()) return Coming{version};
  return Coming{version, in.U64(), in.U8() != 0};
}

Result<std::vector<Digest>> Contents::IdsStartingWith(std::string_view bytes) {
  const std::string prefix = format::NoteName(CopiesKey({}).substr(0, 1));
  LACUNA_ASSIGN(const auto keys,
                format::NamesWithPrefix(tree_, pages_, prefix + std::string(bytes)));
  std::vector<Digest> ids;
  for (const std::string& key : keys) {
    if (const auto id = Digest::FromHex(HexEncode(key.substr(prefix.size())))) ids.push_back(*id);
  }
  return ids;
}

Place Contents::PlaceOf(const Published& file) const {
  const std::vector<Copy>& copies = copies_.at(file.id);
  const auto own = std::ranges::find(copies, file.name, &Copy::name);
  return own == copies.end() ? Place() : own->place;
}

Result<bool> Contents::LosesRows(const Published& file) {
  LACUNA_ASSIGN(const Trail trail, Follow(file, nullptr));
  return trail.some_leave;
}

Result<bool> Contents::IsLeaving(const Published& file, const Place& place) {
  for (const Copy& copy : copies_.at(file.id)) {
    if (!places_.Overlap(place, copy.place)) continue;
    LACUNA_ASSIGN(const Trail trail, Follow({copy.name, file.id}, nullptr));
    if (trail.some_leave) return true;
  }
  return false;
}

Result<std::optional<Twin>> Contents::FindOther(const Published& file,
                                                const std::map<Published, uint64_t>& rows_left) {
  const std::vector<Copy>& copies = copies_.at(file.id);
  const auto own = std::ranges::find(copies, file.name, &Copy::name);
  if (own == copies.end() || own->intent == Intent::kDuplicate) return std::nullopt;
  const auto rank = [&](const Copy& copy) {
    const auto cut = rows_left.find({copy.name, file.id});
    return std::tuple(cut == rows_left.end() ? UINT64_MAX : cut->second,
                      -std::ranges::count_if(copy.place.folders, &Place::Folder::gives_value),
                      std::string_view(copy.name));
  };
  for (const Copy& copy : copies) {
    if (copy.intent == Intent::kDuplicate || !places_.Overlap(own->place, copy.place)) continue;
    LACUNA_ASSIGN(const Trail trail, Follow({copy.name, file.id}, &file));
    const Twin& twin = trail.twin;
    // Of two equal files only one is too many: the one that still has deleted rows, or else
    // that with fewer values from its folders.
    if (!twin.successor.empty() || (twin.fate == Fate::kStays && rank(copy) < rank(*own)))
      return twin;
  }
  return std::nullopt;
}

Status Contents::Add(const Published& file, Place place, Intent intent) {
  LACUNA_ASSIGN(const auto records, search_.Find<format::Page::Name>(tree_.names, {&file.name, 1}));
  if (const format::Page::Name* old = records.front();
      old != nullptr && !old->absorber_name.empty() && !leaving_.contains(file.name)) {
    LACUNA_TRY(KeepLink(*old));
  }
  std::vector<Copy>& copies = copies_.at(file.id);
  std::erase_if(copies, [&](const Copy& copy) { return copy.name == file.name; });
  copies.push_back({file.name, std::move(place), intent});
  changed_.insert(file.id);
  return {};
}

Status Contents::Reclaim(const Published& file, const Place& place, bool carried) {
  for (const Copy& copy : copies_.at(file.id)) {
    const Published earlier{copy.name, file.id};
    LACUNA_ASSIGN(const std::string successors, Note(SuccessorsKey(earlier)));
    if (successors.empty() || !places_.Overlap(place, copy.place)) continue;
    if (earlier == file || !carried) {
      notes_[SuccessorsKey(earlier)] = kNoSuccessors;
      LACUNA_ASSIGN(const std::string changed, Note(CameCutKey(earlier)));
      if (!changed.empty()) notes_[CameCutKey(earlier)] = kUnchanged;
    } else {
      Replace({&earlier, 1}, {&file, 1});
    }
  }
  return {};
}

void Contents::MarkEmptied(const Published& file) { notes_[SuccessorsKey(file)] = kEmptied; }

void Contents::Recall(const Published& file, Place place) {
  std::vector<Copy>& copies = copies_[file.id];
  if (const auto known = std::ranges::find(copies, file.name, &Copy::name); known != copies.end()) {
    for (Place::Folder& folder : known->place.folders) {
      const auto spelt = std::ranges::find(place.folders, folder.value, &Place::Folder::value);
      if (spelt != place.folders.end()) folder.text = spelt->text;
    }
    return;
  }
  copies.push_back({file.name, std::move(place)});
  changed_.insert(file.id);
}

std::string Contents::NoteList(std::span<const Published> files) {
  ByteWriter list;
  for (const Published& file : files) {
    list.String(file.name);
    list.Hash(file.id);
  }
  std::string key = "l" + std::string(Sha256(list.view()).view());
  notes_[key] = list.Take();
  return key;
}

void Contents::Replace(std::span<const Published> inputs, std::span<const Published> outputs,
                       const std::set<Published>& returning) {
  if (inputs.empty() || outputs.empty()) return;
  std::vector<Published> fresh(outputs.begin(), outputs.end());
  std::erase_if(fresh, [&](const Published& output) { return returning.contains(output); });
  const std::string all = fresh.empty() ? NoteList(outputs) : NoteList(fresh);
  std::unordered_map<Digest, std::vector<Published>> by_id;
  for (const Published& output : outputs) by_id[output.id].push_back(output);
  for (const Published& input : inputs) {
    const auto unchanged = by_id.find(input.id);
    notes_[SuccessorsKey(input)] = unchanged == by_id.end() ? all : NoteList(unchanged->second);
    notes_[FormerKey(input.name)] = input.id.Hex();
  }
}

Result<std::vector<Published>> Contents::Inherit(const format::Root& old) {
  LACUNA_ASSIGN(const Contents before, Open(old, pages_));
  LACUNA_ASSIGN(const auto records, format::RecordsWithPrefix(old.tree, pages_, ""));
  std::vector<Published> files;
  notes_ = before.Notes();
  for (const format::Page::Name& record : records) {
    if (!format::IsNoteName(record.name)) continue;
    const std::string key = record.name.substr(format::NoteName("").size());
    if (!key.starts_with(kSyncNotePrefix)) notes_.try_emplace(key, record.absorber_name);
  }
  for (const format::Page::Name& record : records) {
    if (record.absorber_name.empty()) {
      files.push_back({record.name, record.id});
    } else if (!format::IsNoteName(record.name)) {
      LACUNA_TRY(KeepLink(record));
    }
  }
  inherited_.insert(files.begin(), files.end());
  return files;
}

// For a merged file's record that is about to go: it may be the only link to where the rows went.
Status Contents::KeepLink(const format::Page::Name& record) {
  const Published input{record.name, record.id};
  LACUNA_ASSIGN(const std::string fate, Note(SuccessorsKey(input)));
  if (fate == kEmptied) return {};
  LACUNA_ASSIGN(std::vector<Published> outputs, SuccessorsIn(fate));
  outputs.push_back({record.absorber_name, record.absorber_id});
  notes_[SuccessorsKey(input)] = NoteList(outputs);
  notes_[FormerKey(input.name)] = input.id.Hex();
  return {};
}

std::map<std::string, std::string> Contents::Notes() const {
  std::map<std::string, std::string> notes = notes_;
  for (const Digest& id : changed_) {
    ByteWriter out;
    for (const Copy& copy : copies_.at(id)) {
      out.String(copy.name);
      out.U8(static_cast<uint8_t>(copy.intent));
      out.Varint(copy.place.folders.size());
      for (const Place::Folder& folder : copy.place.folders) {
        out.U64(folder.column);
        out.U64(folder.value);
        out.U8(folder.gives_value ? 1 : 0);
      }
    }
    notes[CopiesKey(id)] = out.Take();
  }
  return notes;
}

Status Contents::PassOnTakenOut(std::map<std::string, std::string>& notes) {
  LACUNA_TRY(Descents());  // It loads every file.
  const format::Root none;
  Contents kept(none, pages_, {}, {});
  kept.notes_ = std::move(notes);
  for (const auto& [id, copies] : copies_) {
    std::optional<std::vector<Copy>> brought;
    for (const Copy& copy : copies) {
      const Published file{copy.name, id};
      LACUNA_ASSIGN(const Trail trail, Follow(file, nullptr));
      if (trail.twin.fate < Fate::kDeleted) continue;
      if (!brought) {
        LACUNA_TRY(kept.Load({&id, 1}));
        brought = kept.copies_.at(id);
      }
      const auto is_it = [&](const Copy& other) {
        return other.name == copy.name || places_.Overlap(copy.place, other.place);
      };
      if (std::ranges::any_of(*brought, is_it)) continue;
      kept.Recall(file, copy.place);
      if (trail.twin.fate == Fate::kDeleted) kept.MarkEmptied(file);
    }
  }
  notes = kept.Notes();
  LACUNA_ASSIGN(const auto records, format::RecordsWithPrefix(tree_, pages_, format::NoteName("")));
  for (const format::Page::Name& record : records) {
    std::string key = record.name.substr(format::NoteName("").size());
    Digest id = ByteReader(std::string_view(key).substr(1)).Hash();
    // These tell a job's old corrections from new ones with their bytes.
    const bool is_of_coming = IsSourceKey(key) || IsCameKey(key, id) || IsUndoneRepeatKey(key, id);
    if (IsSourceKey(key)) {
      ByteReader in(record.absorber_name);
      in.String();
      id = in.Hash();
    }
    if (key.starts_with(kUpsertPrefix) || key == UndoneKey(id) ||
        (is_of_coming && notes.contains(CopiesKey(id))))
      notes.try_emplace(std::move(key), record.absorber_name);
  }
  return {};
}

std::pair<std::string, std::string> NoteOnCut(const std::string& name) { return {"d" + name, "1"}; }

std::pair<std::string, std::string> NoteOnComing(const Published& file, const Coming& coming) {
  ByteWriter out;
  out.Varint(coming.version);
  if (coming.identity) {
    out.U64(*coming.identity);
    out.U8(coming.has_unchecked_keys ? 1 : 0);
  }
  return {CameKey(file), out.Take()};
}

Result<bool> HasContentNotes(const format::Tree& tree, format::PageSource& pages) {
  const std::string key = kIndexedKey;
  LACUNA_ASSIGN(const auto values, format::FindNotes(tree, pages, {&key, 1}));
  return !values.front().empty();
}

Result<bool> PredatesContentNotes(const format::Tree& tree, format::PageSource& pages) {
  const std::string key = kIndexedKey;
  LACUNA_ASSIGN(const auto values, format::FindNotes(tree, pages, {&key, 1}));
  return values.front().empty() ? tree.summary.files > 0 : values.front() == kIndexedLate;
}

Result<std::vector<std::pair<std::string, format::NamedFile>>> ListPublished(
    const format::Tree& tree, format::PageSource& pages) {
  LACUNA_ASSIGN(std::vector<std::string> names, format::NamesWithPrefix(tree, pages, ""));
  std::erase_if(names, format::IsNoteName);
  std::vector<std::pair<std::string, format::NamedFile>> all;
  constexpr size_t kNamesAtOnce = 16384;
  for (size_t first = 0; first < names.size(); first += kNamesAtOnce) {
    const auto some = std::span(names).subspan(first, std::min(kNamesAtOnce, names.size() - first));
    LACUNA_ASSIGN(auto found, format::FindFiles(tree, pages, some));
    for (size_t i = 0; i < some.size(); ++i) {
      std::optional<format::NamedFile>& named = found[i];
      if (!named) continue;
      named->entry.bounds = {};  // They are most of an entry, and of no use here.
      all.emplace_back(std::move(some[i]), *std::move(named));
    }
  }
  return all;
}

}  // namespace lacuna::rules
