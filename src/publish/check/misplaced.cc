#include "publish/check/misplaced.h"

#include <algorithm>
#include <array>
#include <set>

#include "publish/change/advice.h"
#include "publish/check/differences.h"
#include "publish/rows/parts.h"
#include "publish/rows/sort_order.h"
#include "rules/record/contents.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;
using format::NamedFile;

// Later corrections may have replaced the nearest ones too.
constexpr size_t kFilesAfterMax = 4;

Result<std::optional<NamedFile>> Find(Table& table, const format::Tree& tree,
                                      const std::string& name) {
  LACUNA_ASSIGN(auto found, format::FindFiles(tree, table, {&name, 1}));
  return std::move(found.front());
}

Result<std::string> KeyOfFile(format::PageSearch& search, const format::Tree& tree,
                              const std::string& name) {
  LACUNA_ASSIGN(const auto records, search.Find<format::Page::Name>(tree.names, {&name, 1}));
  if (records.front() == nullptr) return format::BadTree("the name index lacks a file");
  return format::FileKey(records.front()->position, name);
}

// The names of some files whose rows follow those of `name`, which are in `holder`.
Result<std::vector<std::string>> Followers(Table& table, const format::Tree& tree,
                                           const std::string& name, const FileEntry& holder) {
  std::vector<std::string> names;
  if (holder.name != name) {
    LACUNA_ASSIGN(const auto footers, table.Footers({&holder, 1}));
    const std::vector<Part> parts = PartsOf(*footers.front());
    const auto own = std::ranges::find(parts, name, &Part::name);
    for (size_t i = own - parts.begin() + 1; i < parts.size(); ++i) {
      if (parts[i].row_groups > 0 && !WasMerged(parts, i) && !Contains(*own, parts[i]))
        names.push_back(parts[i].name);
    }
  }
  format::PageSearch search(table);
  LACUNA_ASSIGN(const std::string key, KeyOfFile(search, tree, holder.name));
  const size_t wanted = names.size() + kFilesAfterMax;
  LACUNA_TRY(search.VisitFilesAfter(tree.files.value_or(Digest()), key, [&](const auto& file) {
    names.push_back(file.entry.name);
    return names.size() < wanted;
  }));
  return names;
}

// Whether the rows of `a` come before those of `b`. False if they were sorted together.
Result<bool> Precedes(Table& table, const format::Tree& tree, const std::string& a,
                      const FileEntry& holder_a, const std::string& b, const FileEntry& holder_b) {
  if (holder_a.name != holder_b.name) {
    format::PageSearch search(table);
    LACUNA_ASSIGN(const std::string key_a, KeyOfFile(search, tree, holder_a.name));
    LACUNA_ASSIGN(const std::string key_b, KeyOfFile(search, tree, holder_b.name));
    return key_a < key_b;
  }
  LACUNA_ASSIGN(const auto footers, table.Footers({&holder_a, 1}));
  const std::vector<Part> parts = PartsOf(*footers.front());
  const auto part_b = std::ranges::find(parts, b, &Part::name);
  return !IsMixed(*footers.front()) && part_b != parts.end() &&
         std::ranges::find(parts, a, &Part::name) < part_b;
}

// A file that followed `name` in the tree `then`, and precedes it in the tree `now`.
Result<std::optional<std::string>> FindOvertaker(Table& table, const format::Tree& then,
                                                 const format::Tree& now, const std::string& name,
                                                 const FileEntry& holder_now) {
  LACUNA_ASSIGN(const std::optional<NamedFile> old, Find(table, then, name));
  if (!old) return std::nullopt;
  LACUNA_ASSIGN(const auto followers, Followers(table, then, name, old->entry));
  LACUNA_ASSIGN(const auto found, format::FindFiles(now, table, followers));
  LACUNA_ASSIGN(const auto earlier, format::FindFiles(then, table, followers));
  for (size_t i = 0; i < followers.size(); ++i) {
    const std::optional<NamedFile>& other = found[i];
    const std::optional<NamedFile>& was = earlier[i];
    if (!other || !was || other->id != was->id) continue;
    // A compaction gathers each partition's files, past those of the others.
    if (other->absorbed && other->entry.partition != holder_now.partition) continue;
    LACUNA_ASSIGN(const bool overtook,
                  Precedes(table, now, followers[i], other->entry, name, holder_now));
    if (overtook) return followers[i];
  }
  return std::nullopt;
}

Suspicion Suspect(const Table& table, const format::Root& root, uint64_t number,
                  const std::string& overtaker) {
  const std::string keys = SortOrder::Of(root.properties).keys;
  return {"correction_out_of_place", "",
          std::format("version {} corrected it, and its rows now come after those of '{}', which "
                      "used to follow them",
                      number, overtaker),
          std::format(
              "sort the rows again with `lacuna compact {} --sort-by {}`, and --where to "
              "keep to that day; or export those files, and publish their rows in order "
              "with {}",
              table.name(), keys.empty() ? "KEYS" : Quoted(keys),
              Command(table, "SORTED --replace-where CONDITION --by-values --based-on VERSION"))};
}

}  // namespace

Status FindMisplaced(Table& table, const format::Root& root, std::span<const FileEntry> files,
                     std::vector<Finding>& findings) {
  std::set<std::string_view> chosen;
  for (const FileEntry& file : files) chosen.insert(file.name);
  std::set<std::string> reported;
  LACUNA_ASSIGN(const auto newest_first,
                table.tier().History(table.name(), {root.number, root.number}));
  for (size_t i = 1; i < newest_first.size(); ++i) {
    const net::Version& before = newest_first[i];
    const net::Version& after = newest_first[i - 1];
    if (before.dropped) break;
    if (after.operation != "replace" || before.expired || after.expired) continue;
    LACUNA_ASSIGN(const auto roots, table.Roots(std::array{before.token, after.token}));
    LACUNA_ASSIGN(const auto changed, Differences(table, roots[0].tree, roots[1].tree));
    for (const FileEntry& file : changed[1]) {
      if (file.written_at != roots[1].number || reported.contains(file.name)) continue;
      LACUNA_ASSIGN(const std::optional<NamedFile> now, Find(table, root.tree, file.name));
      if (!now || !chosen.contains(now->entry.name)) continue;
      if (now->entry.written_at < file.written_at) continue;  // A rollback has undone it.
      LACUNA_ASSIGN(const auto overtaker,
                    FindOvertaker(table, roots[0].tree, root.tree, file.name, now->entry));
      if (!overtaker) continue;
      reported.insert(file.name);
      findings.push_back({file.name, Suspect(table, root, roots[1].number, *overtaker)});
    }
  }
  return {};
}

}  // namespace lacuna::publish
