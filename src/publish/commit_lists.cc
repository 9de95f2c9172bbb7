#include "publish/commit_lists.h"

#include <algorithm>
#include <deque>
#include <map>

#include "base/bytes.h"
#include "publish/command/publication.h"
#include "publish/leftovers.h"

namespace lacuna::publish {
namespace {

struct TableLists {
  std::string table;
  std::vector<GivenList> lists;
};

Result<std::vector<TableLists>> GroupByTable(const std::vector<Path>& lists) {
  std::vector<TableLists> groups;
  for (const Path& list : lists) {
    LACUNA_ASSIGN(const StagedList read, ReadStagedList(list));
    const std::string& table = read.table;
    auto group = std::ranges::find(groups, table, &TableLists::table);
    if (group == groups.end()) group = groups.insert(group, {table, {}});
    group->lists.push_back({list, read.id});
  }
  if (groups.size() <= net::kTablesTogetherMax) return groups;
  return Fail(Code::kInvalid, Reason::kTooManyTables,
              "the lists are of {} tables, and a commit takes {}", groups.size(),
              net::kTablesTogetherMax);
}

Result<StagedChange> LoadChange(Table& table, std::span<const TableLists> groups,
                                const Workspace& workspace) {
  std::vector<Path> own;
  std::vector<GivenList> others;
  for (const auto& [name, lists] : groups) {
    if (name == table.name()) {
      std::ranges::transform(lists, std::back_inserter(own), &GivenList::path);
    } else {
      std::ranges::copy(lists, std::back_inserter(others));
    }
  }
  return LoadStagedChange(table, own, std::move(others), workspace);
}

}  // namespace

Status CommitLists(net::Tier& tier, const CommitListsRequest& request, const Workspace& workspace,
                   const std::function<Status(std::span<const Outcome>)>& deliver) {
  LACUNA_ASSIGN(const std::vector<TableLists> groups, GroupByTable(request.lists));
  std::deque<Table> tables;
  std::vector<StagedChange> changes;
  std::vector<Ask> asks;
  std::map<std::string, size_t> by_name;
  for (const TableLists& group : groups) {
    by_name[group.table] = tables.size();
    Table& table = tables.emplace_back(tier, group.table, request.publisher);
    Result<StagedChange> change = LoadChange(table, groups, workspace);
    if (!change) return WithContext(group.table, change.error());
    asks.push_back(change->ask);
    changes.push_back(*std::move(change));
  }

  // A retry may give the lists in another order, or under other names.
  ByteWriter contents;
  for (const auto& [name, index] : by_name) {
    contents.String(name);
    contents.Hash(changes[index].digest);
  }
  const Digest digest = Sha256(contents.view());
  Run run(net::kCommitVerb, request.commit_id, digest, digest);
  LACUNA_ASSIGN(const std::vector<Outcome> outcomes, CommitOnce(asks, std::move(run), workspace));
  LACUNA_TRY(deliver(outcomes));
  for (size_t i = 0; i < outcomes.size(); ++i) Settle(tables[i], outcomes[i], workspace);
  for (size_t i = 0; i < groups.size(); ++i) EndStagesOf(tables[i], groups[i].lists);
  return {};
}

}  // namespace lacuna::publish
