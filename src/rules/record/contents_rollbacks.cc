// The calls of Contents that record what rollbacks have taken out.
#include <algorithm>
#include <iterator>

#include "base/bytes.h"
#include "format/tree/changed_leaves.h"
#include "format/tree/notes.h"
#include "rules/record/contents.h"
#include "rules/record/note_keys.h"

namespace lacuna::rules {
namespace {

using Names = std::set<std::string>;

// If a rewrite had more inputs and more outputs than this, each output is linked to only so many.
constexpr size_t kLinksEachMax = 16;
// As the sign of an UndoneRepeatKey, it says that there is one for an identity.
constexpr uint64_t kSomeIdentity = 0;

Names DecodeNames(std::string_view note) {
  Names names;
  for (ByteReader in(note); in.ok() && !in.rest().empty();) names.emplace(in.String());
  return names;
}

}  // namespace

// Compares the name index of the head with that which is to come back.
class Contents::Undoing {
 public:
  Undoing(const format::Root& head, const format::Root& earlier, format::PageSource& pages)
      : head_(head, pages, {}, {}), earlier_(earlier, pages, {}, {}) {}

  Result<std::map<std::string, std::string>> Run() && {
    LACUNA_ASSIGN(const auto leaves,
                  format::ChangedLeaves(earlier_.tree_.names, head_.tree_.names, head_.pages_));
    std::vector<std::string> keys;
    std::vector<std::string_view> values;
    for (const format::PagePtr& leaf : leaves) {
      for (const format::Page::Name& record : leaf->names()) {
        if (format::IsNoteName(record.name)) {
          keys.push_back(record.name.substr(format::NoteName("").size()));
          values.emplace_back(record.absorber_name);
        } else if (!record.absorber_name.empty()) {
          parts_[record.absorber_name].insert(record.name);
        }
      }
    }
    LACUNA_ASSIGN(const auto before, format::FindNotes(earlier_.tree_, head_.pages_, keys));
    for (size_t i = 0; i < keys.size(); ++i) {
      if (values[i] == before[i]) continue;
      LACUNA_TRY(AddBytes(keys[i], values[i]));
      LACUNA_TRY(AddLinks(keys[i], values[i]));
    }
    LACUNA_TRY(NoteRepeats());
    NoteLinks();
    return std::move(notes_);
  }

 private:
  Status AddBytes(const std::string& key, std::string_view value) {
    if (IsSourceKey(key)) {
      ByteReader in(value);
      sources_[key] = {std::string(in.String()), in.Hash()};
    }
    const Digest id = ByteReader(std::string_view(key).substr(1)).Hash();
    if (IsUndoneRepeatKey(key, id)) notes_[key] = value;
    if (key != CopiesKey(id) && key != UndoneKey(id)) return {};
    const auto [note, is_first] = notes_.try_emplace(UndoneKey(id));
    if (is_first) {
      LACUNA_ASSIGN(note->second, earlier_.Note(note->first));
    }
    if (value.find(note->second) != std::string_view::npos) note->second.clear();
    if (note->second.find(value) == std::string::npos) note->second += value;
    return {};
  }

  // Each way in which a file takes the place of others' rows.
  Status AddLinks(const std::string& key, std::string_view value) {
    const std::string name = key.substr(1);
    if (key == UndoneReplacementKey(name)) {
      originals_[name].merge(DecodeNames(value));
    } else if (key == ReplacedKey(name)) {
      LACUNA_ASSIGN(const Replacement undone, DecodeReplacement(name, value));
      for (const std::string& successor : undone.successors) originals_[successor].insert(name);
    } else if (key.starts_with(kUpsertPrefix)) {
      Upserts upserts;
      LACUNA_TRY(DecodeUpsert(value, upserts));
      const auto& [file, corrected] = *upserts.begin();
      for (const Published& old : corrected) originals_[file.name].insert(old.name);
    } else if (key == FormerKey(name)) {
      const Published input{name, Digest::FromHex(value).value_or(Digest())};
      LACUNA_ASSIGN(const std::string list, head_.Note(SuccessorsKey(input)));
      auto& [inputs, outputs] = rewrites_[list];
      if (inputs++ == 0) {
        LACUNA_ASSIGN(outputs, head_.SuccessorsIn(list));
      }
      if (std::min(inputs, outputs.size()) > kLinksEachMax) return {};
      for (const Published& output : outputs) originals_[output.name].insert(name);
    }
    return {};
  }

  // Bytes tell nothing once the table has them from another file, so these go by the file on disk.
  Status NoteRepeats() {
    for (const auto& [key, file] : sources_) {
      LACUNA_ASSIGN(const Coming undone, head_.ComingOf(file));
      LACUNA_ASSIGN(const uint64_t kept, earlier_.CameAt(file));
      if (undone.version <= kept) continue;
      const std::string note = NoteOnComing(file, {undone.version}).second;
      notes_[UndoneRepeatKey(file.id, FastHash(key))] = note;
      if (!undone.identity) continue;
      notes_[UndoneRepeatKey(file.id, *undone.identity)] = note;
      notes_[UndoneRepeatKey(file.id, kSomeIdentity)] = note;
    }
    return {};
  }

  void NoteLinks() {
    // Only the merged files that were replaced are of interest.
    std::vector<std::string> ahead;
    for (const auto& [name, originals] : originals_)
      std::ranges::copy(originals, std::back_inserter(ahead));
    while (!ahead.empty()) {
      auto merged = parts_.extract(ahead.back());
      ahead.pop_back();
      if (merged.empty()) continue;
      std::ranges::copy(merged.mapped(), std::back_inserter(ahead));
      originals_[merged.key()].merge(merged.mapped());
    }
    for (auto& [name, originals] : originals_) {
      originals.erase(name);
      ByteWriter out;
      for (const std::string& original : originals) out.String(original);
      if (!originals.empty()) notes_[UndoneReplacementKey(name)] = out.Take();
    }
  }

  Contents head_;
  Contents earlier_;
  std::map<std::string, Published> sources_;  // by the keys of their paths
  std::map<std::string, Names> originals_;    // by the name that took their place
  std::map<std::string, Names> parts_;        // by the name of a merged file
  // By the key of a list: the count of inputs so far, and the outputs.
  std::map<std::string, std::pair<size_t, std::vector<Published>>> rewrites_;
  std::map<std::string, std::string> notes_;
};

Result<std::map<std::string, std::string>> Contents::NotesOnRollback(const format::Root& head,
                                                                     const format::Root& earlier,
                                                                     format::PageSource& pages) {
  return Undoing(head, earlier, pages).Run();
}

Result<bool> Contents::WasUndone(const Digest& id, const Place& place) {
  LACUNA_ASSIGN(const std::string note, Note(UndoneKey(id)));
  LACUNA_ASSIGN(const std::vector<Copy> copies, DecodeCopies(note));
  return std::ranges::any_of(copies,
                             [&](const Copy& copy) { return places_.Overlap(place, copy.place); });
}

Result<bool> Contents::WasRepeatUndone(const Digest& id, const Path& source, uint64_t identity) {
  LACUNA_ASSIGN(const std::optional<Published> last, LastFrom(source));
  LACUNA_ASSIGN(uint64_t came_at, last ? CameAt(*last) : uint64_t{0});
  for (const std::string& name : NamesOf(id)) {
    LACUNA_ASSIGN(const Coming coming, ComingOf({name, id}));
    if (coming.identity == identity) came_at = std::max(came_at, coming.version);
  }
  for (const uint64_t sign : {FastHash(SourceKey(source)), identity}) {
    LACUNA_ASSIGN(const std::string note, Note(UndoneRepeatKey(id, sign)));
    if (!note.empty() && ByteReader(note).Varint() > came_at) return true;
  }
  return false;
}

Result<bool> Contents::OnlyOthersWereUndone(const Digest& id, const Path& source,
                                            uint64_t identity) {
  for (const uint64_t sign : {kSomeIdentity, FastHash(SourceKey(source)), identity}) {
    LACUNA_ASSIGN(const std::string note, Note(UndoneRepeatKey(id, sign)));
    if (note.empty() == (sign == kSomeIdentity)) return false;
  }
  return true;
}

Result<std::string> Contents::RestoredOriginalOf(const std::string& name) {
  Names seen = {name};
  for (std::vector<std::string> ahead = {name}; !ahead.empty();) {
    LACUNA_ASSIGN(const std::string note, Note(UndoneReplacementKey(ahead.back())));
    ahead.pop_back();
    for (const std::string& original : DecodeNames(note)) {
      if (!seen.insert(original).second) continue;
      LACUNA_ASSIGN(const std::optional<Published> file, FormerFile(original));
      LACUNA_ASSIGN(const Heirs heirs, file ? HeirsOf(*file) : Heirs());
      LACUNA_ASSIGN(const std::vector<Published> corrections, HeirsOfCorrected(original));
      if (!heirs.files.empty() || !corrections.empty()) return original;
      if (heirs.gone.empty()) ahead.push_back(original);
    }
  }
  return std::string();
}

}  // namespace lacuna::rules
