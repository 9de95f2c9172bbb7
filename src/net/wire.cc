#include "net/wire.h"

#include <zstd.h>

#include <algorithm>
#include <array>
#include <memory>

#include "base/bytes.h"
#include "base/format_tag.h"

namespace lacuna::net {
namespace {

constexpr std::string_view kPrefix = "/v1/";
constexpr std::string_view kTablePrefix = "/v1/tables/";

// The last character of each is its format's version.
constexpr std::string_view kBlobsMagic = "LBL1";
constexpr std::string_view kRangesMagic = "LRG1";
constexpr std::string_view kPresenceMagic = "LPR1";
constexpr std::string_view kItemMagic = "LMI1";

constexpr int kCompressionLevel = 3;
// Making a context costs more than compressing a small item, so each thread keeps a small one.
constexpr size_t kKeptContextBytesMax = 512 << 10;

enum class Scope : uint8_t { kCluster, kTable, kFile };

struct CallShape {
  Call call;
  std::string_view method;
  Scope scope;
  std::string_view name;
};

constexpr auto kShapes = std::to_array<CallShape>({
    {Call::kTables, "GET", Scope::kCluster, "tables"},
    {Call::kMembership, "GET", Scope::kCluster, "membership"},
    {Call::kClusterStatus, "GET", Scope::kCluster, "status"},
    {Call::kHeads, "POST", Scope::kCluster, "heads"},
    {Call::kJointCommit, "POST", Scope::kCluster, "commit"},
    {Call::kTag, "POST", Scope::kCluster, "tag"},
    {Call::kTags, "GET", Scope::kCluster, "tags"},
    {Call::kDrop, "POST", Scope::kTable, "drop"},
    {Call::kHead, "POST", Scope::kTable, "head"},
    {Call::kHistory, "POST", Scope::kTable, "history"},
    {Call::kFindCommit, "POST", Scope::kTable, "find-commit"},
    {Call::kCommit, "POST", Scope::kTable, "commit"},
    {Call::kExpire, "POST", Scope::kTable, "expire"},
    {Call::kKeep, "POST", Scope::kTable, "keep"},
    {Call::kReceipts, "POST", Scope::kTable, "receipts"},
    {Call::kGetMetadata, "POST", Scope::kTable, "metadata"},
    {Call::kReadRanges, "POST", Scope::kTable, "ranges"},
    {Call::kPutMetadata, "POST", Scope::kTable, "pages"},
    {Call::kClaim, "POST", Scope::kTable, "claim"},
    {Call::kSuspect, "POST", Scope::kTable, "suspect"},
    {Call::kRendezvous, "POST", Scope::kTable, "rendezvous"},
    {Call::kGetFile, "GET", Scope::kFile, "files/"},
    {Call::kPutFile, "PUT", Scope::kFile, "files/"},
});

const CallShape& ShapeOf(Call call) {
  const auto* const shape = std::ranges::find(kShapes, call, &CallShape::call);
  LACUNA_CHECK(shape != kShapes.end());
  return *shape;
}

Error Malformed(std::string_view what) {
  return Fail(Code::kCorrupt, Reason::kBadMessage, "the {} is malformed, or has more than {} items",
              what, kBatchItemsMax);
}

ByteWriter StartBatch(std::string_view magic, size_t items) {
  ByteWriter writer;
  writer.Raw(magic);
  writer.U32(static_cast<uint32_t>(items));
  return writer;
}

// The count of items, or 0 with the reader failed. Only a batch of another format is an error here.
Result<size_t> OpenBatch(ByteReader& reader, std::string_view magic) {
  LACUNA_TRY(RefuseOtherFormat(Code::kCorrupt, "the message", reader.rest(), magic));
  if (reader.Raw(magic.size()) != magic) reader.Reject();
  const size_t items = reader.U32();
  if (items > kBatchItemsMax) reader.Reject();
  return reader.ok() ? items : 0;
}

}  // namespace

std::string_view MethodOf(Call call) { return ShapeOf(call).method; }

std::string PathOf(Call call, std::string_view table, const Digest& file) {
  const CallShape& shape = ShapeOf(call);
  if (shape.scope == Scope::kCluster) return std::format("{}{}", kPrefix, shape.name);
  return std::format("{}{}/{}{}", kTablePrefix, table, shape.name,
                     shape.scope == Scope::kFile ? file.Hex() : "");
}

Result<Route> ParseRoute(std::string_view method, std::string_view path) {
  Route route;
  Scope scope = Scope::kCluster;
  std::string_view name = path.starts_with(kPrefix) ? path.substr(kPrefix.size()) : "";
  if (path.starts_with(kTablePrefix)) {
    const std::string_view rest = path.substr(kTablePrefix.size());
    route.table = rest.substr(0, rest.find('/'));
    LACUNA_TRY(format::CheckTableName(route.table));
    name = rest.substr(std::min(rest.size(), route.table.size() + 1));
    scope = Scope::kTable;
    const size_t last_part = name.rfind('/') + 1;
    if (const auto file = Digest::FromHex(name.substr(last_part))) {
      route.file = *file;
      name = name.substr(0, last_part);
      scope = Scope::kFile;
    }
  }
  for (const CallShape& shape : kShapes) {
    if (shape.scope == scope && shape.name == name && shape.method == method) {
      route.call = shape.call;
      return route;
    }
  }
  LACUNA_TRY(RefuseOtherFormat(Code::kInvalid, std::format("the call {:.200}", path), path, "/v1"));
  return Fail(Code::kInvalid, Reason::kNoSuchCall,
              "an origin has no call {:.10} {:.200}; see docs/origin-api.md", method, path);
}

std::string EncodeBlobs(const std::vector<BlobId>& blobs) {
  ByteWriter writer = StartBatch(kBlobsMagic, blobs.size());
  for (const BlobId& blob : blobs) {
    writer.U8(static_cast<uint8_t>(blob.kind));
    writer.Hash(blob.digest);
  }
  return writer.Take();
}

Result<std::vector<BlobId>> DecodeBlobs(std::string_view bytes) {
  ByteReader reader(bytes);
  LACUNA_ASSIGN(const size_t count, OpenBatch(reader, kBlobsMagic));
  std::vector<BlobId> blobs(count);
  for (BlobId& blob : blobs) {
    blob = {static_cast<BlobKind>(reader.U8()), reader.Hash()};
    if (blob.kind != BlobKind::kPage && blob.kind != BlobKind::kFile) reader.Reject();
  }
  if (!reader.done()) return Malformed("list of blobs");
  return blobs;
}

std::string EncodeRanges(const std::vector<FileRange>& ranges) {
  ByteWriter writer = StartBatch(kRangesMagic, ranges.size());
  for (const FileRange& range : ranges) {
    writer.Hash(range.file);
    writer.U64(range.offset);
    writer.U64(range.length);
  }
  return writer.Take();
}

Result<std::vector<FileRange>> DecodeRanges(std::string_view bytes) {
  ByteReader reader(bytes);
  LACUNA_ASSIGN(const size_t count, OpenBatch(reader, kRangesMagic));
  std::vector<FileRange> ranges(count);
  for (FileRange& range : ranges) {
    range = {reader.Hash(), reader.U64(), reader.U64()};
    if (range.offset + range.length < range.offset) reader.Reject();
  }
  if (!reader.done()) return Malformed("list of ranges");
  return ranges;
}

size_t PresenceBytes(size_t items) { return kPresenceMagic.size() + sizeof(uint32_t) + items; }

std::string EncodePresence(const std::vector<bool>& present) {
  ByteWriter writer = StartBatch(kPresenceMagic, present.size());
  for (const bool here : present) writer.U8(here ? 1 : 0);
  return writer.Take();
}

Result<std::vector<bool>> DecodePresence(std::string_view bytes, size_t items) {
  ByteReader reader(bytes);
  LACUNA_ASSIGN(const size_t count, OpenBatch(reader, kPresenceMagic));
  std::vector<bool> present(count);
  for (auto here : present) {
    const uint8_t flag = reader.U8();
    if (flag > 1) reader.Reject();
    here = flag == 1;
  }
  if (!reader.done() || present.size() != items) return Malformed("presence list");
  return present;
}

void AppendMetadataItem(std::string& message, const MetadataItem& item) {
  ByteWriter writer;
  writer.Raw(kItemMagic);
  writer.U8(static_cast<uint8_t>(item.state));
  writer.U32(static_cast<uint32_t>(item.compressed.size()));
  message.append(writer.view()).append(item.compressed);
}

Result<std::vector<MetadataItem>> DecodeMetadataItems(std::string_view message) {
  ByteReader reader(message);
  std::vector<MetadataItem> items;
  while (!reader.rest().empty()) {
    LACUNA_TRY(RefuseOtherFormat(Code::kCorrupt, "the message", reader.rest(), kItemMagic));
    if (reader.Raw(kItemMagic.size()) != kItemMagic) reader.Reject();
    const auto state = static_cast<ItemState>(reader.U8());
    items.push_back({state, reader.Raw(reader.U32())});
    if (state < ItemState::kHere || state > ItemState::kAskAgain) reader.Reject();
    if (items.size() > kBatchItemsMax) reader.Reject();
  }
  if (!reader.done()) return Malformed("list of metadata");
  return items;
}

std::string Compress(std::string_view bytes) {
  std::string compressed(ZSTD_compressBound(bytes.size()), '\0');
  thread_local std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(nullptr, ZSTD_freeCCtx);
  if (!context) context.reset(ZSTD_createCCtx());
  LACUNA_CHECK(context != nullptr);
  const size_t size = ZSTD_compressCCtx(context.get(), compressed.data(), compressed.size(),
                                        bytes.data(), bytes.size(), kCompressionLevel);
  if (ZSTD_sizeof_CCtx(context.get()) > kKeptContextBytesMax) context.reset();
  LACUNA_CHECK(ZSTD_isError(size) == 0);
  compressed.resize(size);
  compressed.shrink_to_fit();
  return compressed;
}

Result<std::string> Decompress(std::string_view compressed, uint64_t bytes_max) {
  // The library's two error values are also larger than any limit.
  const uint64_t size = ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  if (size > bytes_max || size >= ZSTD_CONTENTSIZE_ERROR) {
    return Fail(Code::kCorrupt, Reason::kBadMessage,
                "compressed metadata is malformed, or larger than {} bytes", bytes_max);
  }
  std::string bytes(size, '\0');
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> kContext(
      ZSTD_createDCtx(), ZSTD_freeDCtx);
  LACUNA_CHECK(kContext != nullptr);
  if (ZSTD_decompressDCtx(kContext.get(), bytes.data(), size, compressed.data(),
                          compressed.size()) != size) {
    return Fail(Code::kCorrupt, Reason::kBadMessage, "compressed metadata is damaged");
  }
  return bytes;
}

}  // namespace lacuna::net
