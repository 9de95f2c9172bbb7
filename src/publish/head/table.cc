#include "publish/head/table.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "format/token.h"
#include "net/listing.h"
#include "net/moment_wire.h"
#include "net/roots.h"

namespace lacuna::publish {
namespace {

// Long enough to ride out the election of a new catalog leader.
constexpr auto kHeadPatience = std::chrono::seconds(5);
constexpr size_t kPageCacheBytesMax = size_t{256} << 20;

bool IsNoSuchTable(const Status& status) {
  return !status.ok() && status.error().reason == Reason::kNoSuchTable;
}

Result<net::Version> ResolveTagOrTime(net::Tier& tier, const format::VersionName& name) {
  net::HeadsRequest request{.tables = {{name.table}}, .time_ms = name.time_ms};
  if (!name.time_ms) request.tag = name.tag;
  LACUNA_ASSIGN(const net::HeadsReply reply, tier.Heads(request, {After(kHeadPatience)}));
  if (const auto& version = reply.tables.front().version) return *version;
  if (reply.tables.front().dropped) {
    return Fail(Code::kNotFound, Reason::kTableDropped, "table {} has been dropped", name.table);
  }
  if (name.time_ms) return net::NoSuchTable(tier, name.table);
  return Fail(Code::kNotFound, Reason::kNoSuchVersion, "the tag '{}' names no version of '{}'",
              name.tag, name.table);
}

}  // namespace

Result<net::HeadReply> Table::Latest() {
  Result<net::HeadReply> reply = tier_.Latest(name_, std::nullopt, {After(kHeadPatience)});
  if (reply.ok()) last_head_ = reply->head.token.number;
  return reply;
}

bool Table::IsHeadFreed(const Error& error) {
  // While an origin is down, a blob that the others have freed is unreachable, and not missing.
  const bool is_unreachable = error.reason == Reason::kOriginsUnreachable;
  if ((error.reason != Reason::kNotHere && !is_unreachable) || last_head_ == 0) return false;
  if (is_unreachable && !tier_.GetMembership({After(kHeadPatience)}).ok()) return false;
  const Result<net::Version> read = tier_.Resolve(name_, last_head_);
  return read.ok() ? read->expired && !read->dropped
                   : read.error().reason == Reason::kVersionExpired;
}

Result<std::optional<Snapshot>> Table::Head() {
  const Result<net::HeadReply> reply = Latest();
  std::optional<net::Version> last;
  if (!reply.ok() && reply.error().reason == Reason::kTableDropped) {
    LACUNA_ASSIGN(const auto newest, tier_.History(name_, {.limit = 1}, {After(kHeadPatience)}));
    if (!newest.front().dropped) return Head();
    last = newest.front();
  }
  {
    const MutexLock lock(mutex_);
    dropped_ = last;
  }
  if (last || IsNoSuchTable(reply.status())) return std::nullopt;
  LACUNA_TRY(reply);
  LACUNA_ASSIGN(Snapshot head, Open(reply->head));
  return head;
}

std::optional<net::Version> Table::dropped() const {
  const MutexLock lock(mutex_);
  return dropped_;
}

Result<net::Version> Table::Resolve(std::string_view version) {
  if (version.empty()) {
    const Result<net::HeadReply> reply = Latest();
    if (IsNoSuchTable(reply.status())) return net::NoSuchTable(tier_, name_);
    LACUNA_TRY(reply);
    return reply->head;
  }
  const bool bare = version.find('@') == std::string_view::npos;
  LACUNA_ASSIGN(const auto wanted,
                format::VersionName::Parse(bare ? std::format("{}@{}", name_, version) : version));
  if (wanted.table != name_) {
    return Fail(Code::kInvalid, Reason::kOtherTable, "{} is not a version of '{}'", version, name_);
  }
  if (wanted.number == 0) return ResolveTagOrTime(tier_, wanted);
  LACUNA_ASSIGN(net::Version found, tier_.Resolve(name_, wanted.number));
  if (wanted.root && *wanted.root != found.token.root) {
    return Fail(Code::kNotFound, Reason::kNoSuchVersion,
                "{} is not in the table's history, which has {} instead", version,
                found.token.ToString());
  }
  return found;
}

Result<Snapshot> Table::Open(std::string_view version) {
  LACUNA_ASSIGN(const net::Version found, Resolve(version));
  return Open(found);
}

Result<Snapshot> Table::Open(const net::Version& version) {
  if (version.dropped) {
    return Fail(Code::kStale, Reason::kVersionExpired, "{}@{} is of a table that has been dropped",
                name_, version.token.number);
  }
  if (version.expired) {
    return Fail(Code::kStale, Reason::kVersionExpired,
                "{}@{} has expired; `lacuna log {}` shows the versions that remain", name_,
                version.token.number, name_);
  }
  if (const MutexLock lock(mutex_); stand_in_ && stand_in_->version.token == version.token) {
    return *stand_in_;
  }
  LACUNA_ASSIGN(std::vector<format::Root> roots, Roots({&version.token, 1}));
  return Snapshot{version, std::move(roots.front())};
}

void Table::StandIn(Snapshot snapshot) {
  const MutexLock lock(mutex_);
  stand_in_ = std::move(snapshot);
}

Result<std::vector<format::Root>> Table::Roots(std::span<const format::Token> tokens) {
  return net::ReadRoots(tier_, name_, tokens);
}

Result<std::vector<format::PagePtr>> Table::Load(std::span<const Digest> ids) {
  const MutexLock lock(mutex_);
  if (page_bytes_ > kPageCacheBytesMax) {
    pages_.clear();
    page_bytes_ = 0;
  }
  std::vector<net::BlobId> wanted;
  for (const Digest& id : ids) {
    if (!pages_.contains(id)) wanted.push_back({net::BlobKind::kPage, id});
  }
  const auto keep = [&](size_t i, std::string bytes) LACUNA_REQUIRES(mutex_) -> Status {
    LACUNA_ASSIGN(format::PagePtr page, format::Page::Parse(std::move(bytes), wanted[i].digest));
    page_bytes_ += page->memory_bytes();
    pages_[wanted[i].digest] = std::move(page);
    return {};
  };
  if (!wanted.empty()) {
    LACUNA_TRY(tier_.GetMetadata(name_, wanted, keep));
  }
  std::vector<format::PagePtr> pages;
  pages.reserve(ids.size());
  for (const Digest& id : ids) pages.push_back(pages_.at(id));
  return pages;
}

Result<std::vector<format::FooterPtr>> Table::Footers(std::span<const format::FileEntry> files) {
  std::vector<net::BlobId> blobs;
  blobs.reserve(files.size());
  for (const format::FileEntry& file : files) blobs.push_back({net::BlobKind::kFile, file.id});
  std::vector<format::FooterPtr> footers(files.size());
  LACUNA_TRY(tier_.GetMetadata(name_, blobs, [&](size_t i, std::string bytes) -> Status {
    LACUNA_ASSIGN(footers[i], format::Footer::Parse(std::move(bytes), files[i].id));
    return {};
  }));
  return footers;
}

Status Table::ReadChunks(std::span<const format::FooterPtr> files, const ChunkSink& sink) {
  std::vector<net::FileRange> ranges;
  std::vector<std::pair<size_t, uint32_t>> chunks;
  for (size_t file = 0; file < files.size(); ++file) {
    for (uint32_t index = 0; index < files[file]->chunk_count(); ++index) {
      const format::ByteRange range = files[file]->chunk_range(index);
      if (range.length == 0) continue;
      ranges.push_back({files[file]->id(), range.offset, range.length});
      chunks.emplace_back(file, index);
    }
  }
  return tier_.ReadChunks(name_, ranges, [&](size_t i, std::string bytes) -> Status {
    const auto [file, index] = chunks[i];
    LACUNA_ASSIGN(const auto chunk,
                  format::VerifiedChunk::Verify(files[file], index, std::move(bytes)));
    return sink(file, chunk);
  });
}

}  // namespace lacuna::publish
