#include "publish/commit_lists.h"

#include <algorithm>
#include <deque>
#include <map>

#include "base/bytes.h"
#include "publish/input/local_state.h"
#include "publish/publish.h"

namespace lacuna::publish {
namespace {

struct TableLists {
  std::string table;
  std::vector<Path> lists;
};

Result<std::vector<TableLists>> GroupByTable(const std::vector<Path>& lists) {
  std::vector<TableLists> groups;
  for (const Path& list : lists) {
    LACUNA_ASSIGN(const std::string table, TableOfStagedList(list));
    auto group = std::ranges::find(groups, table, &TableLists::table);
    if (group == groups.end()) group = groups.insert(group, {table, {}});
    group->lists.push_back(list);
  }
  if (groups.size() <= net::kTablesTogetherMax) return groups;
  return Fail(Code::kInvalid, Reason::kTooManyTables,
              "the lists are of {} tables, and a commit takes {}", groups.size(),
              net::kTablesTogetherMax);
}

}  // namespace

Status CommitLists(net::Tier& tier, const CommitListsRequest& request, const Workspace& workspace,
                   const std::function<Status(std::span<const Outcome>)>& deliver) {
  LACUNA_ASSIGN(const std::vector<TableLists> groups, GroupByTable(request.lists));
  std::deque<Table> tables;
  std::vector<StagedChange> changes;
  std::vector<JointPart> parts;
  std::map<std::string, size_t> by_name;
  for (const TableLists& group : groups) {
    by_name[group.table] = tables.size();
    Table& table = tables.emplace_back(tier, group.table, request.publisher);
    Result<StagedChange> change = LoadStagedChange(table, group.lists, workspace);
    if (!change) return WithContext(group.table, change.error());
    parts.push_back({table, change->drafter});
    changes.push_back(*std::move(change));
  }

  PendingCommit pending;
  std::string id = request.commit_id;
  if (id.empty()) {
    // A retry may give the lists in another order, or under other names.
    ByteWriter contents;
    for (const auto& [name, index] : by_name) {
      contents.String(name);
      contents.Hash(changes[index].digest);
    }
    const Digest digest = Sha256(contents.view());
    LACUNA_ASSIGN(pending, PendingCommit::Load(workspace, digest));
    LACUNA_ASSIGN(id, pending.IdFor(tables[by_name.begin()->second], workspace, digest));
  }
  LACUNA_ASSIGN(const std::vector<Outcome> outcomes, CommitJointly(parts, id));
  for (size_t i = 0; i < outcomes.size(); ++i) {
    if (outcomes[i].kind != Outcome::Kind::kRepeated) continue;
    const auto& check =
        request.commit_id.empty() ? changes[i].check_still_applied : changes[i].check_same;
    LACUNA_TRY(check(outcomes[i].version));
  }
  LACUNA_TRY(deliver(outcomes));
  for (size_t i = 0; i < outcomes.size(); ++i) pending.Settle(tables[i], workspace, outcomes[i]);
  return {};
}

}  // namespace lacuna::publish
