#include "host/worker/remote_source.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/mutex.h"
#include "base/parallel.h"
#include "host/worker/remote_fill.h"

namespace lacuna::host {
namespace {

constexpr size_t kParseThreadsMax = 16;
constexpr size_t kBytesPerParseThread = size_t{256} << 10;

size_t ThreadsFor(size_t bytes) {
  return std::min({1 + (bytes / kBytesPerParseThread), kParseThreadsMax, CoreCount()});
}

// One call's pages or footers. Each step deals with those that the earlier ones left lacking.
template <typename T>
class Lookup {
 public:
  using Ptr = std::shared_ptr<const T>;
  using Cache = LruMap<Digest, Ptr>;

  // Of a page, `wanted` has only the id.
  Lookup(Daemon& daemon, Kind kind, const std::string& table,
         std::span<const format::FileEntry> wanted)
      : daemon_(daemon), kind_(kind), table_(table), wanted_(wanted), found_(wanted.size()) {}

  // Returns whether it has them all.
  bool FindIn(Cache& cache, Mutex& mutex) {
    const MutexLock lock(mutex);
    for (size_t i = 0; i < wanted_.size(); ++i) {
      if (const Ptr* cached = cache.Find(wanted_[i].id)) found_[i] = *cached;
    }
    return Lacking().empty();
  }

  std::vector<Ptr> Note() {
    daemon_.Note(kind_, Request(Supply::kCached));
    return std::move(found_);
  }

  // `read` may return null.
  Status Read(const std::function<Ptr(const format::FileEntry&)>& read) {
    LACUNA_TRY(daemon_.Call(kind_, Request(Supply::kMirror)));
    const std::vector<size_t> lacking = Lacking();
    size_t bytes = 0;
    for (const size_t i : lacking) bytes += wanted_[i].footer_size;
    return ParallelFor(lacking.size(), ThreadsFor(bytes), [&](size_t i) {
      found_[lacking[i]] = read(wanted_[lacking[i]]);
      return Status();
    });
  }

  Status Receive() {
    const std::vector<size_t> lacking = Lacking();
    if (lacking.empty()) return {};
    LACUNA_ASSIGN(const std::string reply, daemon_.Call(kind_, Request(Supply::kReply)));
    ByteReader in(reply);
    std::vector<uint64_t> sizes(lacking.size());
    for (uint64_t& size : sizes) size = in.U64();
    std::vector<std::string_view> bytes;
    bytes.reserve(sizes.size());
    for (const uint64_t size : sizes) bytes.push_back(in.Raw(size));
    return ParallelFor(lacking.size(), ThreadsFor(reply.size()), [&](size_t i) -> Status {
      LACUNA_ASSIGN(found_[lacking[i]], T::Parse(std::string(bytes[i]), wanted_[lacking[i]].id));
      return {};
    });
  }

  std::vector<Ptr> KeepIn(Cache& cache, Mutex& mutex) {
    const MutexLock lock(mutex);
    for (const Ptr& item : found_) cache.Put(item->id(), item, item->memory_bytes());
    return std::move(found_);
  }

 private:
  std::vector<size_t> Lacking() const {
    std::vector<size_t> lacking;
    for (size_t i = 0; i < found_.size(); ++i) {
      if (!found_[i]) lacking.push_back(i);
    }
    return lacking;
  }

  std::string Request(Supply of_lacking) const {
    ByteWriter out;
    out.String(table_);
    out.Varint(wanted_.size());
    for (size_t i = 0; i < wanted_.size(); ++i) {
      out.Hash(wanted_[i].id);
      out.Varint(wanted_[i].footer_size);
      out.U8(static_cast<uint8_t>(found_[i] ? Supply::kCached : of_lacking));
    }
    return out.Take();
  }

  Daemon& daemon_;
  const Kind kind_;
  const std::string& table_;
  const std::span<const format::FileEntry> wanted_;
  std::vector<Ptr> found_;
};

}  // namespace

Result<std::vector<std::string>> RemoteSource::ListTables() {
  LACUNA_ASSIGN(const std::string reply, daemon_.Call(Kind::kListTables));
  ByteReader in(reply);
  return ReadTexts(in);
}

Result<std::vector<std::shared_ptr<const format::Root>>> RemoteSource::Resolve(
    std::span<const std::string> tables) {
  ByteWriter out;
  WriteTexts(tables, out);
  LACUNA_ASSIGN(const std::string reply, daemon_.Call(Kind::kResolve, out.view()));
  ByteReader in(reply);
  std::vector<std::shared_ptr<const format::Root>> roots;
  const MutexLock lock(parsed_.mutex);
  for (const std::string& table : tables) {
    if (const std::string_view changed = in.String(); !changed.empty()) {
      parsed_.roots[table] = std::make_shared<format::Root>(*format::Root::Parse(changed));
    }
    roots.push_back(parsed_.roots.at(table));
  }
  return roots;
}

Result<std::vector<format::PagePtr>> RemoteSource::Pages(const std::string& table,
                                                         std::span<const Digest> ids) {
  std::vector<format::FileEntry> wanted;
  for (const Digest& id : ids) wanted.push_back({.id = id});
  Lookup<format::Page> lookup(daemon_, Kind::kPages, table, wanted);
  if (lookup.FindIn(parsed_.pages, parsed_.mutex)) return lookup.Note();
  LACUNA_TRY(lookup.Receive());
  return lookup.KeepIn(parsed_.pages, parsed_.mutex);
}

Result<std::vector<format::FooterPtr>> RemoteSource::Footers(
    const std::string& table, std::span<const format::FileEntry> files) {
  Lookup<format::Footer> lookup(daemon_, Kind::kFooters, table, files);
  if (lookup.FindIn(parsed_.footers, parsed_.mutex)) return lookup.Note();
  // Several threads can read the files at once, and the link would pass one footer at a time.
  LACUNA_TRY(
      lookup.Read([&](const format::FileEntry& file) { return chunks_.ReadFooter(table, file); }));
  // The mirror lacks a footer that was damaged, or that it had no room for.
  LACUNA_TRY(lookup.Receive());
  return lookup.KeepIn(parsed_.footers, parsed_.mutex);
}

Result<std::unique_ptr<fill::Fill>> RemoteSource::StartFill(std::vector<format::FileChunks> needs,
                                                            std::stop_token stop) {
  return StartRemoteFill(daemon_, chunks_, std::move(needs), stop);
}

Result<uint64_t> RemoteSource::MissingBytes(std::span<const format::FileChunks> needs) {
  ByteWriter out;
  WriteNeeds(needs, out);
  LACUNA_ASSIGN(const std::string reply, daemon_.Call(Kind::kMissingBytes, out.view()));
  return ByteReader(reply).U64();
}

Status RemoteSource::CheckSize(const query::ScanSize& size) {
  ByteWriter out;
  out.String(size.table);
  out.U64(size.bytes_needed);
  out.U64(size.bytes_missing);
  return daemon_.Call(Kind::kCheckSize, out.view()).status();
}

Result<uint64_t> RemoteSource::BeginSeries() {
  LACUNA_ASSIGN(const std::string reply, daemon_.Call(Kind::kBeginSeries));
  return ByteReader(reply).U64();
}

Status RemoteSource::Explain(std::span<const format::FileChunks> needs) {
  ByteWriter out;
  WriteNeeds(needs, out);
  return daemon_.Call(Kind::kExplain, out.view()).status();
}

}  // namespace lacuna::host
