#include "host/worker/remote_source.h"

#include <algorithm>
#include <utility>

#include "base/parallel.h"
#include "host/worker/remote_fill.h"

namespace lacuna::host {
namespace {

constexpr size_t kParseThreadsMax = 8;
constexpr size_t kBytesPerParseThread = size_t{256} << 10;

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
  unconfirmed_ = true;
  LACUNA_ASSIGN(const std::string reply, daemon_.Call(Kind::kResolve, out.view()));
  ByteReader in(reply);
  std::vector<std::shared_ptr<const format::Root>> roots;
  const std::scoped_lock lock(parsed_.mutex);
  for (const std::string& table : tables) {
    if (const std::string_view changed = in.String(); !changed.empty()) {
      parsed_.roots[table] = std::make_shared<format::Root>(*format::Root::Parse(changed));
    }
    roots.push_back(parsed_.roots.at(table));
  }
  return roots;
}

// The engine need not wait: if the guess was wrong, the daemon fails the call that releases.
Status RemoteSource::Confirm() {
  if (unconfirmed_.exchange(false)) daemon_.Tell(Kind::kConfirm);
  return {};
}

template <typename T>
Result<std::vector<std::shared_ptr<const T>>> RemoteSource::Load(Kind kind,
                                                                 const std::string& table,
                                                                 std::span<const Wanted> wanted,
                                                                 Cache<T>& cache) {
  std::vector<std::shared_ptr<const T>> found(wanted.size());
  std::vector<size_t> lacking;
  ByteWriter out;
  out.String(table);
  out.Varint(wanted.size());
  std::unique_lock lock(parsed_.mutex);
  for (size_t i = 0; i < wanted.size(); ++i) {
    if (const auto* const cached = cache.Find(wanted[i].id)) {
      found[i] = *cached;
    } else {
      lacking.push_back(i);
    }
    out.Hash(wanted[i].id);
    out.Varint(wanted[i].bytes);
    out.U8(found[i] ? 0 : 1);
  }
  lock.unlock();
  if (lacking.empty()) {
    daemon_.Note(kind, out.view());
    return found;
  }

  LACUNA_ASSIGN(const std::string reply, daemon_.Call(kind, out.view()));
  ByteReader in(reply);
  std::vector<uint64_t> sizes(lacking.size());
  for (uint64_t& size : sizes) size = in.U64();
  std::vector<std::string_view> bytes;
  bytes.reserve(sizes.size());
  for (const uint64_t size : sizes) bytes.push_back(in.Raw(size));
  const size_t threads =
      std::min({1 + (reply.size() / kBytesPerParseThread), kParseThreadsMax, CoreCount()});
  LACUNA_TRY(ParallelFor(lacking.size(), threads, [&](size_t i) -> Status {
    LACUNA_ASSIGN(found[lacking[i]], T::Parse(std::string(bytes[i]), wanted[lacking[i]].id));
    return {};
  }));
  lock.lock();
  for (const size_t i : lacking) cache.Put(wanted[i].id, found[i], found[i]->memory_bytes());
  return found;
}

Result<std::vector<format::PagePtr>> RemoteSource::Pages(const std::string& table,
                                                         std::span<const Digest> ids) {
  std::vector<Wanted> wanted;
  for (const Digest& id : ids) wanted.push_back({id});
  return Load<format::Page>(Kind::kPages, table, wanted, parsed_.pages);
}

Result<std::vector<format::FooterPtr>> RemoteSource::Footers(
    const std::string& table, std::span<const format::FileEntry> files) {
  std::vector<Wanted> wanted;
  for (const format::FileEntry& file : files) wanted.push_back({file.id, file.footer_size});
  return Load<format::Footer>(Kind::kFooters, table, wanted, parsed_.footers);
}

Result<std::unique_ptr<fill::Fill>> RemoteSource::StartFill(std::vector<format::FileChunks> needs,
                                                            std::stop_token stop) {
  LACUNA_ASSIGN(auto fill, StartRemoteFill(daemon_, chunks_, std::move(needs), stop));
  unconfirmed_ = false;  // The daemon starts no fill on a guess.
  return fill;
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
