#include "publish/backup/backup.h"

#include <algorithm>
#include <atomic>
#include <set>

#include "base/parallel.h"
#include "format/file_check.h"
#include "publish/head/download.h"

namespace lacuna::publish {
namespace {

constexpr auto kHeadPatience = std::chrono::seconds(10);
// A version that expires while it is being copied takes its blobs with it.
constexpr int kAttemptsMax = 3;

Result<bool> IsSound(const BackupFolder& folder, const std::string& table, const Digest& id) {
  const Result<FetchedFile> opened = folder.OpenFile(table, id);
  if (!opened && !IsLost(opened.error())) return opened.error();
  if (!opened) return false;
  const auto bytes = format::ByteSource::Of(*opened->file);
  return bytes && format::CheckFile(*bytes, id);
}

// The tier does not say which versions of a dropped table had expired, but some can't have.
void ShowAgain(const net::HeadsReply::Found& table, net::Version& version) {
  const uint64_t number = version.token.number;
  const auto has_it = [&](const auto& run) { return run.first <= number && number <= run.second; };
  version.dropped = number <= table.freed_through || std::ranges::any_of(table.freed, has_it);
  version.expired =
      version.dropped || (number != table.undoable && !version.kept && version.tags.empty());
}

class Backer {
 public:
  Backer(net::Tier& tier, const BackupFolder& folder, const BackupRequest& request,
         const Workspace& workspace)
      : tier_(tier), folder_(folder), request_(request), workspace_(workspace) {}

  Result<std::vector<BackupTally>> Run() {
    Result<BackupIndex> earlier = folder_.ReadIndex();
    if (!earlier && earlier.error().reason != Reason::kNotABackup) return earlier.error();
    BackupIndex index = earlier ? *std::move(earlier) : BackupIndex();
    LACUNA_ASSIGN(const std::vector<format::Token> heads, Heads(index));
    std::vector<BackupTally> tallies;
    std::map<std::string, Blobs> needed;
    for (const format::Token& head : heads) {
      std::vector<net::Version>& versions = index.tables[head.table];
      LACUNA_ASSIGN(versions, History(head, versions));
      if (versions.back().expired) {
        return Fail(Code::kMissing, Reason::kNotHere, "{} expired as the backup began",
                    head.ToString());
      }
      LACUNA_ASSIGN(tallies.emplace_back(), Copy(versions, needed[head.table]));
    }
    if (request_.tables.empty()) LACUNA_TRY(CopyDropped(index, needed));
    LACUNA_TRY(UpdateTags(needed, index));
    LACUNA_TRY(folder_.WriteIndex(index));
    for (const auto& [table, blobs] : needed) {
      if (request_.prune) LACUNA_TRY(folder_.Prune(table, blobs));
    }
    for (const auto& [table, versions] : index.tables) {
      if (request_.verify && request_.tables.empty() && !needed.contains(table)) {
        LACUNA_TRY(VerifyAlone(versions));
      }
    }
    return tallies;
  }

 private:
  Result<std::vector<format::Token>> Heads(BackupIndex& index) {
    net::HeadsRequest request{.all = request_.tables.empty(), .with_state = true};
    for (const std::string& table : std::set(request_.tables.begin(), request_.tables.end())) {
      request.tables.push_back({table});
    }
    LACUNA_ASSIGN(const net::HeadsReply reply, tier_.Heads(request, {After(kHeadPatience)}));
    std::vector<format::Token> heads;
    for (const net::HeadsReply::Found& found : reply.tables) {
      if (!found.version) return Table(tier_, found.table, "").Resolve("").error();
      heads.push_back(found.version->token);
      index.states[found.table] = found.state;
    }
    if (!request.all) return heads;
    // A table that is stopped is left out of every list, which must not pass for a whole backup.
    LACUNA_ASSIGN(const net::ClusterStatus status, tier_.GetClusterStatus());
    for (const net::OriginStatus& origin : status.origins) {
      if (origin.conflicts.empty()) continue;
      return Fail(Code::kConflict, Reason::kTableConflict,
                  "a table is stopped, as `lacuna cluster status` shows; name the others to back "
                  "them up without it");
    }
    return heads;
  }

  Result<std::vector<net::Version>> History(const format::Token& head,
                                            const std::vector<net::Version>& earlier) {
    LACUNA_ASSIGN(std::vector<net::Version> versions,
                  tier_.History(head.table, {head.number, head.number}));
    std::ranges::reverse(versions);
    if (earlier.size() > versions.size() ||
        (!earlier.empty() && earlier.back().token != versions[earlier.size() - 1].token)) {
      return Fail(
          Code::kConflict, Reason::kOtherHistory,
          "{} has {}, which the tier lacks, so nothing was changed; back up to a new folder",
          folder_.where(), earlier.back().token.ToString());
    }
    for (size_t i = 0; i < earlier.size(); ++i) {
      net::Version& version = versions[i];
      // A dropped table stays as it was, whether or not its name has been used again.
      if (earlier[i].expired || (request_.prune && !version.dropped)) continue;
      if (version.dropped) version.kept = earlier[i].kept;
      version.expired = version.dropped = false;
    }
    return versions;
  }

  Result<BackupTally> Copy(const std::vector<net::Version>& versions, Blobs& blobs) {
    BackupTally tally{.head = versions.back().token};
    Table table(tier_, tally.head.table, "");
    const auto fetch_pages = [&](std::span<const Digest> ids) -> Result<std::vector<std::string>> {
      std::vector<net::BlobId> wanted;
      for (const Digest& id : ids) wanted.push_back({net::BlobKind::kPage, id});
      std::vector<std::string> pages(ids.size());
      LACUNA_TRY(tier_.GetMetadata(table.name(), wanted, [&](size_t i, std::string bytes) {
        pages[i] = std::move(bytes);
        return Status();
      }));
      return pages;
    };
    LACUNA_ASSIGN(const std::set<net::BlobId> present, folder_.ListBlobs(table.name()));
    LACUNA_ASSIGN(blobs, folder_.Walk(versions, fetch_pages, present));
    std::atomic<uint64_t> files = 0;
    std::atomic<uint64_t> bytes = 0;
    LACUNA_TRY(ParallelFor(blobs.files.size(), workspace_.jobs, [&](size_t i) -> Status {
      const net::BlobId blob{net::BlobKind::kFile, blobs.files[i]};
      bool sound = present.contains(blob);
      if (sound && request_.verify) {
        LACUNA_ASSIGN(sound, IsSound(folder_, table.name(), blob.digest));
      }
      if (sound) return {};
      const format::FileEntry entry{.id = blob.digest};
      LACUNA_ASSIGN(const auto footers, table.Footers({&entry, 1}));
      const uint64_t size = footers.front()->footer_offset() + footers.front()->bytes().size();
      ++files;
      bytes += size;
      return folder_.WriteBlob(table.name(), blob, size,
                               [&](File& out) { return Download(table, footers.front(), out); });
    }));
    tally.versions = std::ranges::count(versions, false, &net::Version::expired);
    tally.files_copied = files;
    tally.bytes_copied = bytes;
    return tally;
  }

  // Until its grace ends, a dropped table of the folder's is kept up with those that share its
  // commits.
  Status CopyDropped(BackupIndex& index, std::map<std::string, Blobs>& needed) {
    net::HeadsRequest request{.with_state = true};
    const net::Identity identity = tier_.options().tls->identity();
    for (const auto& [table, versions] : index.tables) {
      if (needed.contains(table) || !identity.MayRead(table)) continue;
      request.tables.push_back({table, versions.back().token});
    }
    if (request.tables.empty()) return {};
    LACUNA_ASSIGN(const net::HeadsReply reply, tier_.Heads(request, {After(kHeadPatience)}));
    for (const net::HeadsReply::Found& found : reply.tables) {
      std::vector<net::Version>& versions = index.tables[found.table];
      if (!found.dropped || !found.descends || found.undoable < versions.size()) continue;
      LACUNA_ASSIGN(const auto newest, tier_.History(found.table, {.limit = 1}));
      if (newest.front().token.number != found.undoable) continue;
      LACUNA_ASSIGN(std::vector<net::Version> later, History(newest.front().token, versions));
      std::ranges::copy(versions, later.begin());
      for (net::Version& version : std::span(later).subspan(versions.size()))
        ShowAgain(found, version);
      Blobs blobs;
      const Status copied = Copy(later, blobs).status();
      // It may have been dropped for having lost a file. It then stays as it was.
      if (!copied &&
          (copied.error().code == Code::kMissing || copied.error().code == Code::kCorrupt))
        continue;
      LACUNA_TRY(copied);
      versions = std::move(later);
      index.states[found.table] = found.state;
      needed[found.table] = std::move(blobs);
    }
    return {};
  }

  // For a table that the tier can no longer supply.
  Status VerifyAlone(const std::vector<net::Version>& versions) const {
    const std::string& table = versions.front().token.table;
    const auto check = [&]() -> Status {
      LACUNA_ASSIGN(const Blobs blobs, folder_.Walk(versions));
      return ParallelFor(blobs.files.size(), workspace_.jobs, [&](size_t i) -> Status {
        LACUNA_ASSIGN(const bool sound, IsSound(folder_, table, blobs.files[i]));
        if (sound) return {};
        return Fail(Code::kCorrupt, Reason::kDamagedBackup, "{} is damaged",
                    folder_.PathOf(table, {net::BlobKind::kFile, blobs.files[i]}));
      });
    };
    const Status checked = check();
    if (checked) return {};
    return WithContext(
        std::format("the other tables are backed up, but the tier can't mend {}", table),
        checked.error());
  }

  // The tier's word holds for the tables that were just copied. A tag keeps what it has of others.
  Status UpdateTags(const std::map<std::string, Blobs>& copied, BackupIndex& index) {
    for (auto& [name, tag] : index.tags) {
      std::erase_if(tag.versions, [&](const auto& token) { return copied.contains(token.table); });
    }
    LACUNA_ASSIGN(const net::TagList tags, tier_.Tags());
    for (const net::Tag& tag : tags.tags) {
      const auto is_later = [&](const format::Token& token) {
        return copied.contains(token.table) && token.number > index.tables[token.table].size();
      };
      if (std::ranges::any_of(tag.versions, is_later)) continue;
      net::Tag& ours = index.tags[tag.name];
      ours = {tag.name, ours.versions, tag.time_ms, tag.publisher};
      std::ranges::copy_if(tag.versions, std::back_inserter(ours.versions),
                           [&](const auto& token) { return copied.contains(token.table); });
    }
    std::erase_if(index.tags, [](const auto& tag) { return tag.second.versions.empty(); });
    for (const net::Tag& tag : tags.removed) {
      index.tags.erase(tag.name);
      index.removed_tags[tag.name] = tag;
    }
    for (const net::Tag& tag : tags.tags) {
      if (index.tags.contains(tag.name)) {
        index.removed_tags.erase(tag.name);
      } else if (request_.tables.empty()) {
        index.removed_tags[tag.name] = tag;  // Its tables were dropped, or it is too new.
      }
    }
    return {};
  }

  net::Tier& tier_;
  const BackupFolder& folder_;
  const BackupRequest& request_;
  const Workspace& workspace_;
};

}  // namespace

Result<std::vector<BackupTally>> Backup(net::Tier& tier, BackupPlace& place,
                                        const BackupRequest& request, const Workspace& workspace) {
  LACUNA_ASSIGN(const BackupFolder folder, BackupFolder::OpenToWrite(place));
  for (int attempt = 1;; ++attempt) {
    auto tallies = Backer(tier, folder, request, workspace).Run();
    if (tallies || tallies.error().reason != Reason::kNotHere || attempt == kAttemptsMax) {
      return tallies;
    }
  }
}

}  // namespace lacuna::publish
