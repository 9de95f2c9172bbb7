// The calls of Contents that record which files took the places of others.
#include <utility>

#include "base/bytes.h"
#include "format/tree/name_prefix.h"
#include "format/tree/notes.h"
#include "rules/record/contents.h"
#include "rules/record/note_keys.h"

namespace lacuna::rules {

std::pair<std::string, std::string> Replacement::AsNote() const {
  ByteWriter out;
  out.Hash(old.id);
  out.U8(is_correction ? 1 : 0);
  for (const std::string& name : successors) out.String(name);
  return {ReplacedKey(old.name), out.Take()};
}

Result<Replacement> Contents::DecodeReplacement(std::string name, std::string_view note) {
  ByteReader in(note);
  Replacement replacement{{std::move(name), in.Hash()}, in.U8() != 0};
  while (!in.rest().empty()) replacement.successors.emplace(in.String());
  if (!in.ok()) return format::BadTree("a note on a replacement is malformed");
  return replacement;
}

Result<std::optional<Replacement>> Contents::ReplacementOf(const std::string& name) {
  LACUNA_ASSIGN(const std::string note, Note(ReplacedKey(name)));
  if (note.empty()) return std::nullopt;
  LACUNA_ASSIGN(Replacement replacement, DecodeReplacement(name, note));
  return std::optional(std::move(replacement));
}

Result<std::vector<Replacement>> Contents::ReplacementsBelow(const std::string& folder) {
  const std::string prefix = format::NoteName(ReplacedKey(""));
  LACUNA_ASSIGN(const auto notes, format::RecordsWithPrefix(tree_, pages_, prefix + folder));
  std::vector<Replacement> all;
  for (const format::Page::Name& note : notes) {
    LACUNA_ASSIGN(all.emplace_back(),
                  DecodeReplacement(note.name.substr(prefix.size()), note.absorber_name));
  }
  return all;
}

Result<std::vector<Published>> Contents::HeirsOf(const Replacement& replacement) {
  std::set<Published> files;
  std::set<std::string> seen = {replacement.old.name};
  for (std::set<std::string> ahead = replacement.successors; !ahead.empty();) {
    const std::string name = std::move(ahead.extract(ahead.begin()).value());
    if (!seen.insert(name).second) continue;
    LACUNA_ASSIGN(const std::optional<Published> last, FormerFile(name));
    LACUNA_ASSIGN(Heirs heirs, last ? HeirsOf(*last) : Heirs());
    if (last && heirs.files.empty()) {
      LACUNA_ASSIGN(heirs.files, HeirsOfEmptied(*last));
    }
    files.insert(heirs.files.begin(), heirs.files.end());
    LACUNA_ASSIGN(std::optional<Replacement> next, ReplacementOf(name));
    if (next && (next->old == last || (heirs.files.empty() && heirs.gone.empty())))
      ahead.merge(next->successors);
  }
  return std::vector(files.begin(), files.end());
}

Result<std::vector<Published>> Contents::HeirsOfCorrected(const std::string& name) {
  LACUNA_ASSIGN(const std::optional<Replacement> replacement, ReplacementOf(name));
  if (!replacement || !replacement->is_correction) return std::vector<Published>();
  return HeirsOf(*replacement);
}

Status Contents::ReleaseName(const std::string& name) {
  LACUNA_ASSIGN(std::optional<Replacement> replacement, ReplacementOf(name));
  if (replacement && std::exchange(replacement->is_correction, false))
    notes_[ReplacedKey(name)] = replacement->AsNote().second;
  return {};
}

}  // namespace lacuna::rules
