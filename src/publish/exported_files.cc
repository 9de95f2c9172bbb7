#include "publish/exported_files.h"

#include <algorithm>
#include <array>
#include <set>
#include <utility>

#include "format/tree/notes.h"
#include "mend/reencode.h"
#include "publish/export_paths.h"
#include "publish/extent.h"

namespace lacuna::publish {
namespace {

using Role = Ancestor::Role;

// An export may move the values of folders into the file, and then only the ancestor has them.
Place Within(Place whole, const Place& own) {
  for (const Place::Folder& folder : own.folders) {
    const bool given = std::ranges::any_of(whole.folders, [&](const Place::Folder& other) {
      return other.gives_value && other.column == folder.column;
    });
    if (!given) whole.folders.push_back(folder);
  }
  return whole;
}

uint64_t RowsOf(const std::vector<Extent>& extents) {
  uint64_t rows = 0;
  for (const Extent& extent : extents) rows += extent.rows;
  return rows;
}

// A merge keeps only the id that a part was published under, so one that the table had cut before
// is known by its note and its rows.
Result<bool> IsCutPart(Table& table, const format::Root& root, const Published& part,
                       const StagedFile& file) {
  const std::string key = NoteOnCut(part.name).first;
  LACUNA_ASSIGN(const auto cut, format::FindNotes(root.tree, table, {&key, 1}));
  if (cut.front().empty() || std::ranges::count(file.parts, part.id, &Ancestor::id) == 0)
    return false;
  LACUNA_ASSIGN(const std::vector<Extent> extents, ExtentsOf(table, root, {&part, 1}));
  return extents.front().is_shared || extents.front().rows == file.entry.rows;
}

}  // namespace

Result<std::set<Published>> FindOwnExports(Table& table, const format::Root& root,
                                           std::span<const StagedFile* const> files) {
  std::set<Published> own;
  std::set<Published> foreign;
  for (const StagedFile* file : files) {
    if (!file->exported) continue;
    const Published whole{file->entry.name, file->published_id()};
    const bool is_listed = !file->parts.empty() && file->parts.front().role == Role::kWhole;
    const Published stored =
        is_listed ? Published{file->parts.front().name, file->parts.front().id} : whole;
    LACUNA_ASSIGN(const auto found, format::FindFiles(root.tree, table, {&stored.name, 1}));
    bool is_own = false;
    if (const auto& named = found.front()) {
      // A part is as it was merged unless a deletion has cut the merged file.
      const std::string key = NoteOnCut(named->entry.name).first;
      LACUNA_ASSIGN(const auto cut, format::FindNotes(root.tree, table, {&key, 1}));
      is_own = named->entry.id == stored.id || (named->id == stored.id && cut.front().empty());
      if (!is_own && !named->absorbed) {
        LACUNA_ASSIGN(const auto footers, table.Footers({&named->entry, 1}));
        is_own = mend::SourceOf(*footers.front()) == stored.id;
      } else if (!is_own && cut.front().empty()) {
        LACUNA_ASSIGN(is_own, IsCutPart(table, root, {stored.name, named->id}, *file));
      }
    }
    std::set<Published>& kind = is_own ? own : foreign;
    kind.insert(whole);
    for (const Ancestor& ancestor : file->parts) kind.insert({ancestor.name, ancestor.id});
  }
  std::erase_if(own, [&](const Published& file) { return foreign.contains(file); });
  return own;
}

Result<Provenance> ExportedFiles::AncestorsOf(const StagedFile& file, const Place& place) {
  const std::string above = FoldersAboveExport(file.entry.name, file.parts);
  Provenance ancestors = file.parts;
  std::vector<Digest> ids;
  for (Ancestor& ancestor : ancestors) {
    ancestor.name.insert(0, above);
    ancestor.place = Within(place, ancestor.place);
    ids.push_back(ancestor.id);
  }
  LACUNA_TRY(contents_.Load(ids));
  return ancestors;
}

Result<std::optional<ExportedFiles::Held>> ExportedFiles::Find(const StagedFile& file,
                                                               const Place& place) {
  LACUNA_ASSIGN(const Provenance ancestors, AncestorsOf(file, place));
  std::optional<Held> held;
  std::vector<Published> parts;
  for (const Ancestor& ancestor : ancestors) {
    const Published known{ancestor.name, ancestor.id};
    LACUNA_ASSIGN(const std::optional<Twin> twin, contents_.Find(known, ancestor.place));
    const bool has_bytes = twin && !twin->removed;
    LACUNA_ASSIGN(const bool has_rows, has_bytes ? MayHaveRowsOf(*twin, ancestor, file)
                                                 : HasOtherFileNamed(ancestor, file));
    if (has_rows && !held) held = {ancestor.name};
    // Equal bytes under another name may be a duplicate that was asked for.
    if (!has_bytes || twin->arriving || twin->name != ancestor.name) continue;
    if (ancestor.role == Role::kPart) parts.push_back(known);
    if (ancestor.role != Role::kWhole) continue;
    LACUNA_ASSIGN(const bool is_whole, HasJustTheRows({known}, file));
    if (is_whole) return Held{ancestor.name, true};
  }
  if (held && std::ssize(parts) == std::ranges::count(ancestors, Role::kPart, &Ancestor::role)) {
    LACUNA_ASSIGN(held->is_whole, HasJustTheRows(parts, file));
  }
  return held;
}

Result<std::optional<ExportedFiles::Removed>> ExportedFiles::FindRemoved(const StagedFile& file,
                                                                         const Place& place) {
  LACUNA_ASSIGN(const Provenance ancestors, AncestorsOf(file, place));
  std::optional<Removed> removed;
  for (const Ancestor& ancestor : ancestors) {
    if (ancestor.role == Role::kEarlier) continue;
    LACUNA_ASSIGN(const auto twin, contents_.Find({ancestor.name, ancestor.id}, ancestor.place));
    if (!twin || !twin->removed || twin->name != ancestor.name) continue;
    removed = {*twin, ancestor.role == Role::kWhole};
    if (removed->is_whole) break;
  }
  return removed;
}

Result<bool> ExportedFiles::MayHaveRowsOf(const Twin& twin, const Ancestor& ancestor,
                                          const StagedFile& file) {
  const Published known{twin.name, ancestor.id};
  LACUNA_ASSIGN(const std::string family, contents_.FamilyOf(known));
  // The files of one rewrite each have other rows of its inputs.
  if (!family.empty() && family == ancestor.family && !twin.successor.empty()) return false;
  if (twin.arriving) {
    // Another export in the same command, or the file's own folder, may have a folder above it.
    const size_t above = FoldersAboveExport(file.entry.name, file.parts).size();
    return ('/' + twin.name).ends_with('/' + ancestor.name.substr(above));
  }
  if (twin.emptied) return true;
  LACUNA_ASSIGN(Heirs heirs, contents_.HeirsOf(known));
  // Two hours with no rows have the same bytes.
  if (twin.name != ancestor.name) {
    LACUNA_ASSIGN(heirs.files, FilesNear(table_, root_, heirs.files, std::array{&file}));
  }
  LACUNA_ASSIGN(const std::vector<Extent> extents, ExtentsOf(table_, root_, heirs.files));
  return RowsOf(extents) > 0;
}

// One of the two may correct the other, or an earlier release's export gave it other bytes.
Result<bool> ExportedFiles::HasOtherFileNamed(const Ancestor& ancestor, const StagedFile& file) {
  for (const std::string& name : std::set{ancestor.name, WithoutValueFolders(ancestor.name)}) {
    LACUNA_ASSIGN(const std::optional<Published> other, contents_.FormerFile(name));
    if (!other || std::ranges::count(file.parts, other->id, &Ancestor::id) > 0) continue;
    LACUNA_ASSIGN(const Heirs heirs, contents_.HeirsOf(*other));
    LACUNA_ASSIGN(const auto near, FilesNear(table_, root_, heirs.files, std::array{&file}));
    if (!near.empty()) return true;
  }
  return false;
}

// Either table may have deleted some of them.
Result<bool> ExportedFiles::HasJustTheRows(const std::vector<Published>& sources,
                                           const StagedFile& file) {
  std::set<Published> holders;
  for (const Published& source : sources) {
    LACUNA_ASSIGN(const Heirs heirs, contents_.HeirsOf(source));
    LACUNA_ASSIGN(const bool came_cut, contents_.CameCut(source));
    if (!heirs.all || came_cut) return false;
    holders.insert(heirs.files.begin(), heirs.files.end());
  }
  LACUNA_ASSIGN(const std::vector<Extent> extents,
                ExtentsOf(table_, root_, std::vector(holders.begin(), holders.end())));
  return RowsOf(extents) == file.entry.rows && MayHoldAll(extents, ExtentOf(file, root_));
}

Status ExportedFiles::Link(const StagedFile& file, const Place& place) {
  LACUNA_ASSIGN(const Provenance ancestors, AncestorsOf(file, place));
  const Published whole{file.entry.name, file.published_id()};
  for (const Ancestor& ancestor : ancestors) {
    const Published known{ancestor.name, ancestor.id};
    if (known == whole) continue;
    // A table that has made the rewrite itself has had all of it.
    LACUNA_ASSIGN(const std::optional<Published> former, contents_.FormerFile(ancestor.name));
    LACUNA_ASSIGN(const std::string adopted, contents_.FamilyOf(known));
    if (former == known && adopted.empty() && !ancestor.family.empty())
      contents_.SetGathering(ancestor.family, {.is_whole = true});
    Links& links = links_[known];
    links.heirs.push_back(whole);
    if (links.heirs.size() > 1) continue;
    // At once, so that the change's other files are judged by it.
    links.family = ancestor.family;
    if (ancestor.is_cut) contents_.NoteCameCut(known);
    contents_.Recall(known, ancestor.place);
    LACUNA_TRY(contents_.Adopt(known, links.heirs, links.family));
  }
  return {};
}

Status ExportedFiles::Finish() {
  for (const auto& [ancestor, links] : links_) {
    if (links.heirs.size() > 1) LACUNA_TRY(contents_.Adopt(ancestor, links.heirs, links.family));
  }
  return {};
}

}  // namespace lacuna::publish
