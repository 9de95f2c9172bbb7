#include <algorithm>
#include <atomic>
#include <set>
#include <utility>

#include "backup/backup.h"
#include "backup/partners.h"
#include "backup/tag_names.h"
#include "base/parallel.h"
#include "base/text.h"
#include "format/tree/page_search.h"
#include "format/tree/tree.h"
#include "net/restore_wire.h"
#include "net/wire_json.h"
#include "publish/head/table.h"
#include "publish/input/filter_upload.h"

namespace lacuna::backup {
namespace {

constexpr auto kHeadPatience = std::chrono::seconds(10);
constexpr size_t kPagesAtOnce = 256;
constexpr int kAttemptsMax = 3;

using Versions = std::vector<net::Version>;

using Partners = std::map<std::string, uint64_t>;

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

Status CheckNoHalfCommit(const BackupIndex& index) {
  LACUNA_ASSIGN(const std::vector<HalfCommit> halves, FindHalfCommits(index));
  if (halves.empty()) return {};
  const auto& [table, partner, number, is_other_table] = halves.front();
  const std::string has =
      is_other_table ? "only as an earlier table of that name"
                     : std::format("only up to version {}", index.tables.at(partner).size());
  return Fail(Code::kConflict, Reason::kOtherHistory,
              "the backup has {0} {1}, and {2} has a commit that it shares with "
              "{0}@{3}, so nothing was restored; name the tables without {0}, and restore that one "
              "afterwards if half of that commit will do",
              partner, has, table, number);
}

// Leaves in `index` only the tables that it is for.
Result<net::RestoreRequest> RequestFor(BackupIndex& index, const std::vector<std::string>& tables,
                                       std::vector<std::string>& notes) {
  const bool lacks_states = std::ranges::any_of(
      index.tables, [&](const auto& table) { return index.states[table.first].empty(); });
  std::map<std::string, Partners> partners;
  if (lacks_states) partners = PartnersByIds(index);
  if (tables.empty()) {
    LACUNA_ASSIGN(notes, LeaveOutDropped(index));
  } else {
    std::erase_if(index.tables,
                  [&](const auto& table) { return std::ranges::count(tables, table.first) == 0; });
  }
  LACUNA_TRY(CheckNoHalfCommit(index));
  net::RestoreRequest request;
  for (const auto& [name, versions] : index.tables) {
    net::RestoreRequest::Table& table = request.tables.emplace_back(Describe(versions));
    table.state = index.states[name];
    if (table.state.empty()) table.partners = partners[name];
  }
  for (const auto& [name, whole] : index.tags) {
    net::Tag tag = whole;
    std::erase_if(tag.versions,
                  [&](const auto& token) { return !index.tables.contains(token.table); });
    if (!tag.versions.empty()) {
      request.tags.push_back(std::move(tag));
    } else if (tables.empty()) {
      request.removed_tags.push_back(whole);  // Its name stays taken for the tables left out.
    }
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

Status Upload(net::Tier& tier, const BackupFolder& folder, const Blobs& blobs,
              const publish::Workspace& workspace, BackupTally& tally) {
  const std::string& table = tally.head.table;
  std::vector<net::BlobId> files;
  files.reserve(blobs.files.size());
  for (const Digest& id : blobs.files) files.push_back({net::BlobKind::kFile, id});
  LACUNA_ASSIGN(const std::vector<bool> present, tier.Claim(table, files));
  std::atomic<uint64_t> bytes = 0;
  LACUNA_TRY(ParallelFor(files.size(), workspace.jobs, [&](size_t i) -> Status {
    if (present[i]) return {};
    const Digest& id = files[i].digest;
    const Result<publish::FetchedFile> opened = folder.OpenFile(table, id);
    std::string remade;
    if (!opened.ok()) {
      // A backup by 0.3.0 has no filter files.
      const auto of = blobs.made_of.find(id);
      if (of == blobs.made_of.end()) return opened.error();
      LACUNA_ASSIGN(const publish::FetchedFile data, folder.OpenFile(table, of->second));
      LACUNA_ASSIGN(remade, publish::RemakeFilterFile(id, *data.file, of->second, workspace));
    }
    LACUNA_ASSIGN(const format::ByteSource file, opened.ok() ? format::ByteSource::Of(*opened->file)
                                                             : format::ByteSource::Of(remade));
    bytes += file.size;
    const Status sent = tier.PutFile(table, id, file.size, file.read);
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

// What the tier has under the name of one of a backup's tables.
struct Counterpart {
  uint64_t head = 0;  // 0 unless it has the backup's history
  Versions shared;    // the backup's, of which those have expired that have on either side
  Status verdict;     // A failure unless it has every version that the backup has, or none.
};

Result<Counterpart> FindCounterpart(net::Tier& tier, const Versions& versions) {
  const format::Token& head = versions.back().token;
  const auto ask = [&](bool waits) {
    return tier.Heads({.tables = {{head.table, head}}},
                      {.deadline = After(kHeadPatience), .waits_for_catalog = waits});
  };
  Result<net::HeadsReply> reply = ask(/*waits=*/false);
  if (!reply && reply.error().reason == Reason::kCatalogUnavailable) {
    // The catalog may have the table, and no origin its older records.
    LACUNA_TRY(StageHistory(tier, versions));
    reply = ask(/*waits=*/true);
  }
  LACUNA_TRY(reply);
  const net::HeadsReply::Found& found = reply->tables.front();
  if (!found.version && !found.dropped) return Counterpart();
  if (!found.version || !found.descends) {
    return Counterpart{
        .verdict = Fail(Code::kConflict, Reason::kTableExists,
                        "the tier has {} table {}, so no table was restored; restore onto an empty "
                        "tier, or name the other tables",
                        found.dropped ? "dropped a" : "another", head.table)};
  }
  Counterpart counterpart{found.version->token.number, versions};
  LACUNA_ASSIGN(const Versions theirs, tier.History(head.table, {head.number, head.number}));
  for (const net::Version& version : theirs) {
    net::Version& ours = counterpart.shared.at(version.token.number - 1);
    if (!version.expired || std::exchange(ours.expired, true) || !counterpart.verdict) continue;
    counterpart.verdict =
        Fail(Code::kConflict, Reason::kTableExists,
             "the tier has a table {0}, whose version {1} has {2}, so no table was restored; to "
             "get that version back, restore onto a cluster from `lacuna cluster up`, export it, "
             "and publish the export with --replace-all or as a new table",
             head.table, version.token.number, version.dropped ? "been dropped" : "expired");
  }
  return counterpart;
}

// A tag that was removed from tables which the tier has must not keep the others out.
void LeaveOutRemovedTags(const net::TagList& tags, const std::map<std::string, Counterpart>& theirs,
                         net::RestoreRequest& request, std::vector<std::string>& notes) {
  if (std::ranges::all_of(theirs, [](const auto& table) { return table.second.head > 0; })) return;
  const auto is_there = [&](const format::Token& token) { return theirs.at(token.table).head > 0; };
  std::erase_if(request.tags, [&](const net::Tag& tag) {
    if (std::ranges::count(tags.removed, tag.name, &net::Tag::name) == 0 ||
        std::ranges::none_of(tag.versions, is_there))
      return false;
    notes.push_back(std::format("the tag {} has since been removed, and stays so", tag.name));
    return true;
  });
}

Result<std::vector<format::FileEntry>> FilesOfLatest(net::Tier& tier, const std::string& name) {
  publish::Table table(tier, name, "");
  LACUNA_ASSIGN(const publish::Snapshot latest, table.Open(""));
  return format::ListFiles(latest.root.tree, table);
}

// Leaves out what is under the pages in `seen`, since versions share most of theirs.
Status AddFiles(publish::Table& table, const net::Version& version, std::set<Digest>& seen,
                std::set<Digest>& files) {
  LACUNA_ASSIGN(const publish::Snapshot snapshot, table.Open(version));
  std::vector<Digest> level;
  if (snapshot.root.tree.files) level.push_back(*snapshot.root.tree.files);
  std::set<Digest> opened;
  while (!level.empty()) {
    std::erase_if(level, [&](const Digest& id) { return seen.contains(id); });
    opened.insert(level.begin(), level.end());
    LACUNA_ASSIGN(const auto pages, format::LoadPages(std::exchange(level, {}), table));
    for (const format::PagePtr& page : pages) {
      for (const auto& child : page->children()) level.push_back(child.page);
      for (const auto& file : page->files()) {
        for (const Digest& id : file.entry.sealed_ids()) files.insert(id);
      }
    }
  }
  seen.merge(opened);
  return {};
}

// Of the versions after `saved` that have not expired, as far as their lists are not lost.
Result<std::set<Digest>> FilesAfter(net::Tier& tier, const format::Token& saved, uint64_t head) {
  publish::Table table(tier, saved.table, "");
  LACUNA_ASSIGN(const Versions versions, tier.History(saved.table, {head, head - saved.number}));
  std::set<Digest> seen;
  std::set<Digest> files;
  for (const net::Version& version : versions) {
    const Status added = version.expired ? Status() : AddFiles(table, version, seen, files);
    if (!added && added.error().code != Code::kMissing) return added.error();
  }
  return files;
}

// Puts back what the origins have lost of a table, though the restore is to be refused.
Status Mend(net::Tier& tier, const BackupFolder& folder, const Versions& versions,
            const Counterpart& counterpart, const publish::Workspace& workspace) {
  BackupTally tally{versions.back().token};
  LACUNA_ASSIGN(Blobs blobs, folder.Walk(counterpart.shared));
  if (counterpart.head > versions.size()) {
    // Later versions have some of the pages and files of those that the tier has let go.
    LACUNA_ASSIGN(const Blobs saved, folder.Walk(versions));
    LACUNA_TRY(UploadPages(tier, folder, tally.head.table, saved.pages));
    std::set<Digest> spare(saved.files.begin(), saved.files.end());
    for (const Digest& id : blobs.files) spare.erase(id);
    LACUNA_ASSIGN(const std::set<Digest> later, FilesAfter(tier, tally.head, counterpart.head));
    std::ranges::set_intersection(spare, later, std::back_inserter(blobs.files));
    blobs.made_of.insert(saved.made_of.begin(), saved.made_of.end());
  }
  LACUNA_TRY(Upload(tier, folder, blobs, workspace, tally));
  if (tally.files_copied > 0) {
    workspace.note(std::format("put back {} that the origins had lost of {}",
                               Count(tally.files_copied, "file"), tally.head.table));
  }
  return {};
}

// No commit can follow a version whose list of files is lost, not even a rollback.
Status CheckLatestIsThere(net::Tier& tier, const format::Token& restored, uint64_t latest) {
  const auto files = FilesOfLatest(tier, restored.table);
  if (files || files.error().code != Code::kMissing) return files.status();
  return Fail(Code::kConflict, Reason::kOtherHistory,
              "the backup's versions are on the tier, but {0} can't be used, since the origins "
              "have lost the later {0}@{1}. Stop all origins and the catalog, empty them all, and "
              "restore again; or export {0} --at {2}, drop it, and publish the export",
              restored.table, latest, restored.number);
}

}  // namespace

Result<std::vector<BackupTally>> Restore(net::Tier& tier, BackupPlace& place,
                                         const std::vector<std::string>& tables,
                                         const publish::Workspace& workspace) {
  LACUNA_ASSIGN(const BackupFolder folder, BackupFolder::OpenToRead(place));
  LACUNA_ASSIGN(BackupIndex index, folder.ReadIndex());
  for (const std::string& table : tables) {
    if (index.tables.contains(table)) continue;
    return Fail(Code::kNotFound, Reason::kNoSuchTable, "{} has no table '{}'", place.where(),
                Printable(table));
  }
  std::vector<std::string> notes;
  LACUNA_ASSIGN(net::RestoreRequest request, RequestFor(index, tables, notes));
  // Before any long upload: an empty request needs the same right as the real one.
  LACUNA_TRY(tier.PostInTurn(net::kRestorePath, net::Encode(net::RestoreRequest())));
  LACUNA_ASSIGN(const net::TagList their_tags, tier.Tags());
  std::ranges::move(RenameTakenTags(their_tags, request.tags, request.removed_tags),
                    std::back_inserter(notes));
  std::map<std::string, Counterpart> theirs;
  Status verdict;
  for (const auto& [table, versions] : index.tables) {
    tier.SetStage(table, net::kRestoreStage);
    LACUNA_ASSIGN(theirs[table], FindCounterpart(tier, versions));
    if (verdict) verdict = theirs[table].verdict;
  }
  if (!verdict) {
    for (const auto& [table, counterpart] : theirs) {
      if (counterpart.head > 0)
        LACUNA_TRY(Mend(tier, folder, index.tables[table], counterpart, workspace));
    }
    return verdict.error();
  }

  LeaveOutRemovedTags(their_tags, theirs, request, notes);

  // Also of a table that the tier has, since the origins may have lost its files.
  std::vector<BackupTally> tallies;
  for (const auto& [table, versions] : index.tables) {
    BackupTally& tally = tallies.emplace_back(versions.back().token);
    tally.versions = std::ranges::count(versions, false, &net::Version::expired);
    tally.followed = theirs[table].head > versions.size();
    LACUNA_ASSIGN(const Blobs blobs, folder.Walk(versions));
    LACUNA_TRY(Upload(tier, folder, blobs, workspace, tally));
  }
  // Both calls must reach one origin, and the client may turn to another between them.
  for (int attempt = 1;; ++attempt) {
    for (const auto& [table, versions] : index.tables) {
      if (theirs[table].head == 0) LACUNA_TRY(StageHistory(tier, versions));
    }
    const Status restored = tier.PostInTurn(net::kRestorePath, net::Encode(request));
    if (restored) break;
    if (restored.error().reason != Reason::kHistoryNotStaged || attempt == kAttemptsMax)
      return restored.error();
  }
  std::ranges::for_each(notes, workspace.note);
  for (const BackupTally& tally : tallies) {
    if (tally.followed)
      LACUNA_TRY(CheckLatestIsThere(tier, tally.head, theirs[tally.head.table].head));
  }
  return tallies;
}

}  // namespace lacuna::backup
