#include "publish/shares.h"

#include <algorithm>
#include <set>

#include "format/tree/tree.h"
#include "publish/extent.h"

namespace lacuna::publish {
namespace {

bool IsOf(const StagedFile& file, const std::string& family) {
  return std::ranges::count(file.parts, family, &Ancestor::family) > 0;
}

std::map<std::string, Share> SharesOf(const StagedFile& file) {
  std::map<std::string, Share> shares;
  for (const Ancestor& ancestor : file.parts) {
    if (!ancestor.family.empty()) shares.emplace(ancestor.family, ancestor.share);
  }
  return shares;
}

// The files that the table has or is about to have, of families whose inputs it does not all know.
Result<Unlisted> UpdateUnlisted(Contents& contents, std::span<const StagedFile* const> arriving) {
  LACUNA_ASSIGN(const Unlisted before, contents.GetUnlisted());
  Unlisted all = before;
  for (const StagedFile* file : arriving) {
    for (const auto& [family, share] : SharesOf(*file))
      all[family].insert({file->entry.name, file->published_id()});
  }
  Unlisted open;
  for (auto& [family, files] : all) {
    LACUNA_ASSIGN(const Gathering gathering, contents.GatheringOf(family));
    if (!gathering.is_whole && !gathering.knows_inputs) open[family] = std::move(files);
  }
  if (open != before) contents.SetUnlisted(open);
  return open;
}

}  // namespace

Status CountShares(std::span<const StagedFile> files, Contents& contents) {
  std::map<std::string, std::vector<Share>> shares;
  for (const StagedFile& file : files) {
    for (const auto& [family, share] : SharesOf(file)) shares[family].push_back(share);
  }
  for (const auto& [family, given] : shares) {
    LACUNA_ASSIGN(Gathering gathering, contents.GatheringOf(family));
    if (gathering.is_whole) continue;
    for (const Share& share : given) {
      gathering.knows_inputs = gathering.knows_inputs || share.lists_all;
      if (share.count == 0) continue;
      if (share.set != gathering.set) gathering.places.clear();
      gathering.set = share.set;
      gathering.places.insert(share.place);
      gathering.is_whole = gathering.is_whole || gathering.places.size() == share.count;
    }
    contents.SetGathering(family, gathering);
  }
  return {};
}

Result<std::map<const StagedFile*, std::string>> FindUnlistedKin(
    Table& table, const format::Root& root, Contents& contents,
    std::span<const StagedFile* const> arriving, std::span<const StagedFile* const> unvouched,
    const std::set<std::string>& leaving) {
  std::map<const StagedFile*, std::string> kin;
  if (arriving.empty()) return kin;
  LACUNA_ASSIGN(const Unlisted open, UpdateUnlisted(contents, arriving));
  if (open.empty() || unvouched.empty()) return kin;
  LACUNA_ASSIGN(const std::vector<format::FileEntry> all, format::ListFiles(root.tree, table));
  for (const auto& [family, files] : open) {
    std::vector<std::string> names;
    for (const Published& file : files) {
      LACUNA_ASSIGN(const Heirs heirs, contents.HeirsOf(file));
      for (const Published& heir : heirs.files) names.push_back(heir.name);
    }
    LACUNA_ASSIGN(const auto found, format::FindFiles(root.tree, table, names));
    std::set<std::string> holders;
    for (const auto& named : found) holders.insert(named.value_or(format::NamedFile()).entry.name);
    for (const StagedFile* file : unvouched) {
      const bool is_member = IsOf(*file, family);
      const Extent own = ExtentOf(*file, root);
      const auto other = std::ranges::find_if(all, [&](const format::FileEntry& entry) {
        return holders.contains(entry.name) != is_member && !leaving.contains(entry.name) &&
               MayShareRow(own, ExtentOf(entry, root));
      });
      if (other != all.end()) kin.emplace(file, other->name);
    }
  }
  return kin;
}

}  // namespace lacuna::publish
