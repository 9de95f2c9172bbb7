#include "mend/cells.h"

#include <arrow/buffer.h>
#include <arrow/io/interfaces.h>
#include <arrow/memory_pool.h>
#include <arrow/util/key_value_metadata.h>

#include <algorithm>
#include <array>
#include <limits>
#include <vector>

#include "base/text.h"
#include "format/footer.h"
#include "mend/hadoop_lz4.h"
#include "mend/readable_pages.h"

namespace lacuna::mend {
namespace {

constexpr size_t kBatchCells = 1024;
constexpr size_t kBatchBytesMax = size_t{1} << 20;
constexpr int64_t kReadBytes = int64_t{256} << 10;

class SourceFile : public arrow::io::RandomAccessFile {
 public:
  explicit SourceFile(const format::ByteSource& source) : source_(source) {}

  using RandomAccessFile::ReadAt;
  arrow::Result<int64_t> ReadAt(int64_t offset, int64_t count, void* out) override {
    const auto size = static_cast<int64_t>(source_.size);
    if (offset < 0 || offset > size) return arrow::Status::IOError("a page lies outside the file");
    count = std::clamp<int64_t>(count, 0, size - offset);
    const Status read = source_.read(static_cast<uint64_t>(offset),
                                     {static_cast<char*>(out), static_cast<size_t>(count)});
    if (!read.ok()) throw Failure(read.error());
    return count;
  }
  arrow::Result<std::shared_ptr<arrow::Buffer>> ReadAt(int64_t offset, int64_t count) override {
    std::string bytes(std::min(static_cast<uint64_t>(count), source_.size), '\0');
    ARROW_ASSIGN_OR_RAISE(count, ReadAt(offset, std::ssize(bytes), bytes.data()));
    bytes.resize(static_cast<size_t>(count));
    return arrow::Buffer::FromString(std::move(bytes));
  }
  arrow::Result<int64_t> GetSize() override { return static_cast<int64_t>(source_.size); }
  arrow::Status Close() override { return {}; }
  bool closed() const override { return false; }

  // Parquet's reader never uses a position.
  arrow::Status Seek(int64_t /*offset*/) override { return Unused(); }
  arrow::Result<int64_t> Tell() const override { return Unused(); }
  arrow::Result<int64_t> Read(int64_t /*count*/, void* /*out*/) override { return Unused(); }
  arrow::Result<std::shared_ptr<arrow::Buffer>> Read(int64_t /*count*/) override {
    return Unused();
  }

 private:
  static arrow::Status Unused() { return arrow::Status::NotImplemented("sequential reads"); }

  const format::ByteSource& source_;
};

template <typename Type>
class StoredCells : public Cells {
 public:
  explicit StoredCells(std::shared_ptr<parquet::ColumnReader> reader)
      : reader_(std::static_pointer_cast<parquet::TypedColumnReader<Type>>(std::move(reader))),
        leaf_(*reader_->descr()) {}

  const Cell* Peek() override {
    if (level_ == levels_ && !Refill()) return nullptr;
    cell_.definition = definitions_[level_];
    cell_.repetition = repetitions_[level_];
    cell_.has_value = cell_.definition == leaf_.max_definition_level();
    if (cell_.has_value) cell_.value = ViewOf(values_[value_], leaf_);
    return &cell_;
  }

  void Pop() override {
    ++level_;
    value_ += static_cast<size_t>(cell_.has_value);
  }

 private:
  using Value = typename Type::c_type;

  bool Refill() {
    int64_t values = 0;
    levels_ = static_cast<size_t>(reader_->ReadBatch(kBatchCells, definitions_.data(),
                                                     repetitions_.data(), values_.data(), &values));
    level_ = value_ = 0;
    const auto present = std::count(definitions_.begin(), definitions_.begin() + levels_,
                                    leaf_.max_definition_level());
    if (present != values) throw parquet::ParquetException("a page has too few values");
    return levels_ > 0;
  }

  const std::shared_ptr<parquet::TypedColumnReader<Type>> reader_;
  const parquet::ColumnDescriptor& leaf_;
  std::array<int16_t, kBatchCells> definitions_{};
  std::array<int16_t, kBatchCells> repetitions_{};
  std::array<Value, kBatchCells> values_{};
  size_t levels_ = 0;
  size_t level_ = 0;
  size_t value_ = 0;
  Cell cell_;
};

class ConvertedCells : public Cells {
 public:
  ConvertedCells(std::unique_ptr<Cells> cells, Conversion conversion)
      : cells_(std::move(cells)), conversion_(std::move(conversion)) {}

  const Cell* Peek() override {
    const Cell* stored = cells_->Peek();
    if (stored == nullptr || !stored->has_value) return stored;
    value_ = conversion_(stored->value);
    cell_ = {stored->definition, stored->repetition, true, value_};
    return &cell_;
  }
  void Pop() override { cells_->Pop(); }

 private:
  const std::unique_ptr<Cells> cells_;
  const Conversion conversion_;
  std::string value_;
  Cell cell_;
};

class RemainingCells : public Cells {
 public:
  RemainingCells(std::unique_ptr<Cells> cells, uint64_t first_row,
                 std::span<const uint64_t> deleted)
      : cells_(std::move(cells)),
        next_row_(first_row),
        deleted_(std::ranges::lower_bound(deleted, first_row), deleted.end()) {}

  const Cell* Peek() override {
    for (bool skipping = false; const Cell* cell = cells_->Peek(); cells_->Pop()) {
      starts_row_ = cell->repetition == 0;
      if (!starts_row_ && skipping) continue;
      skipping = starts_row_ && !deleted_.empty() && deleted_.front() == next_row_;
      if (!skipping) return cell;
      deleted_ = deleted_.subspan(1);
      ++next_row_;
    }
    return nullptr;
  }

  void Pop() override {
    next_row_ += static_cast<uint64_t>(starts_row_);
    cells_->Pop();
  }

 private:
  const std::unique_ptr<Cells> cells_;
  uint64_t next_row_;
  std::span<const uint64_t> deleted_;
  bool starts_row_ = false;
};

class NullCells : public Cells {
 public:
  NullCells(std::unique_ptr<Cells> cells, const Cell& group)
      : cells_(std::move(cells)), group_(group) {}

  const Cell* Peek() override {
    for (; const Cell* cell = cells_->Peek(); cells_->Pop()) {
      if (cell->repetition > group_.repetition) continue;
      cell_ = {std::min(cell->definition, group_.definition), cell->repetition};
      return &cell_;
    }
    return nullptr;
  }
  void Pop() override { cells_->Pop(); }

 private:
  const std::unique_ptr<Cells> cells_;
  const Cell group_;
  Cell cell_;
};

class MarkedCells : public Cells {
 public:
  MarkedCells(std::unique_ptr<Cells> cells, std::string mark)
      : cells_(std::move(cells)), mark_(std::move(mark)) {}

  const Cell* Peek() override {
    const Cell* stored = cells_->Peek();
    if (stored == nullptr) return nullptr;
    cell_ = !stored->has_value || stored->value == mark_ ? Cell() : Cell{1, 0, true, stored->value};
    return &cell_;
  }
  void Pop() override { cells_->Pop(); }

 private:
  const std::unique_ptr<Cells> cells_;
  const std::string mark_;
  Cell cell_;
};

class SequenceCells : public Cells {
 public:
  SequenceCells(int64_t start, int64_t step) : next_(start), step_(step) {}

  const Cell* Peek() override { return &cell_; }
  void Pop() override { next_ += step_; }

 private:
  uint64_t next_;  // unsigned, so that the step past the last row may wrap
  const uint64_t step_;
  const Cell cell_{1, 0, true, {reinterpret_cast<const char*>(&next_), sizeof next_}};
};

// Whole rows on their way to a writer.
template <typename Type>
class Batch {
 public:
  void Add(const Cell& cell) {
    definitions_.push_back(cell.definition);
    repetitions_.push_back(cell.repetition);
    if (!cell.has_value) return;
    bytes_ += cell.value;
    ends_.push_back(bytes_.size());
  }

  bool full() const { return definitions_.size() >= kBatchCells || bytes_.size() > kBatchBytesMax; }

  void Flush(parquet::ColumnWriter& writer) {
    const auto values = std::make_unique<Value[]>(ends_.size());  // NOLINT(*-c-arrays): of bool too
    for (size_t i = 0, start = 0; i < ends_.size(); start = ends_[i++]) {
      values[i] = ValueOf(std::string_view(bytes_).substr(start, ends_[i] - start));
    }
    static_cast<parquet::TypedColumnWriter<Type>&>(writer).WriteBatch(
        std::ssize(definitions_), definitions_.data(), repetitions_.data(), values.get());
    definitions_.clear();
    repetitions_.clear();
    ends_.clear();
    bytes_.clear();
  }

 private:
  using Value = typename Type::c_type;

  static Value ValueOf(std::string_view bytes) {
    if constexpr (std::is_same_v<Value, parquet::ByteArray>) {
      return bytes;
    } else if constexpr (std::is_same_v<Value, parquet::FixedLenByteArray>) {
      return Value(reinterpret_cast<const uint8_t*>(bytes.data()));
    } else {
      return Load<Value>(bytes);
    }
  }

  std::vector<int16_t> definitions_;
  std::vector<int16_t> repetitions_;
  std::string bytes_;
  std::vector<size_t> ends_;
};

}  // namespace

Status Catch(const std::function<Status()>& work) {
  try {
    return work();
  } catch (const Failure& failure) {
    return failure.error;
  } catch (const std::exception& exception) {
    return Fail(Code::kInvalid, Reason::kUnreadable, "Arrow can't read it ({})",
                Printable(exception.what()));
  }
}

std::unique_ptr<Cells> Converted(std::unique_ptr<Cells> cells, Conversion conversion) {
  return std::make_unique<ConvertedCells>(std::move(cells), std::move(conversion));
}

std::unique_ptr<Cells> Without(std::unique_ptr<Cells> cells, uint64_t first_row,
                               std::span<const uint64_t> deleted) {
  return std::make_unique<RemainingCells>(std::move(cells), first_row, deleted);
}

std::unique_ptr<Cells> NullsWithin(std::unique_ptr<Cells> cells, const Cell& group) {
  return std::make_unique<NullCells>(std::move(cells), group);
}

std::unique_ptr<Cells> WithNullsFor(std::unique_ptr<Cells> cells, std::string mark) {
  return std::make_unique<MarkedCells>(std::move(cells), std::move(mark));
}

std::unique_ptr<Cells> Sequence(int64_t start, int64_t step) {
  return std::make_unique<SequenceCells>(start, step);
}

void WriteRows(Cells& cells, int64_t rows, parquet::ColumnWriter& writer) {
  WithPhysicalType(writer.type(), [&]<typename Type>(Type) {
    Batch<Type> batch;
    for (const Cell* cell = cells.Peek(); cell != nullptr; cell = cells.Peek()) {
      if (cell->repetition == 0) {
        if (rows == 0) break;
        --rows;
        if (batch.full()) batch.Flush(writer);
      }
      batch.Add(*cell);
      cells.Pop();
    }
    batch.Flush(writer);
  });
  if (rows > 0) throw parquet::ParquetException("a column has fewer rows than its row group");
}

std::shared_ptr<arrow::io::RandomAccessFile> ArrowFile(const format::ByteSource& bytes) {
  return std::make_shared<SourceFile>(bytes);
}

Input::Input(const format::ByteSource& bytes) : bytes_(bytes) {
  // Arrow's own allocator has each thread clear huge pages that it then hardly uses.
  parquet::ReaderProperties properties(arrow::system_memory_pool());
  properties.enable_buffered_stream();
  properties.set_buffer_size(kReadBytes);
  properties.set_thrift_string_size_limit(format::kFooterBytesMax);
  reader_ = parquet::ParquetFileReader::Open(ArrowFile(bytes), properties);
  metadata_ = reader_->metadata();
  for (int i = 0; i < metadata_->num_row_groups(); ++i) {
    first_rows_.push_back(rows() + static_cast<uint64_t>(metadata_->RowGroup(i)->num_rows()));
  }
}

std::optional<std::string> Input::Find(std::string_view key) const {
  const auto& pairs = metadata_->key_value_metadata();
  const int place = pairs ? pairs->FindKey(key) : -1;
  return place < 0 ? std::nullopt : std::optional(pairs->value(place));
}

std::unique_ptr<parquet::PageReader> Input::Pages(int row_group, int leaf) const {
  const auto group = reader_->RowGroup(row_group);
  const auto chunk = group->metadata()->ColumnChunk(leaf);
  if (chunk->compression() != arrow::Compression::LZ4_HADOOP)
    return group->GetColumnPageReader(leaf);
  int64_t start = chunk->data_page_offset();
  if (chunk->has_dictionary_page() && chunk->dictionary_page_offset() > 0) {
    start = std::min(start, chunk->dictionary_page_offset());
  }
  parquet::ReaderProperties properties;
  properties.enable_buffered_stream();
  properties.set_buffer_size(kReadBytes);
  const auto stored = [&] {
    return parquet::PageReader::Open(
        properties.GetStream(ArrowFile(bytes_), start, chunk->total_compressed_size()),
        chunk->num_values(), arrow::Compression::UNCOMPRESSED, properties, this->leaf(leaf));
  };
  // The writer's name does not tell the framing. Arrow knows the others that this codec has had.
  return AreHadoopLz4Pages(stored()) ? HadoopLz4Pages(stored()) : group->GetColumnPageReader(leaf);
}

std::shared_ptr<parquet::ColumnReader> Input::Column(int row_group, int leaf) const {
  const parquet::ColumnDescriptor& column = this->leaf(leaf);
  return parquet::ColumnReader::Make(&column, ReadablePages(column, Pages(row_group, leaf)));
}

std::unique_ptr<Cells> Input::Read(int row_group, int leaf) const {
  auto reader = Column(row_group, leaf);
  return WithPhysicalType(reader->type(), [&]<typename Type>(Type) -> std::unique_ptr<Cells> {
    return std::make_unique<StoredCells<Type>>(std::move(reader));
  });
}

void Input::ForEachValue(int leaf, const std::function<void(std::string_view)>& visit) const {
  for (int row_group = 0; row_group < metadata_->num_row_groups(); ++row_group) {
    if (metadata_->RowGroup(row_group)->num_rows() == 0) continue;
    const std::unique_ptr<Cells> cells = Read(row_group, leaf);
    for (; const Cell* cell = cells->Peek(); cells->Pop()) {
      if (cell->has_value) visit(cell->value);
    }
  }
}

}  // namespace lacuna::mend
