#include <algorithm>
#include <atomic>
#include <set>

#include "base/parallel.h"
#include "base/text.h"
#include "net/restore_wire.h"
#include "net/wire_json.h"
#include "publish/backup/backup.h"

namespace lacuna::publish {
namespace {

constexpr auto kHeadPatience = std::chrono::seconds(10);
constexpr size_t kPagesAtOnce = 256;

using Versions = std::vector<net::Version>;

using Partners = std::map<std::string, uint64_t>;

// A part of net::HeadsReply::Found::state.
struct Shared {
  Partners partners;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Shared, partners)

net::RestoreRequest::Table Describe(const Versions& versions) {
  net::RestoreRequest::Table table{.head = versions.back().token};
  for (const net::Version& version : versions) {
    const uint64_t number = version.token.number;
    if (version.expired) table.expired_below = number + 1;
    if (version.kept && !version.expired) table.kept.push_back(number);
    if (version.dropped && table.dropped_through + 1 == number) {
      table.dropped_through = number;
    } else if (version.dropped) {
      net::AddToRuns(number, table.dropped);
    }
  }
  for (uint64_t number = 1; number < table.expired_below; ++number) {
    if (!versions[number - 1].expired) net::AddToRuns(number, table.spared);
  }
  return table;
}

// For a backup without the tables' states. The parts of one commit have one id and one time.
std::map<std::string, Partners> PartnersByIds(const BackupIndex& index) {
  std::map<std::pair<int64_t, std::string_view>, std::vector<const format::Token*>> commits;
  for (const auto& [table, versions] : index.tables) {
    for (const net::Version& version : versions) {
      commits[{version.time_ms, version.commit_id}].push_back(&version.token);
    }
  }
  std::map<std::string, Partners> partners;
  for (const auto& [commit, parts] : commits) {
    for (const format::Token* part : parts) {
      for (const format::Token* other : parts) {
        if (other->table != part->table) partners[part->table][other->table] = other->number;
      }
    }
  }
  return partners;
}

// A folder keeps a table as it was when it was last backed up, which the others may have passed.
Status CheckNoHalfCommit(const std::string& table, const std::string& state,
                         const BackupIndex& index) {
  LACUNA_ASSIGN(const Shared shared, net::FromJson<Shared>(state));
  for (const auto& [partner, number] : shared.partners) {
    const auto found = index.tables.find(partner);
    if (found == index.tables.end() || found->second.size() >= number) continue;
    return Fail(
        Code::kConflict, Reason::kOtherHistory,
        "the backup has {0} only up to version {1}, and {2} has a commit that it shares with "
        "{0}@{3}, so nothing was restored; name the tables without {0}, and restore that one "
        "afterwards if half of that commit will do",
        partner, found->second.size(), table, number);
  }
  return {};
}

Result<net::RestoreRequest> RequestFor(BackupIndex& index, const std::vector<std::string>& tables) {
  const bool lacks_states = std::ranges::any_of(
      index.tables, [&](const auto& table) { return index.states[table.first].empty(); });
  std::map<std::string, Partners> partners;
  if (lacks_states) partners = PartnersByIds(index);
  std::erase_if(index.tables, [&](const auto& table) {
    return !tables.empty() && std::ranges::count(tables, table.first) == 0;
  });
  net::RestoreRequest request;
  for (const auto& [name, versions] : index.tables) {
    net::RestoreRequest::Table& table = request.tables.emplace_back(Describe(versions));
    table.state = index.states[name];
    if (table.state.empty()) {
      table.partners = partners[name];
    } else {
      LACUNA_TRY(CheckNoHalfCommit(name, table.state, index));
    }
  }
  for (auto& [name, tag] : index.tags) {
    std::erase_if(tag.versions,
                  [&](const auto& token) { return !index.tables.contains(token.table); });
    request.tags.push_back(tag);
  }
  for (const auto& [name, tag] : index.removed_tags) request.removed_tags.push_back(tag);
  return request;
}

Status UploadPages(net::Tier& tier, const BackupFolder& folder, const std::string& table,
                   std::span<const Digest> ids) {
  for (size_t first = 0; first < ids.size(); first += kPagesAtOnce) {
    const size_t count = std::min(kPagesAtOnce, ids.size() - first);
    LACUNA_ASSIGN(const auto pages, folder.ReadPages(table, ids.subspan(first, count)));
    LACUNA_TRY(tier.PutMetadata(table, std::vector<std::string_view>(pages.begin(), pages.end())));
  }
  return {};
}

Status Upload(net::Tier& tier, const BackupFolder& folder, const Versions& versions,
              const Workspace& workspace, BackupTally& tally) {
  const std::string& table = tally.head.table;
  LACUNA_ASSIGN(const Blobs blobs, folder.Walk(versions));
  std::vector<net::BlobId> files;
  files.reserve(blobs.files.size());
  for (const Digest& id : blobs.files) files.push_back({net::BlobKind::kFile, id});
  LACUNA_ASSIGN(const std::vector<bool> present, tier.Claim(table, files));
  std::atomic<uint64_t> bytes = 0;
  LACUNA_TRY(ParallelFor(files.size(), workspace.jobs, [&](size_t i) -> Status {
    if (present[i]) return {};
    LACUNA_ASSIGN(const FetchedFile opened, folder.OpenFile(table, files[i].digest));
    const File& file = *opened.file;
    LACUNA_ASSIGN(const FileInfo info, file.Stat());
    bytes += info.size;
    const auto read = [&](uint64_t offset, std::span<char> to) { return file.Read(offset, to); };
    const Status sent = tier.PutFile(table, files[i].digest, info.size, read);
    return sent ? sent : WithContext(folder.PathOf(table, files[i]), sent.error());
  }));
  tally.files_copied = std::ranges::count(present, false);
  tally.bytes_copied = bytes;
  return UploadPages(tier, folder, table, blobs.pages);
}

Status StageHistory(net::Tier& tier, const Versions& versions) {
  for (size_t first = 0; first < versions.size(); first += net::kHistoryPageMax) {
    const auto page = std::span(versions).subspan(first);
    const net::HistoryReply history{
        {page.begin(), page.begin() + std::min(page.size(), net::kHistoryPageMax)}};
    LACUNA_TRY(tier.PostInTurn(net::kStageHistoryPath, net::Encode(history)));
  }
  return {};
}

// The number of the table's head on the tier, or 0. Fails unless the tier has every version that
// the backup has, as after an earlier run, or none.
Result<uint64_t> HeadOnTier(net::Tier& tier, const Versions& versions) {
  const format::Token& head = versions.back().token;
  const auto ask = [&] {
    return tier.Heads({.tables = {{head.table, head}}}, {After(kHeadPatience)});
  };
  Result<net::HeadsReply> reply = ask();
  if (!reply && reply.error().reason == Reason::kCatalogUnavailable) {
    // The catalog may have the table, and no origin its older records.
    LACUNA_TRY(StageHistory(tier, versions));
    reply = ask();
  }
  LACUNA_TRY(reply);
  const net::HeadsReply::Found& found = reply->tables.front();
  if (!found.version && !found.dropped) return 0;
  if (!found.version || !found.descends) {
    return Fail(Code::kConflict, Reason::kTableExists,
                "the tier has {} table {}, so nothing was restored; restore onto an empty tier, or "
                "name the other tables",
                found.dropped ? "dropped a" : "another", head.table);
  }
  LACUNA_ASSIGN(const Versions theirs, tier.History(head.table, {head.number, head.number}));
  for (const net::Version& version : theirs) {
    if (!version.expired || versions.at(version.token.number - 1).expired) continue;
    return Fail(Code::kConflict, Reason::kTableExists,
                "the tier has a table {0}, whose version {1} has {2}, so nothing was restored; to "
                "get it back, restore onto a cluster from `lacuna cluster up`, export it, and "
                "publish the export",
                head.table, version.token.number, version.dropped ? "been dropped" : "expired");
  }
  return found.version->token.number;
}

}  // namespace

Result<std::vector<BackupTally>> Restore(net::Tier& tier, BackupPlace& place,
                                         const std::vector<std::string>& tables,
                                         const Workspace& workspace) {
  const BackupFolder folder = BackupFolder::OpenToRead(place);
  LACUNA_ASSIGN(BackupIndex index, folder.ReadIndex());
  for (const std::string& table : tables) {
    if (index.tables.contains(table)) continue;
    return Fail(Code::kNotFound, Reason::kNoSuchTable, "{} has no table '{}'", place.where(),
                Printable(table));
  }
  LACUNA_ASSIGN(const net::RestoreRequest request, RequestFor(index, tables));
  // Before any long upload: an empty request needs the same right as the real one.
  LACUNA_TRY(tier.PostInTurn(net::kRestorePath, net::Encode(net::RestoreRequest())));
  std::map<std::string, uint64_t> heads;
  for (const auto& [table, versions] : index.tables) {
    LACUNA_ASSIGN(heads[table], HeadOnTier(tier, versions));
  }

  // Also of a table that the tier has, since the origins may have lost its files.
  std::vector<BackupTally> tallies;
  for (const auto& [table, versions] : index.tables) {
    BackupTally& tally = tallies.emplace_back(versions.back().token);
    tally.versions = std::ranges::count(versions, false, &net::Version::expired);
    tally.followed = heads[table] > versions.size();
    LACUNA_TRY(Upload(tier, folder, versions, workspace, tally));
  }
  for (const auto& [table, versions] : index.tables) {
    if (heads[table] == 0) LACUNA_TRY(StageHistory(tier, versions));
  }
  LACUNA_TRY(tier.PostInTurn(net::kRestorePath, net::Encode(request)));
  return tallies;
}

}  // namespace lacuna::publish
