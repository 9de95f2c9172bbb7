#include "publish/commit_lists.h"

#include <algorithm>
#include <deque>
#include <map>

#include "base/bytes.h"
#include "publish/input/local_state.h"
#include "publish/publication.h"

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
  std::vector<JointPart> parts;
  std::map<std::string, size_t> by_name;
  for (const TableLists& group : groups) {
    by_name[group.table] = tables.size();
    Table& table = tables.emplace_back(tier, group.table, request.publisher);
    Result<StagedChange> change = LoadChange(table, groups, workspace);
    if (!change) return WithContext(group.table, change.error());
    parts.push_back({table, change->drafter, change->check_head});
    changes.push_back(*std::move(change));
  }

  // A retry may give the lists in another order, or under other names.
  ByteWriter contents;
  std::vector<Table*> all;
  for (const auto& [name, index] : by_name) {
    all.push_back(&tables[index]);
    contents.String(name);
    contents.Hash(changes[index].digest);
  }
  const Digest digest = Sha256(contents.view());
  LACUNA_ASSIGN(PendingCommit pending, PendingCommit::Load(workspace, digest));
  LACUNA_ASSIGN(const std::string id, pending.IdFor(all, workspace, digest, request.commit_id));
  LACUNA_ASSIGN(const std::vector<Outcome> outcomes, CommitJointly(parts, id));
  const IdFrom id_from = request.commit_id.empty() ? IdFrom::kSeries : IdFrom::kUser;
  for (size_t i = 0; i < outcomes.size(); ++i) {
    if (outcomes[i].kind == Outcome::Kind::kRepeated)
      LACUNA_TRY(changes[i].check_retry(outcomes[i].version, id_from));
  }
  if (std::ranges::count(outcomes, Outcome::Kind::kUnchanged, &Outcome::kind) ==
      std::ssize(outcomes)) {
    for (const TableLists& group : groups) {
      for (const GivenList& list : group.lists) RememberQuietList(workspace, list.id);
    }
  }
  LACUNA_TRY(deliver(outcomes));
  for (size_t i = 0; i < outcomes.size(); ++i) pending.Settle(tables[i], workspace, outcomes[i]);
  return {};
}

}  // namespace lacuna::publish
