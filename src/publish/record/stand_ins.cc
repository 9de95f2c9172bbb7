#include "publish/record/stand_ins.h"

#include <map>
#include <vector>

#include "base/bytes.h"
#include "format/tree/notes.h"
#include "rules/record/note_keys.h"

namespace lacuna::publish {
namespace {

using rules::Published;

std::string KeyOf(const Published& old) { return "w" + rules::SuccessorsKey(old).substr(1); }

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
    reach(heirs.files);
    reach(heirs.gone);
    reach(stand_ins.files);
    reach(corrections[file]);
  }
  return Followed{std::move(files), std::move(staying)};
}

}  // namespace lacuna::publish
