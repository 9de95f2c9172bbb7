#include "origin/server/frame_maker.h"

#include <algorithm>
#include <deque>
#include <utility>
#include <vector>

#include "format/outline.h"
#include "format/tree/diff.h"
#include "net/wire.h"

namespace lacuna::origin {
namespace {

using net::frames::Columns;
using net::frames::Frame;
using net::frames::FramePtr;
using net::frames::Piece;

// A host waits no longer for a frame, and then fetches what it needs.
constexpr Duration kCallTimeout = std::chrono::milliseconds(500);
constexpr Duration kColumnStaysWantedFor = std::chrono::seconds(5);
constexpr size_t kFilesMax = 512;
constexpr uint64_t kFooterBytesMax = uint64_t{16} << 20;  // All together, before proofs are cut.
constexpr uint64_t kPieceOverheadBytes = 64;

// Keeps the pages that a comparison of two trees reads.
class RecordedPages final : public format::PageSource {
 public:
  explicit RecordedPages(format::PageSource& source) : source_(source) {}

  Result<std::vector<format::PagePtr>> Load(std::span<const Digest> ids) override {
    LACUNA_ASSIGN(std::vector<format::PagePtr> pages, source_.Load(ids));
    for (const format::PagePtr& page : pages) read_[page->id()] = page;
    return pages;
  }

  // Those of them that are in this tree, from the top down.
  std::vector<format::PagePtr> In(const format::Tree& tree) const {
    std::vector<format::PagePtr> pages;
    const auto add = [&](const Digest& id) {
      if (const auto page = read_.find(id); page != read_.end()) pages.push_back(page->second);
    };
    if (tree.files) add(*tree.files);
    for (size_t next = 0; next < pages.size();) {
      const format::Page& page = *pages[next++];
      for (const format::Page::Child& child : page.children()) add(child.page);
    }
    return pages;
  }

 private:
  format::PageSource& source_;
  std::map<Digest, format::PagePtr> read_;
};

}  // namespace

// Of one frame. Each step needs the one before it, so the first that fails ends it.
class FrameMaker::Gathering {
 public:
  Gathering(FrameMaker& maker, const format::Token& token, const Columns& columns)
      : maker_(maker), core_(maker.core_), token_(token), columns_(columns) {}

  FramePtr Run() {
    if (const auto files = AddTree()) {
      AddFooters(*files);
      AddChunks();
    }
    return Frame::Make(token_, columns_, pieces_);
  }

 private:
  struct WantedChunk {
    Digest file;
    uint32_t index = 0;
    format::Chunk chunk;
    std::string_view column;
    std::vector<std::string> sources;  // Those that are yet to be asked.
  };

  bool TakeRoom(uint64_t bytes) {
    if (bytes + kPieceOverheadBytes > room_) return false;
    room_ -= bytes + kPieceOverheadBytes;
    return true;
  }

  bool AddMetadata(Piece::Kind kind, const Digest& name, std::string_view bytes) {
    std::string compressed = net::Compress(bytes);
    if (!TakeRoom(compressed.size())) return false;
    pieces_.push_back({kind, name, bytes_.emplace_back(std::move(compressed))});
    return true;
  }

  Result<format::Root> ReadRoot(const format::Token& token, std::string& bytes) {
    bytes = core_.fetcher().Metadata(token.table, BlobKind::kPage, {&token.root, 1})[token.root];
    return format::Root::Parse(bytes, token);
  }

  // Returns the files that the version has added.
  Result<std::vector<format::FileEntry>> AddTree() {
    std::string bytes;
    LACUNA_ASSIGN(const format::Root root, ReadRoot(token_, bytes));
    AddMetadata(Piece::Kind::kPage, token_.root, bytes);
    format::Root parent;
    if (root.parent) {
      LACUNA_ASSIGN(parent, ReadRoot({token_.table, root.number - 1, *root.parent}, bytes));
    }
    PageCache::View view(maker_.pages_, token_.table);
    RecordedPages pages(view);
    LACUNA_ASSIGN(format::TreeDiff diff, format::DiffTrees(parent.tree, root.tree, pages));
    for (const format::PagePtr& page : pages.In(root.tree)) {
      if (!AddMetadata(Piece::Kind::kPage, page->id(), page->bytes())) diff.added.clear();
    }
    if (diff.added.size() > kFilesMax) diff.added.clear();
    return std::move(diff.added);
  }

  void AddFooters(const std::vector<format::FileEntry>& files) {
    std::vector<Digest> ids;
    for (uint64_t bytes = 0; const format::FileEntry& file : files) {
      bytes += file.footer_size;
      if (bytes <= kFooterBytesMax) ids.push_back(file.id);
    }
    std::map<Digest, std::string> found =
        core_.fetcher().Metadata(token_.table, BlobKind::kFile, ids);
    const std::vector<std::string> names(columns_.begin(), columns_.end());
    for (const format::FileEntry& file : files) {
      const auto parsed = format::Footer::Parse(std::move(found[file.id]));
      if (!parsed) continue;
      const format::Footer& footer = **parsed;
      const std::string proof = file.outline ? format::FooterParts(footer).Prove(names) : "";
      if (AddMetadata(Piece::Kind::kFooter, file.id, file.outline ? proof : footer.bytes())) {
        WantChunksOf(footer);
      }
    }
  }

  // All of them or none, since a host that lacks some has to make a request anyway.
  void WantChunksOf(const format::Footer& footer) {
    std::vector<WantedChunk> wanted;
    uint64_t bytes = 0;
    for (const format::FileColumn& column : footer.columns()) {
      const auto name = columns_.find(format::FoldCase(column.name));
      if (name == columns_.end()) continue;
      for (uint32_t group = 0; group < footer.row_group_count(); ++group) {
        for (uint32_t leaf = 0; leaf < column.leaf_count; ++leaf) {
          const uint32_t index = footer.chunk_index(group, column.first_leaf + leaf);
          const format::Chunk chunk = footer.chunk(index);
          if (chunk.length == 0) continue;
          if (footer.row_group_count() > 1 && !maker_.IsNew(token_, chunk.sha256)) continue;
          wanted.push_back({footer.id(), index, chunk, *name});
          bytes += chunk.length + name->size() + kPieceOverheadBytes;
        }
      }
    }
    if (wanted.size() + wanted_.size() > net::kBatchItemsMax || !TakeRoom(bytes)) return;
    const BlobId blob{BlobKind::kFile, footer.id()};
    const auto own = core_.store().OpenBlob(token_.table, blob);
    std::optional<std::vector<std::string>> sources;
    for (WantedChunk& one : wanted) {
      if (footer.row_group_count() == 1) maker_.IsNew(token_, one.chunk.sha256);
      std::string read(own ? one.chunk.length : 0, '\0');
      if (own && (*own)->file->Read(one.chunk.offset, read) && AddChunk(one, std::move(read))) {
        continue;
      }
      if (!sources) sources = core_.fetcher().Sources(blob);
      one.sources = *sources;
      one.sources.resize(std::min(one.sources.size(), net::kCopies));
      wanted_.push_back(std::move(one));
    }
  }

  // A host would blame its relay for a chunk that was damaged here.
  bool AddChunk(const WantedChunk& wanted, std::string bytes) {
    if (Sha256(bytes) != wanted.chunk.sha256) return false;
    pieces_.push_back({Piece::Kind::kChunk, wanted.file, bytes_.emplace_back(std::move(bytes)),
                       wanted.index, wanted.column});
    return true;
  }

  // Reads from other origins what this one lacks.
  void AddChunks() {
    while (true) {
      std::map<std::string, std::vector<WantedChunk>> batches;
      for (WantedChunk& wanted : std::exchange(wanted_, {})) {
        if (wanted.sources.empty()) continue;
        std::vector<WantedChunk>& batch = batches[wanted.sources.front()];
        wanted.sources.erase(wanted.sources.begin());
        batch.push_back(std::move(wanted));
      }
      if (batches.empty()) return;
      std::vector<Peers::Question> questions;
      for (const auto& [address, batch] : batches) {
        std::vector<net::FileRange> ranges;
        ranges.reserve(batch.size());
        for (const WantedChunk& one : batch) {
          ranges.push_back({one.file, one.chunk.offset, one.chunk.length});
        }
        questions.push_back({address, net::PathOf(net::Call::kReadRanges, token_.table),
                             net::EncodeRanges(ranges)});
      }
      const auto answers = core_.peers().Ask(questions, {kCallTimeout});
      for (size_t i = 0; i < answers.size(); ++i) {
        TakeRanges(batches[questions[i].address], answers[i] ? *answers[i] : std::string_view());
      }
    }
  }

  void TakeRanges(std::vector<WantedChunk>& batch, std::string_view reply) {
    ByteReader in(reply);
    const auto present =
        net::DecodePresence(in.Raw(net::PresenceBytes(batch.size())), batch.size());
    for (size_t i = 0; i < batch.size(); ++i) {
      const bool is_here = present && (*present)[i];
      if (is_here && AddChunk(batch[i], std::string(in.Raw(batch[i].chunk.length)))) continue;
      wanted_.push_back(std::move(batch[i]));
    }
  }

  FrameMaker& maker_;
  Core& core_;
  const format::Token& token_;
  const Columns& columns_;
  uint64_t room_ = net::frames::kFrameBytesMax;
  std::deque<std::string> bytes_;  // The pieces point into these.
  std::vector<Piece> pieces_;
  std::vector<WantedChunk> wanted_;
};

bool FrameMaker::IsNew(const format::Token& token, const Digest& chunk) {
  const uint64_t key = FastHash(token.table, chunk.Prefix());
  const MutexLock lock(mutex_);
  if (const uint64_t* const number = brought_by_.Find(key)) return *number == token.number;
  brought_by_.Put(key, token.number, 1);
  return true;
}

// Absent if it is this origin. The table's own hash ranks the origin that orders its commits, which
// has work enough.
std::optional<std::string> FrameMaker::GathererOf(const std::string& table) const {
  const Peers& peers = core_.peers();
  const auto placement = peers.placement();
  if (placement->members().size() <= net::kCopies) return std::nullopt;
  for (const size_t place : placement->Rank(Sha256("frames of " + table))) {
    const net::Member& member = placement->members()[place];
    if (member.address == peers.self()) break;
    if (member.labels.site == peers.labels().site && peers.IsWell(member.address)) {
      return member.address;
    }
  }
  return std::nullopt;
}

FramePtr FrameMaker::Make(const format::Token& token, const Columns& columns) {
  if (const std::optional<std::string> gatherer = GathererOf(token.table)) {
    ByteWriter request;
    net::frames::WriteToken(request, token);
    net::frames::WriteColumns(request, columns);
    auto answers =
        core_.peers().Ask({{*gatherer, std::string(kFramePath), request.Take()}}, {kCallTimeout});
    const Result<FramePtr> frame =
        answers[0] ? Frame::Parse(*std::move(answers[0])) : answers[0].error();
    if (frame && (*frame)->token() == token) return *frame;
  }
  return MakeHere(token, columns);
}

Result<std::string> FrameMaker::Answer(std::string_view request) {
  ByteReader in(request);
  const format::Token token = net::frames::ReadToken(in);
  const Columns columns = net::frames::ReadColumns(in);
  if (!in.ok()) return Fail(Code::kInvalid, Reason::kBadMessage, "it names no version and columns");
  return MakeHere(token, columns)->bytes();
}

// It gathers the columns that any origin has lately asked for, so that once is usually enough.
FramePtr FrameMaker::MakeHere(const format::Token& token, const Columns& columns) {
  const Deadline now = Clock::now();
  MutexLock lock(mutex_);
  std::erase_if(asked_at_, [&](auto& entry) { return now - entry.second > kColumnStaysWantedFor; });
  for (const std::string& column : columns) asked_at_[{token.table, column}] = now;
  Columns all = columns;
  for (auto asked = asked_at_.lower_bound({token.table, ""});
       asked != asked_at_.end() && asked->first.first == token.table; ++asked) {
    if (all.size() < net::frames::kWishedColumnsMax) all.insert(asked->first.second);
  }
  if (!slots_.Contains(token.root)) slots_.Put(token.root, std::make_shared<Slot>(), 1);
  const std::shared_ptr<Slot> slot = *slots_.Find(token.root);
  lock.unlock();

  const MutexLock gathering(slot->mutex);
  if (!slot->frame || slot->frame->token() != token ||
      !std::ranges::includes(slot->frame->columns(), columns)) {
    slot->frame = Gathering(*this, token, all).Run();
  }
  return Cut(slot->frame, columns);
}

}  // namespace lacuna::origin
