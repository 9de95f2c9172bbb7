#include "host/run/worker_calls.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>

#include "format/excerpt.h"
#include "query/lookahead.h"

namespace lacuna::host {
namespace {

// The reply gets the sizes first, then the bytes.
void AddPiece(std::string_view bytes, std::shared_ptr<const void> owner, CallReply& reply) {
  reply.head.U64(bytes.size());
  if (bytes.empty()) return;
  reply.tail.push_back(bytes);
  reply.owners.push_back(std::move(owner));
}

}  // namespace

Error Garbled() {
  return Fail(Code::kInvalid, Reason::kEngineBug,
              "a worker sent nonsense; please report this query");
}

WorkerCalls::WorkerCalls(query::Source& source, Timeline& timeline, Worker& worker,
                         uint64_t footer_bytes_max, std::stop_token stop, ShelfCalls shelf,
                         QueryClaims& claims)
    : source_(source),
      timeline_(timeline),
      worker_(worker),
      stop_(std::move(stop)),
      shelf_(shelf),
      claims_(claims),
      footers_(footer_bytes_max) {}

bool WorkerCalls::MayWait(Kind kind) const {
  if (kind == Kind::kTakeComplete || kind == Kind::kRead) return true;
  const MutexLock lock(mutex_);
  if (kind == Kind::kFinish) return fills_.size() > 1;
  return kind == Kind::kStartFill && !fills_.empty();
}

Status WorkerCalls::Answer(Kind kind, std::string_view body, CallReply& reply) {
  ByteReader in(body);
  switch (kind) {
    case Kind::kResolve:
      return Resolve(in, reply);
    case Kind::kListTables: {
      const Timeline::Wait wait(timeline_, Phase::kHeadCheck);
      LACUNA_ASSIGN(const std::vector<std::string> tables, source_.ListTables());
      WriteTexts(tables, reply.head);
      return {};
    }
    case Kind::kPages:
      return Pages(in, reply);
    case Kind::kFooters:
      return Footers(kind, in, &reply);
    case Kind::kAnnounceFooters:
      return Footers(kind, in, nullptr);
    case Kind::kRepeat:
      return Repeat(in, reply);
    case Kind::kStartFill:
    case Kind::kMissingBytes:
    case Kind::kLacking:
    case Kind::kDefer:
    case Kind::kExplain:
      return AboutNeeds(kind, in, reply);
    case Kind::kCheckSize:
      return source_.CheckSize({std::string(in.String()), in.U64(), in.U64()});
    case Kind::kNoteJoinedScans:
      source_.NoteJoinedScans(in.U64());
      return {};
    case Kind::kBeginSeries: {
      LACUNA_ASSIGN(const uint64_t bytes, source_.BeginSeries());
      reply.head.U64(bytes);
      return {};
    }
    case Kind::kTakeComplete:
    case Kind::kRead:
    case Kind::kFinish:
    case Kind::kDropFill:
      return AboutFill(kind, in, reply);
    case Kind::kRecall:
    case Kind::kKeep:
    case Kind::kReused:
      return shelf_.Answer(kind, in, reply.head) ? Status() : Garbled();
    case Kind::kPrepareToClaim:
    case Kind::kFindClaims:
    case Kind::kRelyOn:
    case Kind::kClaim:
      return claims_.Answer(kind, in, reply.head) ? Status() : Garbled();
    default:
      return Garbled();
  }
}

Status WorkerCalls::Resolve(ByteReader& in, CallReply& reply) {
  const std::vector<std::string> tables = ReadTexts(in);
  const Timeline::Wait wait(timeline_, Phase::kHeadCheck);
  LACUNA_ASSIGN(const auto roots, source_.Resolve(tables));
  for (size_t i = 0; i < tables.size(); ++i) {
    const bool known = std::exchange(worker_.roots[tables[i]], roots[i]) == roots[i];
    worker_.roots_sent += known ? 0 : 1;
    reply.head.String(known ? "" : roots[i]->Encode());
  }
  return {};
}

Status WorkerCalls::Pages(ByteReader& in, CallReply& reply) {
  const std::string table(in.String());
  std::vector<Digest> ids(in.Count(Digest::kSize));
  std::vector<Supply> supplies;
  for (Digest& id : ids) {
    id = in.Hash();
    supplies.push_back(static_cast<Supply>(in.U8()));
  }
  if (!in.done() || !format::CheckTableName(table).ok()) return Garbled();
  const Timeline::Wait wait(timeline_, Phase::kMetadata);
  LACUNA_ASSIGN(const auto pages, source_.Pages(table, ids));
  for (size_t i = 0; i < pages.size(); ++i) {
    if (supplies[i] == Supply::kCached) continue;
    worker_.cached_bytes += pages[i]->memory_bytes();
    AddPiece(pages[i]->bytes(), pages[i], reply);
  }
  return {};
}

Status WorkerCalls::Footers(Kind kind, ByteReader& in, CallReply* reply) {
  const std::string table(in.String());
  const std::vector<std::string> columns = ReadTexts(in);
  const bool sample = in.U8() != 0;
  const std::vector<format::FileEntry> files = ReadFiles(in);
  if (!in.done() || !format::CheckTableName(table).ok()) return Garbled();
  if (kind == Kind::kAnnounceFooters) {
    query::AnnounceFooters(source_, {table, files, columns});
    return {};
  }
  LACUNA_ASSIGN(const auto loaded, LoadFooters({table, files, columns, sample}));
  if (reply == nullptr) return {};
  reply->head.U64(loaded.cost_bytes);
  for (const format::FooterPtr& footer : loaded.footers) {
    const format::FooterPtr excerpt = footer ? format::CutExcerpt(footer, columns) : nullptr;
    AddPiece(excerpt ? excerpt->excerpt_bytes() : std::string_view(), excerpt, *reply);
  }
  return {};
}

Status WorkerCalls::Repeat(ByteReader& in, CallReply& reply) {
  bool chosen_by_presence = false;
  while (!in.rest().empty()) {
    const auto kind = static_cast<Kind>(in.U8());
    ByteReader body(in.String());
    CallReply unused;
    if (kind == Kind::kPages) {
      LACUNA_TRY(Pages(body, unused));
    } else if (kind == Kind::kFooters) {
      LACUNA_TRY(Footers(kind, body, nullptr));
    } else if (kind == Kind::kLacking) {
      chosen_by_presence = true;
    } else {
      if (kind != Kind::kStartFill) return Garbled();
      LACUNA_ASSIGN(std::vector<format::FileChunks> needs, Needs(body));
      if (chosen_by_presence) {  // A run might do with less.
        LACUNA_ASSIGN(const auto lacking, source_.Lacking(needs));
        if (!std::ranges::all_of(lacking, std::ranges::empty)) return {};
      }
      LACUNA_TRY(RepeatFill(std::move(needs)));
    }
  }
  reply.head.U8(1);
  return {};
}

Status WorkerCalls::RepeatFill(std::vector<format::FileChunks> needs) {
  std::optional<Timeline::Wait> wait;
  LACUNA_ASSIGN(const auto fill, source_.StartFill(std::move(needs), stop_));
  while (fill->Progress().chunks_arrived < fill->Progress().chunks_missing) {
    wait.emplace(timeline_, Phase::kFetch);
    LACUNA_ASSIGN(const std::vector<fill::RowGroupRef> complete, fill->TakeComplete());
    if (complete.empty()) break;
  }
  wait.emplace(timeline_, Phase::kSyncs);
  return fill->Finish();
}

Result<query::LoadedFooters> WorkerCalls::LoadFooters(const query::FooterRequest& request) {
  const Timeline::Wait wait(timeline_, Phase::kMetadata);
  LACUNA_ASSIGN(auto loaded, source_.Footers(request));
  const MutexLock lock(mutex_);
  columns_[request.table].insert(request.columns.begin(), request.columns.end());
  for (const format::FooterPtr& footer : loaded.footers) {
    if (footer) footers_.Put(footer->id(), footer, footer->memory_bytes());
  }
  return loaded;
}

Result<std::vector<format::FileChunks>> WorkerCalls::Needs(ByteReader& in) {
  std::vector<NamedChunks> named = ReadNeeds(in);
  if (!in.done()) return Garbled();
  std::vector<format::FileChunks> needs;
  std::map<std::string, std::vector<size_t>> forgotten;
  MutexLock lock(mutex_);
  for (NamedChunks& file : named) {
    if (!format::CheckTableName(file.table).ok()) return Garbled();
    const format::FooterPtr* const kept = footers_.Find(file.id);
    const bool known = kept != nullptr && format::CoversChunks(**kept, file.chunks);
    if (!known) forgotten[file.table].push_back(needs.size());
    needs.push_back({file.table, known ? *kept : nullptr, std::move(file.chunks)});
  }
  lock.unlock();
  for (auto& [table, places] : forgotten) {
    lock.lock();
    const std::vector<std::string> all(columns_[table].begin(), columns_[table].end());
    lock.unlock();
    // The mirror's excerpt will mostly do, and may lack columns that other files were asked for.
    for (const format::ColumnNames columns : {format::ColumnNames(), format::ColumnNames(all)}) {
      std::vector<format::FileEntry> files;
      for (const size_t i : places) {
        files.push_back({.id = named[i].id, .footer_size = named[i].footer_size});
      }
      LACUNA_ASSIGN(const auto loaded, LoadFooters({table, files, columns}));
      for (size_t i = 0; i < places.size(); ++i) needs[places[i]].footer = loaded.footers[i];
      std::erase_if(places,
                    [&](size_t i) { return CoversChunks(*needs[i].footer, needs[i].chunks); });
    }
  }
  for (const auto& [table, footer, chunks] : needs) {
    if (std::ranges::adjacent_find(chunks, std::greater_equal()) != chunks.end()) return Garbled();
    if (!format::CoversChunks(*footer, chunks)) return Garbled();
  }
  return needs;
}

Status WorkerCalls::AboutNeeds(Kind kind, ByteReader& in, CallReply& reply) {
  LACUNA_ASSIGN(std::vector<format::FileChunks> needs, Needs(in));
  if (kind == Kind::kDefer) {
    LACUNA_ASSIGN(const bool deferred, source_.Defer(needs));
    reply.head.U8(deferred ? 1 : 0);
    return {};
  }
  if (kind == Kind::kExplain) return source_.Explain(needs);
  if (kind == Kind::kLacking) {
    LACUNA_ASSIGN(const auto lacking, source_.Lacking(needs));
    for (const std::vector<uint32_t>& chunks : lacking) {
      reply.head.Varint(chunks.size());
      for (const uint32_t chunk : chunks) reply.head.U32(chunk);
    }
    return {};
  }
  if (kind == Kind::kMissingBytes) {
    LACUNA_ASSIGN(const uint64_t bytes, source_.MissingBytes(needs));
    reply.head.U64(bytes);
    return {};
  }
  auto open = std::make_shared<OpenFill>();
  for (const format::FileChunks& file : needs) open->footers.push_back(file.footer);
  LACUNA_ASSIGN(open->fill, source_.StartFill(std::move(needs), stop_));
  const uint64_t chunks_missing = open->fill->Progress().chunks_missing;
  const std::vector<fill::BorrowedChunk> borrowed = open->fill->Borrowed();
  const MutexLock lock(mutex_);
  fills_[++last_fill_] = std::move(open);
  reply.head.U64(last_fill_);
  reply.head.U64(chunks_missing);
  for (const auto& [file, chunk, lender, offset] : borrowed) {
    reply.head.U64(file);
    reply.head.U32(chunk);
    reply.head.String(lender);
    reply.head.U64(offset);
  }
  return {};
}

Status WorkerCalls::AboutFill(Kind kind, ByteReader& in, CallReply& reply) {
  std::shared_ptr<OpenFill> open;
  {
    const MutexLock lock(mutex_);
    const auto found = fills_.find(in.U64());
    if (found == fills_.end()) return Garbled();
    open = found->second;
    if (kind == Kind::kDropFill) fills_.erase(found);
  }
  if (kind == Kind::kDropFill) return {};
  const Timeline::Wait wait(timeline_, kind == Kind::kFinish ? Phase::kSyncs : Phase::kFetch);
  if (kind == Kind::kFinish) return open->fill->Finish();
  if (kind == Kind::kRead) return Read(*open, in, reply);
  LACUNA_ASSIGN(const std::vector<fill::RowGroupRef> complete, open->fill->TakeComplete());
  const fill::FillProgress progress = open->fill->Progress();
  reply.head.U8(complete.empty() || progress.chunks_arrived == progress.chunks_missing ? 1 : 0);
  for (const auto& [file, row_group] : complete) {
    reply.head.U64(file);
    reply.head.U32(row_group);
  }
  return {};
}

Status WorkerCalls::Read(OpenFill& open, ByteReader& in, CallReply& reply) {
  const uint64_t file = in.U64();
  const uint32_t chunk = in.U32();
  if (file >= open.footers.size() || !open.footers[file]->ColumnOf(chunk)) return Garbled();
  const auto bytes =
      std::make_shared<std::string>(open.footers[file]->chunk_range(chunk).length, '\0');
  LACUNA_TRY(open.fill->Read(file, chunk, *bytes));
  reply.tail.emplace_back(*bytes);
  reply.owners.push_back(bytes);
  return {};
}

}  // namespace lacuna::host
