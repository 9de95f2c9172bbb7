// The two kinds of batched read, ranges and metadata, as they travel.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "net/http/http.h"
#include "net/wire.h"

namespace lacuna::net {

// Where a reply's items go, by their positions in the request and in that order.
struct ItemEvents {
  std::function<void(size_t position, std::string bytes)> arrived;
  std::function<void(size_t position)> absent;
};

// Reads one reply. An error means that the reply breaks the protocol.
class ReplyReader {
 public:
  virtual ~ReplyReader() = default;

  virtual Status OnHead(const ResponseHead& head) = 0;
  virtual Status OnBody(std::string_view piece) = 0;
  // As in ResponseSink.
  virtual std::span<char> Room() { return {}; }
  // Items with no event by now may be asked for again.
  virtual Status OnEnd() = 0;
};

class Batch {
 public:
  virtual ~Batch() = default;

  virtual Call call() const = 0;
  virtual Headers headers() const { return {}; }
  virtual size_t size() const = 0;
  // Zero if that is known only on arrival.
  virtual uint64_t BytesOf(size_t /*index*/) const { return 0; }
  virtual BlobId BlobOf(size_t index) const = 0;

  virtual std::string RequestFor(std::span<const uint32_t> indexes) const = 0;
  virtual std::unique_ptr<ReplyReader> ReaderFor(std::span<const uint32_t> indexes,
                                                 ItemEvents events) const = 0;
};

std::unique_ptr<Batch> RangeBatch(std::vector<FileRange> ranges);
// Its items arrive compressed.
std::unique_ptr<Batch> MetadataBatch(std::vector<BlobId> blobs);
// The same, for some columns of files' footers, as net/column_wire.h has it.
std::unique_ptr<Batch> ProofBatch(std::vector<BlobId> files, std::span<const std::string> columns);

// The items at `indexes`.
template <typename T>
std::vector<T> Pick(std::span<const T> items, const auto& indexes) {
  std::vector<T> picked;
  picked.reserve(indexes.size());
  for (const size_t index : indexes) picked.push_back(items[index]);
  return picked;
}

}  // namespace lacuna::net
