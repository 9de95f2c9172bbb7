#include "publish/backup/partners.h"

#include <map>

#include "net/wire_json.h"

namespace lacuna::publish {
namespace {

// A part of net::HeadsReply::Found::state.
struct Shared {
  std::map<std::string, uint64_t> partners;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Shared, partners)

}  // namespace

Result<std::vector<HalfCommit>> FindHalfCommits(const BackupIndex& index) {
  std::vector<HalfCommit> halves;
  for (const auto& [table, state] : index.states) {
    if (state.empty() || !index.tables.contains(table)) continue;
    LACUNA_ASSIGN(const Shared shared, net::FromJson<Shared>(state));
    for (const auto& [partner, number] : shared.partners) {
      const auto found = index.tables.find(partner);
      if (found != index.tables.end() && found->second.size() < number)
        halves.push_back({table, partner, number});
    }
  }
  return halves;
}

Result<std::vector<std::string>> LeaveOutDropped(BackupIndex& index) {
  std::vector<std::string> notes;
  for (const std::string& table : index.never_listed) {
    index.tables.erase(table);
    notes.push_back(std::format(
        "leaving out {}, which was dropped before its first backup; name it to restore it", table));
  }
  LACUNA_ASSIGN(const std::vector<HalfCommit> halves, FindHalfCommits(index));
  for (const HalfCommit& half : halves) {
    if (!index.dropped.contains(half.partner) || index.tables.erase(half.partner) == 0) continue;
    notes.push_back(std::format(
        "leaving out {}, which was dropped, and which the backup has only from before a commit "
        "that it shares with {}; name it to restore it as it was then, or back up to a new folder "
        "before the name is used again",
        half.partner, half.table));
  }
  return notes;
}

}  // namespace lacuna::publish
