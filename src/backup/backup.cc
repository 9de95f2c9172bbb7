#include "backup/backup.h"

#include <algorithm>
#include <atomic>
#include <set>
#include <utility>

#include "backup/partners.h"
#include "backup/tag_names.h"
#include "base/parallel.h"
#include "format/file_check.h"
#include "net/wire_json.h"
#include "publish/head/download.h"

namespace lacuna::backup {
namespace {

constexpr auto kHeadPatience = std::chrono::seconds(10);
// A version that expires while it is being copied takes its blobs with it.
constexpr int kAttemptsMax = 3;

Result<bool> IsSound(const BackupFolder& folder, const std::string& table, const Digest& id) {
  const Result<publish::FetchedFile> opened = folder.OpenFile(table, id);
  if (!opened && !IsLost(opened.error())) return opened.error();
  if (!opened) return false;
  const auto bytes = format::ByteSource::Of(*opened->file);
  return bytes && format::CheckFile(*bytes, id);
}

using Found = net::HeadsReply::Found;
using Versions = std::vector<net::Version>;

// Parts of Found::state.
struct Drop {
  uint64_t through = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Drop, through)
struct Retention {
  std::vector<Drop> drops;
  std::set<uint64_t> kept;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Retention, drops, kept)
struct State {
  Retention retention;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(State, retention)

// Of each dropped table in its grace, the last version and the tagged and kept ones are to be
// copied, and its marks are the tier's. Returns whether `versions` did not show one to be copied.
Result<bool> ShowDropsInGrace(const Found& table, Versions& versions) {
  if (table.undoable == 0 || table.state.empty()) return false;
  LACUNA_ASSIGN(const State state, net::FromJson<State>(table.state));
  bool shows_more = false;
  for (net::Version& version : versions) {
    const uint64_t number = version.token.number;
    const auto has_it = [&](const auto& run) {
      return run.first <= number && number <= run.second;
    };
    if (number <= table.freed_through || std::ranges::any_of(table.freed, has_it)) continue;
    version.kept = state.retention.kept.contains(number);
    if (!version.dropped) continue;
    const bool is_last = std::ranges::count(state.retention.drops, number, &Drop::through) > 0;
    version.dropped = false;
    version.expired = !is_last && !version.kept && version.tags.empty();
    shows_more = shows_more || !version.expired;
  }
  return shows_more;
}

// A table may have been dropped for having lost a file, which must not stop every backup.
bool IsBeyondCopying(const Error& error) {
  if (error.reason == Reason::kBucketUnreachable) return false;
  return error.code == Code::kMissing || error.code == Code::kCorrupt;
}

bool IsGone(const Status& status) { return !status && status.error().reason == Reason::kNotHere; }

struct Copied {
  std::atomic<uint64_t> files = 0;
  std::atomic<uint64_t> bytes = 0;
};

class Backer {
 public:
  Backer(net::Tier& tier, const BackupFolder& folder, const BackupRequest& request,
         const publish::Workspace& workspace)
      : tier_(tier), folder_(folder), request_(request), workspace_(workspace) {}

  Result<std::vector<BackupTally>> Run() {
    Result<BackupIndex> earlier = folder_.ReadIndex();
    if (!earlier && earlier.error().reason != Reason::kNotABackup) return earlier.error();
    BackupIndex index = earlier ? *std::move(earlier) : BackupIndex();
    LACUNA_ASSIGN(const std::vector<Found> tables, Heads(index));
    std::vector<BackupTally> tallies;
    std::map<std::string, Blobs> needed;
    for (const Found& found : tables) {
      if (found.version) {
        LACUNA_ASSIGN(tallies.emplace_back(), CopyListed(found, index, needed[found.table]));
      } else {
        LACUNA_TRY(CopyDropped(found, index, needed));
      }
    }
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
    LACUNA_TRY(NoteHalfCommits(std::move(index)));
    return tallies;
  }

 private:
  // Those to copy, and the folder's that have been dropped.
  Result<std::vector<Found>> Heads(const BackupIndex& index) {
    net::HeadsRequest request{.all = request_.tables.empty(), .with_state = true};
    for (const std::string& table : std::set(request_.tables.begin(), request_.tables.end())) {
      request.tables.push_back({table});
    }
    LACUNA_ASSIGN(net::HeadsReply reply, tier_.Heads(request, {After(kHeadPatience)}));
    std::set<std::string> seen;
    for (const Found& found : reply.tables) {
      if (!found.version && !request.all)
        return publish::Table(tier_, found.table, "").Resolve("").error();
      if (found.version || !index.tables.contains(found.table)) seen.insert(found.table);
    }
    std::erase_if(reply.tables, [&](const Found& found) { return !seen.contains(found.table); });
    if (request.all) LACUNA_TRY(CheckNoneIsStopped());
    LACUNA_TRY(AddDropped(index, seen, reply.tables));
    return std::move(reply.tables);
  }

  Status AddDropped(const BackupIndex& index, const std::set<std::string>& seen,
                    std::vector<Found>& tables) {
    net::HeadsRequest request{.with_state = true};
    for (const auto& [table, versions] : index.tables) {
      if (seen.contains(table) || !identity_.MayRead(table)) continue;
      request.tables.push_back({table, versions.back().token});
      absent_.insert(table);
    }
    if (request.tables.empty()) return {};
    Result<net::HeadsReply> reply = tier_.Heads(request, {After(kHeadPatience)});
    // Naming the tables is the way past one that is stopped.
    if (!reply) return request_.tables.empty() ? reply.status() : Status();
    for (Found& found : reply->tables) {
      if (found.descends) absent_.erase(found.table);
      if (found.dropped && found.descends) {
        tables.push_back(std::move(found));
      } else if (!found.version && !found.dropped) {
        if (!request_.tables.empty() || index.dropped.contains(found.table)) continue;
        return Fail(Code::kConflict, Reason::kOtherHistory,
                    "the backup has the table {}, which the tier never had, so nothing was "
                    "changed; restore it first, or back up to a new folder",
                    found.table);
      }
    }
    return {};
  }

  Status CheckNoneIsStopped() {
    // A table that is stopped is left out of every list, which must not pass for a whole backup.
    LACUNA_ASSIGN(const net::ClusterStatus status, tier_.GetClusterStatus());
    for (const net::OriginStatus& origin : status.origins) {
      if (origin.conflicts.empty()) continue;
      return Fail(Code::kConflict, Reason::kTableConflict,
                  "a table is stopped, as `lacuna cluster status` shows; name the others to back "
                  "them up without it");
    }
    return {};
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
      if (version.dropped) version.kept = earlier[i].kept;  // Its grace's end erases the tier's.
      version.expired = version.dropped = false;
    }
    return versions;
  }

  enum class IfGone : uint8_t { kFail, kSkip };

  // A page that is skipped stays empty.
  Status FetchPages(const std::string& table, std::span<const Digest> ids, IfGone if_gone,
                    std::span<std::string> pages) {
    std::vector<net::BlobId> wanted;
    for (const Digest& id : ids) wanted.push_back({net::BlobKind::kPage, id});
    Status fetched = tier_.GetMetadata(table, wanted, [&](size_t i, std::string bytes) {
      pages[i] = std::move(bytes);
      return Status();
    });
    if (if_gone == IfGone::kFail || !IsGone(fetched)) return fetched;
    if (ids.size() == 1) return {};
    const size_t half = ids.size() / 2;
    LACUNA_TRY(FetchPages(table, ids.first(half), if_gone, pages.first(half)));
    return FetchPages(table, ids.subspan(half), if_gone, pages.subspan(half));
  }

  // A live table's oldest versions expire all the time, and would outrun any number of fresh
  // starts. But a version that has not expired after a pass over all that is left was copied by it.
  Result<BackupTally> CopyWhileExpiring(const Versions& earlier, Versions& versions, Blobs& blobs) {
    Result<BackupTally> tally = Copy(versions, blobs);
    if (!IsGone(tally.status())) return tally;
    const format::Token head = versions.back().token;
    LACUNA_TRY(Copy(versions, blobs, IfGone::kSkip));
    LACUNA_ASSIGN(versions, History(head, earlier));
    return versions.back().expired ? tally : Copy(versions, blobs);
  }

  Result<BackupTally> Copy(const Versions& versions, Blobs& blobs, IfGone if_gone = IfGone::kFail) {
    BackupTally tally{.head = versions.back().token};
    publish::Table table(tier_, tally.head.table, "");
    const auto fetch_pages = [&](std::span<const Digest> ids) -> Result<std::vector<std::string>> {
      std::vector<std::string> pages(ids.size());
      LACUNA_TRY(FetchPages(table.name(), ids, if_gone, pages));
      return pages;
    };
    LACUNA_ASSIGN(const std::set<net::BlobId> present, folder_.ListBlobs(table.name()));
    LACUNA_ASSIGN(blobs, folder_.Walk(versions, fetch_pages, present));
    Copied& copied = copied_[table.name()];
    LACUNA_TRY(ParallelFor(blobs.files.size(), workspace_.jobs, [&](size_t i) -> Status {
      const net::BlobId blob{net::BlobKind::kFile, blobs.files[i]};
      bool sound = present.contains(blob);
      if (sound && request_.verify) {
        LACUNA_ASSIGN(sound, IsSound(folder_, table.name(), blob.digest));
      }
      if (sound) return {};
      const format::FileEntry entry{.id = blob.digest};
      // A restore makes a filter file again from its data.
      const auto may_skip = [&](const Status& status) {
        if (!blobs.made_of.contains(blob.digest)) return if_gone == IfGone::kSkip && IsGone(status);
        return IsGone(status) || (!status && status.error().reason == Reason::kCopiesDamaged);
      };
      auto fetched = table.Footers({&entry, 1});
      if (may_skip(fetched.status())) return {};
      LACUNA_ASSIGN(const auto footers, std::move(fetched));
      const uint64_t size = footers.front()->footer_offset() + footers.front()->bytes().size();
      const Status written = folder_.WriteBlob(table.name(), blob, size, [&](File& out) {
        return publish::Download(table, footers.front(), out);
      });
      if (!written) return may_skip(written) ? Status() : written;
      ++copied.files;
      copied.bytes += size;
      return {};
    }));
    tally.versions = std::ranges::count(versions, false, &net::Version::expired);
    tally.files_copied = copied.files;
    tally.bytes_copied = copied.bytes;
    return tally;
  }

  Result<BackupTally> CopyListed(const Found& found, BackupIndex& index, Blobs& blobs) {
    const format::Token& head = found.version->token;
    LACUNA_ASSIGN(const std::string state,
                  StateToRecord(index, head.table, found.state, identity_, absent_));
    Versions& versions = index.tables[head.table];
    Versions earlier = std::exchange(versions, {});
    Result<Versions> history = History(head, earlier);
    // A restore leaves such a table out, and so frees its name.
    if (!history && history.error().reason == Reason::kOtherHistory &&
        index.never_listed.contains(head.table)) {
      workspace_.note(std::format(
          "{} takes the place of a table of that name, which was dropped before its first backup",
          head.table));
      earlier.clear();
      history = History(head, earlier);
    }
    LACUNA_ASSIGN(versions, std::move(history));
    if (versions.back().expired) {
      return Fail(Code::kMissing, Reason::kNotHere, "{} expired as the backup began",
                  head.ToString());
    }
    LACUNA_ASSIGN(index.states[head.table], WithPartnerRoots(state, versions, tier_, absent_));
    index.dropped.erase(head.table);
    index.never_listed.erase(head.table);
    if (found.undoable == 0) return CopyWhileExpiring(earlier, versions, blobs);
    Versions with_dropped = versions;
    LACUNA_ASSIGN(const bool shows_more, ShowDropsInGrace(found, with_dropped));
    Result<BackupTally> tally = Copy(with_dropped, blobs);
    if (tally) versions = std::move(with_dropped);
    if (tally || !shows_more || !IsBeyondCopying(tally.error())) return tally;
    LACUNA_ASSIGN(BackupTally without, CopyWhileExpiring(earlier, versions, blobs));
    NoteNotCopied(head.table, tally.error());
    return without;
  }

  // Until its grace ends, a dropped table is kept up with those that share its commits.
  Status CopyDropped(const Found& found, BackupIndex& index, std::map<std::string, Blobs>& needed) {
    const auto known = index.tables.find(found.table);
    const Versions earlier = known == index.tables.end() ? Versions() : known->second;
    if (!earlier.empty()) index.dropped.insert(found.table);
    if (!request_.tables.empty() || found.undoable == 0 || found.undoable < earlier.size())
      return {};
    LACUNA_ASSIGN(Versions versions, History({found.table, found.undoable}, earlier));
    LACUNA_TRY(ShowDropsInGrace(found, versions));
    if (versions.back().expired) return {};
    Blobs blobs;
    if (Status copied = Copy(versions, blobs).status(); !copied) {
      if (!IsBeyondCopying(copied.error())) return copied;
      NoteNotCopied(found.table, copied.error());
      return {};
    }
    // The state is that of the name's last table, whose grace may be over.
    const bool is_last = found.freed.empty() || found.freed.rbegin()->second < found.undoable;
    LACUNA_ASSIGN(
        const std::string state,
        StateToRecord(index, found.table, is_last ? found.state : "", identity_, absent_));
    LACUNA_ASSIGN(index.states[found.table], WithPartnerRoots(state, versions, tier_, absent_));
    index.tables[found.table] = std::move(versions);
    index.dropped.insert(found.table);
    if (earlier.empty()) index.never_listed.insert(found.table);
    needed[found.table] = std::move(blobs);
    return {};
  }

  void NoteNotCopied(const std::string& table, const Error& cause) const {
    workspace_.note(std::format(
        "the dropped table {} can't be copied, so the backup has only what it had of it: {}", table,
        cause.message));
  }

  Status NoteHalfCommits(BackupIndex index) const {
    LACUNA_TRY(LeaveOutDropped(index));
    LACUNA_ASSIGN(const std::vector<HalfCommit> halves, FindHalfCommits(index));
    for (const HalfCommit& half : halves) {
      if (half.is_other_table) {
        workspace_.note(std::format(
            "{1} shares a commit with another {0} than the backup has; back up to a new folder, or "
            "they can be restored only one by one",
            half.partner, half.table));
        continue;
      }
      workspace_.note(std::format(
          "the backup has {0} only from before a commit that it shares with {1}; back up {0} too, "
          "or they can be restored only one by one",
          half.partner, half.table));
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

  // Whether the tier is known to have a version that the tag names, if only as expired or dropped.
  Result<bool> HasAnyVersion(const net::Tag& tag) const {
    for (const format::Token& token : tag.versions) {
      const auto reply = tier_.Heads({.tables = {{token.table, token}}}, {After(kHeadPatience)});
      if (!reply && reply.error().reason != Reason::kTableConflict) return reply.error();
      if (reply && reply->tables.front().descends) return true;
    }
    return false;
  }

  // The folder's tag gets the name under which a restore would put it on this tier.
  void MoveTakenTags(const net::TagList& theirs, BackupIndex& index) const {
    std::vector<net::Tag> tags;
    for (auto& [name, tag] : std::exchange(index.tags, {})) {
      if (!tag.versions.empty()) tags.push_back(std::move(tag));
    }
    std::vector<net::Tag> removed;
    removed.reserve(index.removed_tags.size());
    for (const auto& [name, tag] : index.removed_tags) removed.push_back(tag);
    std::ranges::for_each(RenameTakenTags(theirs, tags, removed), workspace_.note);
    for (const net::Tag& tag : tags) {
      const auto [ours, is_new] = index.tags.try_emplace(tag.name, tag);
      if (is_new) continue;
      for (const format::Token& token : tag.versions) {
        std::vector<format::Token>& named = ours->second.versions;
        if (std::ranges::count(named, token) == 0) named.push_back(token);
      }
    }
  }

  // The tier's word holds for the tables that were just copied. A tag keeps what it has of others.
  Status UpdateTags(const std::map<std::string, Blobs>& copied, BackupIndex& index) {
    for (auto& [name, tag] : index.tags) {
      std::erase_if(tag.versions, [&](const auto& token) { return copied.contains(token.table); });
    }
    LACUNA_ASSIGN(const net::TagList tags, tier_.Tags());
    MoveTakenTags(tags, index);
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
    for (const net::Tag& tag : tags.removed) {
      std::vector<format::Token>& named = index.tags[tag.name].versions;
      if (!named.empty()) {
        LACUNA_ASSIGN(const bool was_on_tier, HasAnyVersion(tag));
        // A restore keeps the names of a left-out table's tags taken in this way.
        if (!was_on_tier) continue;
      }
      named.clear();
      index.removed_tags[tag.name] = tag;
    }
    std::erase_if(index.tags, [](const auto& tag) { return tag.second.versions.empty(); });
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
  const publish::Workspace& workspace_;
  const net::Identity identity_ = tier_.options().tls->identity();
  std::map<std::string, Copied> copied_;  // By table.
  std::set<std::string> absent_;          // The folder's tables that the tier is not known to have.
};

}  // namespace

Result<std::vector<BackupTally>> Backup(net::Tier& tier, BackupPlace& place,
                                        const BackupRequest& request,
                                        const publish::Workspace& workspace) {
  LACUNA_ASSIGN(const BackupFolder folder, BackupFolder::OpenToWrite(place));
  for (int attempt = 1;; ++attempt) {
    auto tallies = Backer(tier, folder, request, workspace).Run();
    if (tallies || tallies.error().reason != Reason::kNotHere || attempt == kAttemptsMax) {
      return tallies;
    }
  }
}

}  // namespace lacuna::backup
