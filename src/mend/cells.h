// A leaf column as a stream of levels and raw values. At this depth every Parquet type, however it
// is nested, is handled alike. All of it throws what Arrow throws.
#pragma once

#include <parquet/api/reader.h>
#include <parquet/column_writer.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"
#include "format/byte_source.h"

namespace lacuna::mend {

// Carries one of our errors through Arrow's code, which reports by exception.
struct Failure : std::runtime_error {
  explicit Failure(Error cause) : std::runtime_error(cause.message), error(std::move(cause)) {}
  Error error;
};

// Gives a Failure's error, or turns what else `work` throws into kInvalid (unreadable).
Status Catch(const std::function<Status()>& work);

template <typename T>
T Load(std::string_view bytes) {
  T value{};
  bytes.copy(reinterpret_cast<char*>(&value), sizeof value);
  return value;
}

template <typename T>
std::string BytesOf(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// Calls `use` with Arrow's tag for a physical type.
template <typename Use>
auto WithPhysicalType(parquet::Type::type type, const Use& use) {
  switch (type) {
    case parquet::Type::BOOLEAN:
      return use(parquet::BooleanType());
    case parquet::Type::INT32:
      return use(parquet::Int32Type());
    case parquet::Type::INT64:
      return use(parquet::Int64Type());
    case parquet::Type::INT96:
      return use(parquet::Int96Type());
    case parquet::Type::FLOAT:
      return use(parquet::FloatType());
    case parquet::Type::DOUBLE:
      return use(parquet::DoubleType());
    case parquet::Type::BYTE_ARRAY:
      return use(parquet::ByteArrayType());
    default:
      return use(parquet::FLBAType());
  }
}

// In the plain encoding, without a length.
template <typename Value>
std::string_view ViewOf(const Value& value, const parquet::ColumnDescriptor& leaf) {
  if constexpr (std::is_same_v<Value, parquet::ByteArray>) {
    return {reinterpret_cast<const char*>(value.ptr), value.len};
  } else if constexpr (std::is_same_v<Value, parquet::FixedLenByteArray>) {
    return {reinterpret_cast<const char*>(value.ptr), static_cast<size_t>(leaf.type_length())};
  } else {
    return {reinterpret_cast<const char*>(&value), sizeof value};
  }
}

struct Cell {
  int16_t definition = 0;
  int16_t repetition = 0;  // 0 starts a row
  bool has_value = false;
  std::string_view value;  // in the plain encoding, without a length; a boolean takes one byte
};

class Cells {
 public:
  virtual ~Cells() = default;
  // Null at the end. The cell is valid until the next call.
  virtual const Cell* Peek() = 0;
  // Passes the cell that Peek gave.
  virtual void Pop() = 0;
};

using Conversion = std::function<std::string(std::string_view value)>;

std::unique_ptr<Cells> Converted(std::unique_ptr<Cells> cells, Conversion conversion);
// Leaves out the rows at the `deleted` places, which ascend. The first row is at `first_row`.
std::unique_ptr<Cells> Without(std::unique_ptr<Cells> cells, uint64_t first_row,
                               std::span<const uint64_t> deleted);
// A null for each time that a group above the leaf occurs. `group` has that group's own levels.
std::unique_ptr<Cells> NullsWithin(std::unique_ptr<Cells> cells, const Cell& group);
// For a top-level required leaf that becomes optional: its value `mark` stands for null.
std::unique_ptr<Cells> WithNullsFor(std::unique_ptr<Cells> cells, std::string mark);
// Endless top-level 64-bit integers that may be null, but are not.
std::unique_ptr<Cells> Sequence(int64_t start, int64_t step);

// Moves that many rows, and throws if there are fewer.
void WriteRows(Cells& cells, int64_t rows, parquet::ColumnWriter& writer);

// `bytes` must outlive it.
std::shared_ptr<arrow::io::RandomAccessFile> ArrowFile(const format::ByteSource& bytes);

// Thread-safe. A reader holds about a page at a time.
class Input {
 public:
  // `bytes` must outlive this and its readers.
  explicit Input(const format::ByteSource& bytes);

  const format::ByteSource& bytes() const { return bytes_; }
  const parquet::FileMetaData& metadata() const { return *metadata_; }
  const parquet::ColumnDescriptor& leaf(int leaf) const {
    return *metadata_->schema()->Column(leaf);
  }
  // The value of a key in the footer.
  std::optional<std::string> Find(std::string_view key) const;

  uint64_t FirstRow(int row_group) const { return first_rows_[row_group]; }
  uint64_t rows() const { return first_rows_.back(); }

  std::shared_ptr<parquet::ColumnReader> Column(int row_group, int leaf) const;
  std::unique_ptr<parquet::PageReader> Pages(int row_group, int leaf) const;
  std::unique_ptr<Cells> Read(int row_group, int leaf) const;
  void ForEachValue(int leaf, const std::function<void(std::string_view)>& visit) const;

 private:
  const format::ByteSource& bytes_;
  std::unique_ptr<parquet::ParquetFileReader> reader_;
  std::shared_ptr<parquet::FileMetaData> metadata_;
  std::vector<uint64_t> first_rows_ = {0};
};

}  // namespace lacuna::mend
