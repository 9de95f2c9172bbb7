#include "publish/record/exported_files.h"

#include <algorithm>
#include <map>
#include <vector>

#include "format/columns/partition.h"
#include "publish/export/export_paths.h"
#include "publish/merge/merge_files.h"

namespace lacuna::publish {
namespace {

using Role = Ancestor::Role;
using rules::Fate;

// Whether the table keeps the rows of another file under the ancestor's name, which one of the two
// may correct.
Result<bool> HasOtherFileNamed(rules::Contents& contents, const Ancestor& ancestor,
                               const StagedFile& file) {
  for (const std::string& name : std::set{ancestor.name, WithoutValueFolders(ancestor.name)}) {
    LACUNA_ASSIGN(const std::optional<rules::Published> other, contents.FormerFile(name));
    if (!other || std::ranges::count(file.parts, other->id, &Ancestor::id) > 0) continue;
    LACUNA_ASSIGN(const rules::Heirs heirs, contents.HeirsOf(*other));
    if (!heirs.files.empty()) return true;
  }
  return false;
}

// kNew if the table has no row that the exported file has from this ancestor.
Result<rules::Twin> FindAncestor(rules::Contents& contents, const Ancestor& ancestor,
                                 const StagedFile& file) {
  LACUNA_TRY(contents.Load({&ancestor.id, 1}));
  LACUNA_ASSIGN(rules::Twin twin, contents.Find({ancestor.name, ancestor.id}, ancestor.place));
  // 0.4.0 and before recorded an ancestor with the folder values of the file that brought it.
  if (twin.fate == Fate::kNew && ancestor.role == Role::kEarlier) {
    const rules::Published own{ancestor.name, ancestor.id};
    LACUNA_ASSIGN(const Fate fate, contents.OwnFate(own, rules::Place::Of(file.entry.partition)));
    LACUNA_ASSIGN(twin, fate == Fate::kNew ? twin : contents.Find(own, contents.PlaceOf(own)));
  }
  if (twin.fate == Fate::kNew || twin.fate == Fate::kRemoved) {
    LACUNA_ASSIGN(const bool has_other, HasOtherFileNamed(contents, ancestor, file));
    return has_other ? rules::Twin{Fate::kUnsure, ancestor.name} : twin;
  }
  if (twin.fate < Fate::kLeaves && LieInOtherPartitions(twin.name, ancestor.name))
    return rules::Twin{Fate::kUnsure, twin.name};
  if (twin.successor.empty()) return twin;
  const rules::Published known{twin.name, ancestor.id};
  // The files of one rewrite each have other rows of its inputs.
  LACUNA_ASSIGN(const std::string family, contents.FamilyOf(known));
  if (!family.empty() && family == ancestor.family) return rules::Twin();
  LACUNA_ASSIGN(const bool came_cut, contents.CameCut(known));
  LACUNA_ASSIGN(const bool in_part, contents.HasOnlyPartOf(known));
  LACUNA_ASSIGN(const rules::Heirs heirs, contents.HeirsOf(known));
  if (came_cut || in_part || !heirs.all) twin.fate = Fate::kUnsure;
  return twin;
}

// A deletion or a compaction makes a file that was never published, and so has no note.
Result<rules::Twin> FindAsStored(Table& table, const format::Tree& tree,
                                 const std::set<std::string>& leaving, const Ancestor& whole,
                                 const StagedFile& file) {
  LACUNA_ASSIGN(const auto found, format::FindFiles(tree, table, {&whole.name, 1}));
  const std::optional<format::NamedFile>& named = found.front();
  if (!named) return rules::Twin();
  const std::set<Digest> ids = {named->id, named->entry.id};
  if (!ids.contains(whole.id) && !ids.contains(file.entry.id)) return rules::Twin();
  for (const std::string& name : {whole.name, named->entry.name}) {
    if (leaving.contains(name)) return rules::Twin{Fate::kLeaves, whole.name, "", name};
  }
  return rules::Twin{Fate::kStays, whole.name};
}

// An ancestor goes where the exported file has been put, which was at `then` and is at `now`. But
// it keeps the values in which the two differed, and those that the export moved into the file.
rules::Place PlaceOfAncestor(const rules::Place& own, const rules::Place& then, rules::Place now) {
  for (const rules::Place::Folder& folder : own.folders) {
    const auto gives_it = [&](const rules::Place::Folder& other) {
      return other.gives_value && other.column == folder.column;
    };
    const auto former = std::ranges::find_if(then.folders, gives_it);
    if (former != then.folders.end() && former->value != folder.value)
      std::erase_if(now.folders, gives_it);
    if (std::ranges::none_of(now.folders, gives_it)) now.folders.push_back(folder);
  }
  return now;
}

}  // namespace

bool LieInOtherPartitions(const std::string& one, const std::string& other) {
  const auto ours = format::PartitionOf(one);
  const auto theirs = format::PartitionOf(other);
  return ours.ok() && theirs.ok() &&
         rules::PlaceComparer({}).Contradicts(rules::Place::Of(*ours), rules::Place::Of(*theirs));
}

Provenance AncestorsOf(const StagedFile& file) {
  if (file.parts.empty()) return {};
  const std::string above = FoldersAboveExport(file.entry.name, file.parts);
  const rules::Place place = rules::Place::Of(file.entry.partition, file.source);
  Provenance ancestors = file.parts;
  for (Ancestor& ancestor : ancestors) {
    ancestor.name.insert(0, above);
    ancestor.place = PlaceOfAncestor(ancestor.place, file.parts.front().place, place);
  }
  return ancestors;
}

Result<rules::Twin> FindAncestors(Table& table, const format::Tree& tree, rules::Contents& contents,
                                  const std::set<std::string>& leaving, const StagedFile& file) {
  rules::Twin in_the_way;
  std::set<rules::Published> held;  // Two parts may be equal, and one file stands for only one.
  size_t parts = 0;
  bool replaces_ancestor = false;
  for (const Ancestor& ancestor : AncestorsOf(file)) {
    // It comes after its correction. A table that had that one has lost the old rows already.
    if (replaces_ancestor && ancestor.family == FamilyOfCorrected(ancestor.id)) continue;
    if (ancestor.role == Role::kWhole) {
      LACUNA_ASSIGN(rules::Twin stored, FindAsStored(table, tree, leaving, ancestor, file));
      if (stored.fate != Fate::kNew) return stored;
    }
    LACUNA_ASSIGN(rules::Twin twin, FindAncestor(contents, ancestor, file));
    replaces_ancestor = replaces_ancestor || twin.fate == Fate::kLeaves;
    const bool is_known = twin.fate != Fate::kNew && twin.fate != Fate::kUnsure;
    if (ancestor.role == Role::kWhole && is_known) return twin;
    parts += ancestor.role == Role::kPart ? 1 : 0;
    if (ancestor.role == Role::kPart && twin.fate <= Fate::kRewritten)
      held.insert({twin.name, ancestor.id});
    // A folder's job must not bring a removed file back as a part of another.
    const bool comes_back = twin.fate == Fate::kRemoved && ancestor.role != Role::kEarlier &&
                            file.from_folder && leaving.empty();
    if (twin.fate < Fate::kLeaves || twin.fate == Fate::kDeleted || comes_back)
      in_the_way = {Fate::kUnsure, twin.name};
  }
  if (parts > 0 && held.size() == parts) in_the_way.fate = Fate::kStays;
  return in_the_way;
}

Result<std::set<std::string>> CountFamilies(rules::Contents& contents,
                                            std::span<const StagedFile> files) {
  std::set<std::string> whole;
  for (const StagedFile& file : files) {
    std::set<std::string_view> counted;
    for (const Ancestor& input : file.parts) {
      if (input.family.empty() || !counted.insert(input.family).second) continue;
      const Share& share = input.share;
      LACUNA_ASSIGN(const bool is_whole,
                    contents.NoteShare(input.family, share.set, share.place, share.count));
      if (is_whole) whole.insert(input.family);
    }
  }
  return whole;
}

Status AdoptAncestors(rules::Contents& contents, std::span<const StagedFile* const> taken) {
  std::map<rules::Published, std::pair<std::string, std::vector<rules::Published>>> links;
  for (const StagedFile* file : taken) {
    const rules::Published whole{file->entry.name, file->published_id()};
    for (const Ancestor& ancestor : AncestorsOf(*file)) {
      const rules::Published known{ancestor.name, ancestor.id};
      if (known == whole) continue;
      LACUNA_TRY(contents.Load({&known.id, 1}));
      // The table may have those rows in other files too, and then knows of those.
      LACUNA_ASSIGN(const Fate fate, contents.OwnFate(known, ancestor.place));
      LACUNA_ASSIGN(const std::string family, contents.FamilyOf(known));
      if (fate < Fate::kLeaves && (family.empty() || family != ancestor.family)) continue;
      // Exports of 0.2.0's rewrites do not say that those changed rows.
      if (ancestor.is_cut || (ancestor.role == Role::kEarlier && !IsMergedName(ancestor.name)))
        contents.NoteCameCut(known);
      contents.Recall(known, ancestor.place);
      links[known].first = ancestor.family;
      links[known].second.push_back(whole);
    }
  }
  for (auto& [known, link] : links)
    LACUNA_TRY(contents.Adopt(known, std::move(link.second), link.first));
  return {};
}

}  // namespace lacuna::publish
