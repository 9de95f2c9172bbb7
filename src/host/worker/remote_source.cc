#include "host/worker/remote_source.h"

#include <algorithm>
#include <utility>

#include "base/mutex.h"
#include "base/parallel.h"
#include "format/excerpt.h"
#include "host/worker/remote_fill.h"

namespace lacuna::host {
namespace {

constexpr size_t kParseThreadsMax = 16;
constexpr size_t kBytesPerParseThread = size_t{256} << 10;

size_t ThreadsFor(size_t bytes) {
  return std::min({1 + (bytes / kBytesPerParseThread), kParseThreadsMax, CoreCount()});
}

// A reply has the sizes first, then the bytes.
std::vector<std::string_view> ReadPieces(ByteReader& in, size_t count) {
  std::vector<uint64_t> sizes(count);
  for (uint64_t& size : sizes) size = in.U64();
  std::vector<std::string_view> pieces;
  pieces.reserve(count);
  for (const uint64_t size : sizes) pieces.push_back(in.Raw(size));
  return pieces;
}

std::string Encode(const query::FooterRequest& request) {
  ByteWriter out;
  out.String(request.table);
  WriteTexts(request.columns, out);
  out.U8(request.sample ? 1 : 0);
  WriteFiles(request.files, out);
  return out.Take();
}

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
  std::vector<format::PagePtr> pages(ids.size());
  std::vector<size_t> lacking;
  ByteWriter out;
  out.String(table);
  out.Varint(ids.size());
  MutexLock lock(parsed_.mutex);
  for (size_t i = 0; i < ids.size(); ++i) {
    if (const format::PagePtr* cached = parsed_.pages.Find(ids[i])) pages[i] = *cached;
    if (!pages[i]) lacking.push_back(i);
    out.Hash(ids[i]);
    out.U8(static_cast<uint8_t>(pages[i] ? Supply::kCached : Supply::kReply));
  }
  lock.unlock();
  if (lacking.empty()) {
    daemon_.Note(Kind::kPages, out.view());
    return pages;
  }
  LACUNA_ASSIGN(const std::string reply, daemon_.Call(Kind::kPages, out.view()));
  ByteReader in(reply);
  const std::vector<std::string_view> bytes = ReadPieces(in, lacking.size());
  LACUNA_TRY(ParallelFor(lacking.size(), ThreadsFor(reply.size()), [&](size_t i) -> Status {
    LACUNA_ASSIGN(pages[lacking[i]], format::Page::Parse(std::string(bytes[i]), ids[lacking[i]]));
    return {};
  }));
  lock.lock();
  for (const size_t i : lacking) parsed_.pages.Put(ids[i], pages[i], pages[i]->memory_bytes());
  return pages;
}

void RemoteSource::AnnounceFooters(const query::FooterRequest& request) {
  daemon_.Tell(Kind::kAnnounceFooters, Encode(request));
}

Result<query::LoadedFooters> RemoteSource::Footers(const query::FooterRequest& request) {
  LACUNA_ASSIGN(const std::string reply, daemon_.Call(Kind::kFooters, Encode(request)));
  ByteReader in(reply);
  query::LoadedFooters loaded{std::vector<format::FooterPtr>(request.files.size()), in.U64()};
  const std::vector<std::string_view> bytes = ReadPieces(in, request.files.size());
  for (size_t i = 0; i < bytes.size(); ++i) {
    if (bytes[i].empty()) continue;
    LACUNA_ASSIGN(loaded.footers[i],
                  format::ParseExcerpt(std::string(bytes[i]), request.files[i].id));
  }
  return loaded;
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

Result<std::vector<std::vector<uint32_t>>> RemoteSource::Lacking(
    std::span<const format::FileChunks> needs) {
  ByteWriter out;
  WriteNeeds(needs, out);
  LACUNA_ASSIGN(const std::string reply, daemon_.Call(Kind::kLacking, out.view()));
  ByteReader in(reply);
  std::vector<std::vector<uint32_t>> lacking(needs.size());
  for (std::vector<uint32_t>& chunks : lacking) {
    chunks.resize(in.Count());
    for (uint32_t& chunk : chunks) chunk = in.U32();
  }
  return lacking;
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

void RemoteSource::NoteJoinedScans(uint64_t count) {
  ByteWriter out;
  out.U64(count);
  daemon_.Note(Kind::kNoteJoinedScans, out.view());
}

Result<bool> RemoteSource::Defer(std::span<const format::FileChunks> needs) {
  ByteWriter out;
  WriteNeeds(needs, out);
  LACUNA_ASSIGN(const std::string reply, daemon_.Call(Kind::kDefer, out.view()));
  return ByteReader(reply).U8() != 0;
}

Status RemoteSource::Explain(std::span<const format::FileChunks> needs) {
  ByteWriter out;
  WriteNeeds(needs, out);
  return daemon_.Call(Kind::kExplain, out.view()).status();
}

}  // namespace lacuna::host
