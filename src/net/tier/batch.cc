#include "net/tier/batch.h"

#include <algorithm>
#include <optional>

#include "base/spare_buffers.h"
#include "net/column_wire.h"
#include "net/tier/origins.h"

namespace lacuna::net {
namespace {

constexpr uint64_t kMetadataReplyBytesMax = kMetadataReplyBytesSoft + 2 * kMetadataItemBytesMax;

// Shorter ranges are read many at a time, and copied.
constexpr size_t kInPlaceBytesMin = size_t{64} << 10U;

class RangeReader final : public ReplyReader {
 public:
  RangeReader(std::vector<FileRange> ranges, ItemEvents events)
      : ranges_(std::move(ranges)), events_(std::move(events)) {}

  Status OnHead(const ResponseHead& head) override {
    declared_bytes_ = head.content_length;
    return {};
  }

  Status OnBody(std::string_view piece) override {
    if (present_.empty()) {
      if (!Fill(PresenceBytes(ranges_.size()), piece)) return {};
      LACUNA_TRY(ReadPresence());
    }
    for (; position_ < ranges_.size(); ++position_) {
      if (!present_[position_]) continue;
      if (!Fill(ranges_[position_].length, piece)) return {};
      events_.arrived(position_, std::exchange(buffer_, {}));
    }
    return piece.empty() ? Status() : BadReply("is longer than the ranges asked for");
  }

  std::span<char> Room() override {
    return buffer_.size() < kInPlaceBytesMin ? std::span<char>()
                                             : std::span(buffer_).subspan(filled_);
  }

  Status OnEnd() override {
    return position_ == ranges_.size() ? Status()
                                       : BadReply("is shorter than the ranges asked for");
  }

 private:
  // Moves bytes from `piece` until the buffer has `size` of them, and says whether it has.
  bool Fill(uint64_t size, std::string_view& piece) {
    if (buffer_.size() != size) {
      buffer_ = TakeBuffer(size);
      buffer_.resize(size);
    }
    const size_t count = std::min<uint64_t>(piece.size(), size - filled_);
    if (piece.data() != buffer_.data() + filled_) piece.copy(buffer_.data() + filled_, count);
    piece.remove_prefix(count);
    filled_ += count;
    if (filled_ < size) return false;
    filled_ = 0;
    return true;
  }

  Status ReadPresence() {
    auto present = DecodePresence(std::exchange(buffer_, {}), ranges_.size());
    if (!present.ok()) return BadReply("does not begin with a presence list");
    present_ = *std::move(present);
    uint64_t bytes = PresenceBytes(ranges_.size());
    for (size_t i = 0; i < ranges_.size(); ++i) bytes += present_[i] ? ranges_[i].length : 0;
    if (declared_bytes_.value_or(bytes) != bytes) {
      return BadReply(std::format("has {} bytes in place of {}", *declared_bytes_, bytes));
    }
    for (size_t i = 0; i < ranges_.size(); ++i) {
      if (!present_[i]) events_.absent(i);
    }
    return {};
  }

  const std::vector<FileRange> ranges_;
  const ItemEvents events_;
  std::optional<uint64_t> declared_bytes_;
  std::vector<bool> present_;
  size_t position_ = 0;
  std::string buffer_;
  size_t filled_ = 0;
};

class MetadataReader final : public ReplyReader {
 public:
  MetadataReader(size_t count, ItemEvents events) : count_(count), events_(std::move(events)) {}

  Status OnHead(const ResponseHead& head) override { return collect_.on_head(head); }
  Status OnBody(std::string_view piece) override { return collect_.on_body(piece); }

  Status OnEnd() override {
    const auto items = DecodeMetadataItems(response_.body);
    // Putting off even the first item would have us ask for ever.
    if (!items.ok() || items->size() != count_ || items->front().state == ItemState::kAskAgain) {
      return BadReply("is not the list of metadata asked for");
    }
    for (size_t position = 0; position < count_; ++position) {
      const MetadataItem& item = (*items)[position];
      if (item.state == ItemState::kHere) events_.arrived(position, std::string(item.compressed));
      if (item.state == ItemState::kNotHere) events_.absent(position);
    }
    return {};
  }

 private:
  const size_t count_;
  const ItemEvents events_;
  Response response_;
  const ResponseSink collect_ = CollectInto(response_, kMetadataReplyBytesMax);
};

class Ranges final : public Batch {
 public:
  explicit Ranges(std::vector<FileRange> ranges) : ranges_(std::move(ranges)) {}

  Call call() const override { return Call::kReadRanges; }
  size_t size() const override { return ranges_.size(); }
  uint64_t BytesOf(size_t index) const override { return ranges_[index].length; }
  BlobId BlobOf(size_t index) const override { return {BlobKind::kFile, ranges_[index].file}; }
  std::string RequestFor(std::span<const uint32_t> indexes) const override {
    return EncodeRanges(Pick<FileRange>(ranges_, indexes));
  }
  std::unique_ptr<ReplyReader> ReaderFor(std::span<const uint32_t> indexes,
                                         ItemEvents events) const override {
    return std::make_unique<RangeReader>(Pick<FileRange>(ranges_, indexes), std::move(events));
  }

 private:
  const std::vector<FileRange> ranges_;
};

class Metadata final : public Batch {
 public:
  Metadata(std::vector<BlobId> blobs, std::optional<std::string> columns)
      : blobs_(std::move(blobs)), columns_(std::move(columns)) {}

  Headers headers() const override {
    return columns_ ? Headers{{std::string(kColumnsHeader), *columns_}} : Headers();
  }
  Call call() const override { return Call::kGetMetadata; }
  size_t size() const override { return blobs_.size(); }
  BlobId BlobOf(size_t index) const override { return blobs_[index]; }
  std::string RequestFor(std::span<const uint32_t> indexes) const override {
    return EncodeBlobs(Pick<BlobId>(blobs_, indexes));
  }
  std::unique_ptr<ReplyReader> ReaderFor(std::span<const uint32_t> indexes,
                                         ItemEvents events) const override {
    return std::make_unique<MetadataReader>(indexes.size(), std::move(events));
  }

 private:
  const std::vector<BlobId> blobs_;
  std::optional<std::string> columns_;
};

}  // namespace

std::unique_ptr<Batch> RangeBatch(std::vector<FileRange> ranges) {
  return std::make_unique<Ranges>(std::move(ranges));
}

std::unique_ptr<Batch> MetadataBatch(std::vector<BlobId> blobs) {
  return std::make_unique<Metadata>(std::move(blobs), std::nullopt);
}

std::unique_ptr<Batch> ProofBatch(std::vector<BlobId> files, std::span<const std::string> columns) {
  return std::make_unique<Metadata>(std::move(files), EncodeColumnNames(columns));
}

}  // namespace lacuna::net
