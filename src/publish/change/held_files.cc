#include "publish/change/held_files.h"

#include <string>
#include <utility>
#include <vector>

#include "format/tree/tree.h"
#include "publish/change/sift.h"

namespace lacuna::publish {
namespace {

// Whether each of the files is, by its name, in one of the tree's that the origins lack.
Result<std::vector<bool>> AreLost(Table& table, const format::Tree& tree,
                                  std::span<const StagedFile> files) {
  std::vector<std::string> names;
  for (const StagedFile& file : files) names.push_back(file.entry.name);
  LACUNA_ASSIGN(const auto found, format::FindFiles(tree, table, names));
  std::vector<net::BlobId> blobs;
  for (const std::optional<format::NamedFile>& named : found) {
    if (named) blobs.push_back({net::BlobKind::kFile, named->entry.id});
  }
  std::vector<bool> lost(files.size());
  if (blobs.empty()) return lost;
  LACUNA_ASSIGN(const std::vector<bool> present, table.tier().AreStored(table.name(), blobs));
  for (size_t i = 0, next = 0; i < files.size(); ++i) lost[i] = found[i] && !present[next++];
  return lost;
}

}  // namespace

Result<StagedByName> FindHeldFiles(Table& table, const format::Root& root, const Change& change,
                                   const rules::Intent& intent, std::span<const InputFile> inputs,
                                   const FolderMemory& memory) {
  std::vector<StagedFile> known = memory.Recall(inputs);
  LACUNA_ASSIGN(const std::vector<bool> lost, AreLost(table, root.tree, known));
  StagedByName held;
  for (size_t i = 0; i < known.size(); ++i) {
    if (lost[i]) continue;
    // One at a time, since a file that is left out for another's sake needs that one's upload.
    const Change alone = change.Only(known[i], intent);
    LACUNA_ASSIGN(const Arrivals arrivals, SiftFiles(table, root, alone, change.removals));
    if (!arrivals.files.empty() || !arrivals.refused.empty()) continue;
    // What has its name now may be this very file, as a later release reads it.
    if (!arrivals.present.contains(known[i].entry.name)) {
      LACUNA_ASSIGN(const auto heir,
                    format::FindFiles(root.tree, table, {&known[i].entry.name, 1}));
      const format::NamedFile named = heir.front().value_or(format::NamedFile());
      if (heir.front() && named.id != known[i].published_id()) continue;
    }
    held.emplace(alone.files.front().entry.name, std::move(known[i]));
  }
  return held;
}

}  // namespace lacuna::publish
