#include "publish/export/ancestry.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <set>
#include <utility>

#include "format/tree/rewrites.h"
#include "mend/reencode.h"
#include "publish/merge/merge_files.h"
#include "publish/rows/parts.h"
#include "publish/rows/sort_order.h"

namespace lacuna::publish {

namespace {

// Gives heirs to files that have ended with none. One file may get them from several changes.
class Linker {
 public:
  explicit Linker(rules::Contents& contents) : contents_(contents) {}

  Status Link(const std::vector<rules::Published>& inputs, std::vector<rules::Published> outputs) {
    if (outputs.empty()) return {};
    std::vector<rules::Published> ended;
    for (const rules::Published& input : inputs) {
      if (!links_.contains(input)) {
        LACUNA_ASSIGN(const bool has_ended, HasEnded(input));
        if (!has_ended) continue;
        contents_.Recall(ended.emplace_back(input), {});
      }
      links_[input].push_back(outputs_.size());
    }
    contents_.Replace(ended, outputs);
    outputs_.push_back(std::move(outputs));
    return {};
  }

  // Until then a file has only its first heirs.
  void Finish() {
    std::map<std::vector<size_t>, std::vector<rules::Published>> inputs;
    for (const auto& [input, links] : links_) {
      if (links.size() > 1) inputs[links].push_back(input);
    }
    for (const auto& [links, files] : inputs) {
      std::set<rules::Published> all;
      for (const size_t link : links) all.insert(outputs_[link].begin(), outputs_[link].end());
      contents_.Replace(files, std::vector(all.begin(), all.end()));
    }
  }

 private:
  Result<bool> HasEnded(const rules::Published& file) {
    LACUNA_ASSIGN(const rules::Heirs heirs, contents_.HeirsOf(file));
    if (!heirs.files.empty() || !heirs.gone.empty()) return false;
    LACUNA_TRY(contents_.Load({&file.id, 1}));
    // The table may have gone back to those bytes under another name.
    LACUNA_ASSIGN(const rules::Twin twin, contents_.Find(file, contents_.PlaceOf(file)));
    return twin.fate != rules::Fate::kStays;
  }

  rules::Contents& contents_;
  std::vector<std::vector<rules::Published>> outputs_;
  std::map<rules::Published, std::vector<size_t>> links_;  // by input: places in outputs_
};

// Rows also pass on by a sync of files that their source rewrote, by a replacement, and by an
// upsert that empties a file. A copy that has the old files must not take the new ones for other
// rows.
Status LinkCorrections(const format::Root& root, format::PageSource& pages,
                       rules::Contents& contents) {
  Linker linker(contents);
  const auto as_files = [](const std::map<std::string, Digest>& ids) {
    std::vector<rules::Published> files;
    files.reserve(ids.size());
    for (const auto& [name, id] : ids) files.push_back({name, id});
    return files;
  };
  LACUNA_ASSIGN(const auto rewrites, format::AllRewrites(root.tree, pages));
  for (const auto& [version, rewrite] : rewrites)
    LACUNA_TRY(linker.Link(as_files(rewrite.inputs), as_files(rewrite.outputs)));
  LACUNA_ASSIGN(const rules::Contents::Upserts upserts, contents.ListUpserts());
  std::map<rules::Published, std::vector<rules::Published>> corrections;
  for (const auto& [file, corrected] : upserts) {
    for (const rules::Published& old : corrected) corrections[old].push_back(file);
  }
  for (const auto& [old, files] : corrections) LACUNA_TRY(linker.Link({old}, files));
  LACUNA_ASSIGN(const auto replacements, contents.ReplacementsBelow(""));
  for (const rules::Replacement& replacement : replacements) {
    std::vector<rules::Published> next;
    for (const std::string& name : replacement.successors) {
      LACUNA_ASSIGN(const std::optional<rules::Published> last, contents.FormerFile(name));
      LACUNA_ASSIGN(const auto later, contents.ReplacementOf(name));
      if (last) next.push_back(*last);
      if (later && later->old != last) next.push_back(later->old);
    }
    LACUNA_TRY(linker.Link({replacement.old}, next));
  }
  linker.Finish();
  return {};
}

}  // namespace

Result<Ancestry> Ancestry::Load(const format::Root& root, format::PageSource& pages,
                                std::span<const format::FileEntry> exported) {
  LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(root, pages));
  LACUNA_TRY(LinkCorrections(root, pages, contents));
  Ancestry ancestry;
  LACUNA_ASSIGN(ancestry.descents_, contents.Descents());
  for (const auto& [file, descent] : ancestry.descents_) {
    if (descent.is_present) ancestry.published_ids_[file.name] = file.id;
    for (const rules::Published& heir : descent.heirs) ancestry.parents_[heir].push_back(file);
  }
  ancestry.FindFamilies();
  std::set<std::string_view> names;
  for (const format::FileEntry& file : exported) names.insert(file.name);
  std::vector<rules::Published> chosen;
  for (const auto& [name, id] : ancestry.published_ids_) {
    if (names.contains(name)) chosen.push_back({name, id});
  }
  while (!ancestry.families_.empty() && ancestry.LinkUnlisted(chosen)) {
  }
  if (exported.size() < root.tree.summary.files)
    LACUNA_TRY(ancestry.FindCorrectedElsewhere(contents, chosen));
  return ancestry;
}

// A copy that has such a file has the keys of its correction already.
Status Ancestry::FindCorrectedElsewhere(rules::Contents& contents,
                                        const std::vector<rules::Published>& exported) {
  const std::set<rules::Published> listed = WithAncestors(exported);
  LACUNA_ASSIGN(const rules::Contents::Upserts upserts, contents.ListUpserts());
  for (const auto& [correction, corrected] : upserts) {
    if (!listed.contains(correction)) continue;
    std::vector<rules::Published> absent;
    for (const rules::Published& old : corrected) {
      // A merged file's parts are there too.
      if (listed.contains(old) || IsMergedName(old.name)) continue;
      LACUNA_ASSIGN(const rules::Heirs heirs, contents.HeirsOf(old));
      if (!heirs.files.empty()) absent.push_back(old);
    }
    for (const rules::Published& old : WithAncestors(std::move(absent))) {
      if (!listed.contains(old)) corrected_elsewhere_[correction].insert(old);
    }
  }
  return {};
}

// Each is a family that has no count, so no copy believes that it has all the file's rows.
void Ancestry::AddCorrectedElsewhere(Provenance& ancestors) const {
  std::set<rules::Published> files;
  for (const Ancestor& ancestor : ancestors) {
    const auto known = corrected_elsewhere_.find({ancestor.name, ancestor.id});
    if (known != corrected_elsewhere_.end())
      files.insert(known->second.begin(), known->second.end());
  }
  for (const rules::Published& file : files) {
    const auto known = descents_.find(file);
    if (known == descents_.end()) continue;
    rules::Place place = known->second.place.value_or(rules::Place());
    std::erase_if(place.folders, std::not_fn(&rules::Place::Folder::gives_value));
    ancestors.push_back({file.name,
                         file.id,
                         Ancestor::Role::kEarlier,
                         std::move(place),
                         FamilyOfCorrected(file.id),
                         {},
                         true});
  }
}

void Ancestry::FindFamilies() {
  for (const auto& [file, descent] : descents_) {
    if (descent.family.empty()) continue;
    Family& family = families_[descent.family];
    family.inputs.push_back(file);
    family.in_part = family.in_part || descent.in_part;
  }
  for (auto& [key, family] : families_) {
    std::set<rules::Published> seen;
    for (std::vector<rules::Published> ahead = family.inputs; !ahead.empty();) {
      const auto [file, is_new] = seen.insert(std::move(ahead.back()));
      ahead.pop_back();
      const auto known = descents_.find(*file);
      if (is_new && known != descents_.end())
        std::ranges::copy(known->second.heirs, std::back_inserter(ahead));
    }
    std::string all;
    for (const rules::Published& file : seen) {
      const auto own = published_ids_.find(file.name);
      if (own == published_ids_.end() || own->second != file.id) continue;
      family.places.emplace(file.name, family.places.size());
      families_of_[file.name].push_back(key);
      all.append(file.id.view()).append(file.name);
    }
    family.set = FastHash(all);
  }
}

void Ancestry::AddShares(const std::string& name, Provenance& ancestors) const {
  std::map<std::string, size_t> listed;
  for (const Ancestor& ancestor : ancestors) {
    const auto known = descents_.find({ancestor.name, ancestor.id});
    if (known != descents_.end()) ++listed[known->second.family];
  }
  for (Ancestor& ancestor : ancestors) {
    if (ancestor.family.empty()) continue;
    const Family& family = families_.at(ancestor.family);
    const auto own = family.places.find(name);
    if (own != family.places.end() && !family.in_part)
      ancestor.share = {family.set, own->second, static_cast<uint32_t>(family.places.size())};
    ancestor.share.lists_all = !family.in_part && listed[ancestor.family] == family.inputs.size();
  }
}

std::set<rules::Published> Ancestry::WithAncestors(std::vector<rules::Published> files) const {
  std::set<rules::Published> all;
  while (!files.empty()) {
    const auto [file, is_new] = all.insert(std::move(files.back()));
    files.pop_back();
    const auto parents = parents_.find(*file);
    if (!is_new || parents == parents_.end()) continue;
    files.insert(files.end(), parents->second.begin(), parents->second.end());
  }
  return all;
}

// The inputs of a large rewrite are shared out among its outputs, though any may have rows of each.
// So those of the outputs that have left, or are not exported, go to those that are. Returns
// whether any did.
bool Ancestry::LinkUnlisted(const std::vector<rules::Published>& exported) {
  const std::set<rules::Published> listed = WithAncestors(exported);
  std::map<std::string, std::vector<rules::Published>> listed_heirs;  // by family
  for (const auto& [file, descent] : descents_) {
    if (descent.family.empty()) continue;
    for (const rules::Published& heir : descent.heirs) {
      if (listed.contains(heir)) listed_heirs[descent.family].push_back(heir);
    }
  }
  size_t linked = 0;
  for (const auto& [file, descent] : descents_) {
    const auto heirs = listed_heirs.find(descent.family);
    if (heirs == listed_heirs.end() || listed.contains(file)) continue;
    parents_[heirs->second[linked++ % heirs->second.size()]].push_back(file);
  }
  return linked > 0;
}

Provenance Ancestry::Of(const format::FileEntry& file, const format::Footer& footer,
                        bool has_other_rows) const {
  const rules::Place own_place = rules::Place::Of(file.partition);
  Provenance found;
  std::set<rules::Published> seen;
  const auto add = [&](const rules::Published& one, Ancestor::Role role, std::string family,
                       bool is_cut) {
    if (!seen.insert(one).second) return;
    rules::Place place = own_place;
    if (const auto known = descents_.find(one); known != descents_.end()) {
      const rules::Descent& descent = known->second;
      if (role != Ancestor::Role::kWhole && descent.place) place = *descent.place;
      if (!descent.family.empty()) family = descent.family;
      is_cut = is_cut || descent.came_cut;
    }
    std::erase_if(place.folders,
                  [](const rules::Place::Folder& folder) { return !folder.gives_value; });
    found.push_back({one.name, one.id, role, std::move(place), std::move(family), {}, is_cut});
  };
  const rules::Published stored{file.name, mend::SourceOf(footer)};
  const auto named = published_ids_.find(file.name);
  const rules::Published published{file.name,
                                   named == published_ids_.end() ? stored.id : named->second};
  const Provenance parts = MergedInto(footer);
  for (const Part& part : PartsOf(footer)) {
    if (HasNoRows(footer, part)) seen.insert({part.name, part.id});
  }
  // An earlier merged file that a correction cut into pieces is in none of them. Its parts tell.
  for (const Ancestor& part : parts) {
    if (part.role == Ancestor::Role::kEarlier && !descents_.contains({part.name, part.id}))
      seen.insert({part.name, part.id});
  }
  const auto is_cut = [&](const rules::Published& one) {
    const auto known = descents_.find(one);
    return known != descents_.end() && known->second.is_cut;
  };
  // Its sources then don't tell which rows it has. Earlier releases left no note of a deletion.
  const bool lost_rows = has_other_rows || !file.marks.empty() || is_cut(published) ||
                         (stored != published && FindKeyValue(footer, kOrderKey).empty()) ||
                         std::ranges::any_of(parts, [&](const Ancestor& part) {
                           return is_cut({part.name, part.id});
                         });
  if (!has_other_rows) add(stored, Ancestor::Role::kWhole, "", false);
  add(published, lost_rows ? Ancestor::Role::kEarlier : Ancestor::Role::kWhole, "", lost_rows);
  for (const Ancestor& part : parts)
    add({part.name, part.id}, lost_rows ? Ancestor::Role::kEarlier : part.role, "", lost_rows);
  for (size_t next = 0; next < found.size(); ++next) {
    const auto parents = parents_.find({found[next].name, found[next].id});
    if (parents == parents_.end()) continue;
    for (const rules::Published& parent : parents->second)
      add(parent, Ancestor::Role::kEarlier, found[next].family,
          found[next].is_cut || !IsMergedName(parent.name));
  }
  // A table must be able to count a file whose only part of a family has no rows.
  if (const auto own = families_of_.find(file.name); own != families_of_.end()) {
    for (const std::string& family : own->second) {
      if (std::ranges::count(found, family, &Ancestor::family) > 0) continue;
      seen.erase(families_.at(family).inputs.front());
      add(families_.at(family).inputs.front(), Ancestor::Role::kEarlier, family, lost_rows);
    }
  }
  AddShares(file.name, found);
  AddCorrectedElsewhere(found);
  return found;
}

Provenance Ancestry::OfWoven(std::span<const format::FileEntry> files,
                             std::span<const format::FooterPtr> footers) const {
  Provenance found;
  std::set<rules::Published> seen;
  for (size_t i = 0; i < files.size(); ++i) {
    for (Ancestor& ancestor : Of(files[i], *footers[i], /*has_other_rows=*/true)) {
      if (i > 0) ancestor.share = {};
      if (seen.insert({ancestor.name, ancestor.id}).second) found.push_back(std::move(ancestor));
    }
  }
  return found;
}

}  // namespace lacuna::publish
