#include "publish/check/doubled_keys.h"

#include <algorithm>
#include <set>

#include "format/operations.h"
#include "format/tree/added_files.h"
#include "publish/change/advice.h"
#include "publish/deletion/key_list.h"
#include "publish/deletion/row_choice.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;

// The upsert's key columns as `root` has them, or none if it lacks one.
std::vector<format::Column> KeysOf(const format::Root& upsert, const std::string& names,
                                   const format::Root& root) {
  std::vector<format::Column> columns;
  for (const std::string& name : SplitKeyNames(names)) {
    const format::Column* then = format::FindColumn(upsert.columns, name);
    const format::Column* now =
        then == nullptr ? nullptr : format::FindSameColumn(root.columns, *then);
    if (now == nullptr) return {};
    columns.push_back(*now);
  }
  return columns;
}

// One of the correction's keys that `root` has twice, as text, or nothing.
Result<std::string> FindOwnKeyTwice(Table& table, const format::Root& root,
                                    const FileEntry& correction,
                                    const std::vector<format::Column>& columns,
                                    const Workspace& workspace) {
  const std::shared_ptr<format::KeySet> keys = workspace.evaluator->NewKeySet(columns);
  LACUNA_ASSIGN(PartialCopy own, PartialCopy::Open(table, correction, workspace.temp_dir));
  const auto stored = format::ColumnsOfFile(columns, correction, &own.footer());
  LACUNA_TRY(own.Fetch(stored));
  // Its keys may not suit the types that their columns have since been given.
  if (!keys->Add(correction.name, own.sealed(), stored, format::KeySet::Types::kAdmitted).ok())
    return "";
  return FindKeyTwice(table, root.tree, RowsWithKeys(keys, columns), workspace);
}

Status CheckUpsert(Table& table, const format::Root& root, const format::Root& upsert,
                   const std::set<std::string_view>& chosen, const Workspace& workspace,
                   std::vector<Finding>& findings) {
  const auto names = upsert.remarks.find("upsert_by");
  if (names == upsert.remarks.end()) return {};
  const std::vector<format::Column> columns = KeysOf(upsert, names->second, root);
  if (columns.empty()) return {};
  const auto is_new = [&](const format::TreeNode& node) {
    return node.file() == nullptr || node.file()->written_at == upsert.number;
  };
  LACUNA_ASSIGN(const auto corrections, format::ListFiles(upsert.tree, table, is_new));
  for (const FileEntry& file : corrections) {
    LACUNA_ASSIGN(const auto found, format::FindFiles(root.tree, table, {&file.name, 1}));
    const std::optional<format::NamedFile>& now = found.front();
    if (!now || !chosen.contains(now->entry.name) || now->entry.written_at < upsert.number)
      continue;
    LACUNA_ASSIGN(const std::string key, FindOwnKeyTwice(table, root, file, columns, workspace));
    if (key.empty()) continue;
    findings.push_back(
        {file.name,
         {"doubled_keys", "",
          std::format("version {} upserted it, but the table has several rows with {}",
                      upsert.number, key),
          "upsert the right rows again: " +
              Command(table, std::format("ROWS --upsert-by {} --allow-duplicates",
                                         Quoted(names->second)))}});
  }
  return {};
}

}  // namespace

Status FindDoubledKeys(Table& table, const format::Root& root, std::span<const FileEntry> files,
                       const Workspace& workspace, std::vector<Finding>& findings) {
  std::set<std::string_view> chosen;
  for (const FileEntry& file : files) chosen.insert(file.name);
  LACUNA_ASSIGN(const auto newest_first,
                table.tier().History(table.name(), {root.number, root.number}));
  bool was_replaced = false;
  for (const net::Version& version : newest_first) {
    if (version.dropped) break;
    if (version.operation != format::kDeleteOperation) {
      const format::Effects effects = format::EffectsOf(version.operation);
      was_replaced = was_replaced || (format::HasAny(effects, format::kRemovesFiles) &&
                                      format::HasAny(effects, format::kAppendsFiles));
    } else if (was_replaced && !version.expired) {
      LACUNA_ASSIGN(const Snapshot upsert, table.Open(version));
      LACUNA_TRY(CheckUpsert(table, root, upsert.root, chosen, workspace, findings));
    }
  }
  return {};
}

}  // namespace lacuna::publish
