#include "publish/deletion/row_choice.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;

std::vector<uint32_t> RowGroupsToSearch(const format::KeySet& keys,
                                        std::span<const format::Column> columns,
                                        const FileEntry& file, const format::Footer& footer) {
  std::vector<std::vector<format::Bounds>> by_group(footer.row_group_count());
  for (const format::Column& column : columns) {
    std::vector<format::Bounds> bounds = format::RowGroupBounds(file, footer, column);
    for (size_t group = 0; group < by_group.size(); ++group)
      by_group[group].push_back(std::move(bounds[group]));
  }
  std::vector<uint32_t> groups;
  for (uint32_t group = 0; group < by_group.size(); ++group) {
    if (keys.MayHaveAny(by_group[group])) groups.push_back(group);
  }
  return groups;
}

}  // namespace

Result<RowChoice> RowsWhere(const std::string& condition,
                            const std::vector<format::Column>& columns,
                            const Workspace& workspace) {
  format::Evaluator& evaluator = *workspace.evaluator;
  RowChoice choice{.condition = condition, .columns = columns};
  LACUNA_ASSIGN(choice.may_match, evaluator.FilterFiles(condition, columns));
  choice.find = [condition, columns, &evaluator](const FileEntry& file, PartialCopy& copy,
                                                 size_t threads_max) -> Result<Chosen> {
    const format::Clause clause{format::Clause::Kind::kCondition, condition,
                                format::ColumnsOfFile(columns, file, &copy.footer())};
    LACUNA_ASSIGN(const std::vector<size_t> places, evaluator.ColumnsUsed(clause));
    std::vector<format::ExportColumn> used;
    used.reserve(places.size());
    for (const size_t place : places) used.push_back(clause.columns[place]);
    LACUNA_TRY(copy.Fetch(used));
    const format::RowMarks gone = file.marks.ByRowGroup(copy.footer());
    LACUNA_ASSIGN(const format::RowMarks rows,
                  evaluator.Match(copy.sealed(), clause, gone, threads_max));
    return Chosen{format::Marks::OfRowGroups(rows, copy.footer())};
  };
  return choice;
}

RowChoice RowsWithKeys(const std::shared_ptr<const format::KeySet>& keys,
                       const std::vector<format::Column>& columns) {
  RowChoice choice{.keys = keys, .columns = columns};
  choice.may_match = [keys, columns](const format::TreeNode& node) {
    std::vector<format::Bounds> bounds;
    bounds.reserve(columns.size());
    for (const format::Column& column : columns) bounds.push_back(node.BoundsOf(column));
    return keys->MayHaveAny(bounds);
  };
  choice.find = [keys, columns](const FileEntry& file, PartialCopy& copy,
                                size_t threads_max) -> Result<Chosen> {
    const std::vector<uint32_t> groups = RowGroupsToSearch(*keys, columns, file, copy.footer());
    if (groups.empty()) return Chosen();
    const auto own = format::ColumnsOfFile(columns, file, &copy.footer());
    LACUNA_TRY(copy.Fetch(own, groups));
    LACUNA_ASSIGN(const auto hits, keys->Find(copy.sealed(), own, groups, threads_max));
    Chosen chosen;
    std::vector<uint64_t> rows;
    for (const format::KeySet::Hit& hit : hits) {
      rows.push_back(hit.row);
      if (!file.marks.Contains(hit.row)) chosen.keys.push_back(hit.key);
    }
    chosen.rows = format::Marks::OfRows(rows);
    return chosen;
  };
  return choice;
}

Result<std::string> FindKeyTwice(Table& table, const format::Tree& tree, const RowChoice& choice,
                                 const Workspace& workspace) {
  LACUNA_ASSIGN(const auto files, format::ListFiles(tree, table, choice.may_match));
  std::vector<bool> seen(choice.keys->size());
  for (const FileEntry& file : files) {
    LACUNA_ASSIGN(PartialCopy copy, PartialCopy::Open(table, file, workspace.temp_dir));
    LACUNA_ASSIGN(const Chosen chosen, choice.find(file, copy, workspace.jobs));
    for (const uint32_t key : chosen.keys) {
      if (seen[key]) return choice.keys->TextOf(key);
      seen[key] = true;
    }
  }
  return "";
}

}  // namespace lacuna::publish
