#include "publish/record/stand_ins.h"

#include <algorithm>
#include <map>
#include <vector>

#include "base/bytes.h"
#include "format/tree/notes.h"
#include "rules/record/note_keys.h"

namespace lacuna::publish {
namespace {

using rules::Published;

std::string KeyOf(const Published& old) { return "w" + rules::SuccessorsKey(old).substr(1); }

Result<std::optional<Published>> LastOfName(const std::string& name, rules::Contents& contents) {
  LACUNA_ASSIGN(const std::optional<Published> file, contents.FormerFile(name));
  LACUNA_ASSIGN(const auto replacement, contents.ReplacementOf(name));
  return file || !replacement ? file : replacement->old;
}

// Whether the file came as a correction of one with another name.
Result<bool> TookAPlace(const Published& file, const format::Tree& tree, format::PageSource& pages,
                        rules::Contents& contents, const rules::Contents::Upserts& upserts) {
  if (const auto own = upserts.find(file); own != upserts.end() && !own->second.empty())
    return true;
  LACUNA_ASSIGN(const auto replacements, contents.ReplacementsBelow(""));
  for (const rules::Replacement& each : replacements) {
    if (!each.successors.contains(file.name)) continue;
    LACUNA_ASSIGN(const StandIns stand_ins, StandIns::Of(each.old, tree, pages));
    LACUNA_ASSIGN(const Followed followed,
                  FollowStandIns(stand_ins.files, tree, pages, contents, upserts));
    if (followed.all.contains(file)) return true;
  }
  return false;
}

}  // namespace

Result<StandIns> StandIns::Of(const Published& old, const format::Tree& tree,
                              format::PageSource& pages) {
  const std::string key = KeyOf(old);
  LACUNA_ASSIGN(const auto notes, format::FindNotes(tree, pages, {&key, 1}));
  if (notes.front().empty()) return StandIns();
  LACUNA_ASSIGN(const auto found, format::FindFiles(tree, pages, {&old.name, 1}));
  const bool is_back = found.front().value_or(format::NamedFile()).id == old.id;
  if (is_back) return StandIns();
  ByteReader in(notes.front());
  StandIns stand_ins{.are_released = in.U8() != 0};
  while (!in.rest().empty()) stand_ins.files.insert({std::string(in.String()), in.Hash()});
  if (!in.ok()) return format::BadTree("a note on the files in another's place is malformed");
  return stand_ins;
}

std::pair<std::string, std::string> StandIns::AsNote(const Published& old) const {
  ByteWriter out;
  out.U8(are_released ? 1 : 0);
  for (const Published& file : files) {
    out.String(file.name);
    out.Hash(file.id);
  }
  return {KeyOf(old), out.Take()};
}

Result<Followed> FollowStandIns(std::set<Published> files, const format::Tree& tree,
                                format::PageSource& pages, rules::Contents& contents,
                                const rules::Contents::Upserts& upserts) {
  std::set<Published> staying;
  std::set<Published> removed;
  if (files.empty()) return Followed();
  std::map<Published, std::vector<Published>> corrections;
  for (const auto& [file, corrected] : upserts) {
    for (const Published& old : corrected) corrections[old].push_back(file);
  }
  std::vector<Published> ahead(files.begin(), files.end());
  const auto reach = [&](const auto& next) {
    std::ranges::copy_if(next, std::back_inserter(ahead),
                         [&](const Published& file) { return files.insert(file).second; });
  };
  while (!ahead.empty()) {
    const Published file = std::move(ahead.back());
    ahead.pop_back();
    LACUNA_ASSIGN(const rules::Heirs heirs, contents.HeirsOf(file));
    LACUNA_ASSIGN(const StandIns stand_ins, StandIns::Of(file, tree, pages));
    staying.insert(heirs.files.begin(), heirs.files.end());
    if (heirs.files.empty() && heirs.gone.empty() && stand_ins.files.empty() &&
        corrections[file].empty())
      removed.insert(file);
    reach(heirs.files);
    reach(heirs.gone);
    reach(stand_ins.files);
    reach(corrections[file]);
  }
  return Followed{std::move(files), std::move(staying), std::move(removed)};
}

Result<Followed> FollowRepublished(std::set<Published> files, const format::Tree& tree,
                                   format::PageSource& pages, rules::Contents& contents,
                                   const rules::Contents::Upserts& upserts) {
  for (;;) {
    LACUNA_ASSIGN(Followed followed, FollowStandIns(files, tree, pages, contents, upserts));
    const size_t known = files.size();
    for (const Published& gone : followed.removed) {
      LACUNA_ASSIGN(const std::optional<Published> next, LastOfName(gone.name, contents));
      if (!next || followed.all.contains(*next)) continue;
      // A job's path for corrections is free again once their rows have been deleted.
      LACUNA_ASSIGN(const rules::Heirs heirs, contents.HeirsOf(gone));
      if (heirs.all && upserts.contains(*next)) continue;
      LACUNA_ASSIGN(const bool is_anothers, TookAPlace(*next, tree, pages, contents, upserts));
      if (!is_anothers) files.insert(*next);
    }
    if (files.size() == known) return followed;
  }
}

}  // namespace lacuna::publish
