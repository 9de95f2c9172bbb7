#include "publish/rows/leaf_rows.h"

#include <parquet/column_writer.h>

#include <algorithm>
#include <bitset>
#include <cmath>
#include <cstring>
#include <memory>
#include <unordered_map>
#include <unordered_set>

#include "base/bytes.h"
#include "mend/cells.h"

namespace lacuna::publish {
namespace {

using parquet::ByteArray;

constexpr size_t kCellsAtOnce = 4096;
constexpr size_t kTextBlockBytes = size_t{64} << 10;
constexpr size_t kSampleMax = 8192;
// Rows share such a text, in memory and in a temporary file, as they do in a dictionary.
constexpr size_t kLongTextBytes = 1024;
constexpr int64_t kWriteBatchBytesMax = int64_t{8} << 20;

bool IsText(const parquet::ColumnDescriptor& leaf) {
  return leaf.physical_type() == parquet::Type::BYTE_ARRAY;
}

size_t WidthOf(const parquet::ColumnDescriptor& leaf) {
  return leaf.physical_type() == parquet::Type::FIXED_LEN_BYTE_ARRAY
             ? std::max<size_t>(static_cast<size_t>(leaf.type_length()), 1)
             : static_cast<size_t>(parquet::GetTypeByteSize(leaf.physical_type()));
}

template <typename T>
T At(const std::vector<char>& slots, size_t place) {
  T value{};
  std::memcpy(&value, slots.data() + (place * sizeof value), sizeof value);
  return value;
}

template <typename T>
std::string_view BytesOf(const std::vector<T>& items) {
  return {reinterpret_cast<const char*>(items.data()), items.size() * sizeof(T)};
}

template <typename T>
void Assign(std::vector<T>& items, std::string_view bytes) {
  items.resize(bytes.size() / sizeof(T));
  bytes.copy(reinterpret_cast<char*>(items.data()), bytes.size());
}

// A width that is known here makes each copy one instruction.
template <size_t kWidth>
void GatherSlots(std::span<const char* const> groups, std::span<const format::RowRef> refs,
                 size_t width, char* out) {
  if (kWidth != 0) width = kWidth;
  for (const format::RowRef ref : refs) {
    std::memcpy(out, groups[format::GroupOf(ref)] + (format::RowOf(ref) * width), width);
    out += width;
  }
}

// Arrow's dictionary would take them all for one value.
template <typename Float>
bool HasUnlikeNans(const std::vector<char>& values) {
  std::string_view first;
  for (size_t place = 0; place < values.size() / sizeof(Float); ++place) {
    if (!std::isnan(At<Float>(values, place))) continue;
    const std::string_view bits = BytesOf(values).substr(place * sizeof(Float), sizeof(Float));
    if (first.empty()) first = bits;
    if (bits != first) return true;
  }
  return false;
}

// A dictionary pays where values repeat. Rising integers, such as times, take a few bits each as
// differences.
void ChooseEncoding(const parquet::ColumnDescriptor& leaf, const std::vector<char>& values,
                    size_t width, parquet::WriterProperties::Builder& builder) {
  const size_t count = values.size() / width;
  const size_t sampled = std::min(count, kSampleMax);
  std::bitset<kSampleMax * 8> seen;
  size_t rises = 0;
  for (size_t i = 0; i < sampled; ++i) {
    const size_t place = i * count / sampled;
    const std::string_view value = IsText(leaf) ? std::string_view(At<ByteArray>(values, place))
                                                : BytesOf(values).substr(place * width, width);
    seen.set(FastHash(value) % seen.size());
    if (place > 0 && leaf.physical_type() == parquet::Type::INT64) {
      rises += static_cast<size_t>(At<int64_t>(values, place) >= At<int64_t>(values, place - 1));
    }
  }
  // What repeats a little in a sample repeats much in the whole.
  const bool repeats =
      count >= 4 * sampled ? seen.count() * 4 < sampled * 3 : seen.count() * 3 < sampled;
  const parquet::Type::type type = leaf.physical_type();
  if (repeats && !(type == parquet::Type::DOUBLE && HasUnlikeNans<double>(values)) &&
      !(type == parquet::Type::FLOAT && HasUnlikeNans<float>(values))) {
    return;
  }
  builder.disable_dictionary();
  if (rises * 4 > sampled * 3) builder.encoding(parquet::Encoding::DELTA_BINARY_PACKED);
}

// Arrow looks at the size of a page once in 1,024 values, and drops a dictionary of over 1 MiB.
// Long texts that rows share would then be expanded.
void AllowForLongTexts(const std::vector<char>& values,
                       parquet::WriterProperties::Builder& builder) {
  const auto count = static_cast<int64_t>(values.size() / sizeof(ByteArray));
  int64_t bytes = 0;
  int64_t densest = 0;  // the most that any of those runs of values has
  for (int64_t first = 0; first < count; first += parquet::DEFAULT_WRITE_BATCH_SIZE) {
    int64_t run = 0;
    for (int64_t i = first; i < std::min(count, first + parquet::DEFAULT_WRITE_BATCH_SIZE); ++i)
      run += At<ByteArray>(values, i).len;
    bytes += run;
    densest = std::max(densest, run);
  }
  const int64_t mean = densest / std::clamp<int64_t>(count, 1, parquet::DEFAULT_WRITE_BATCH_SIZE);
  const int64_t batch = kWriteBatchBytesMax / (mean + 1);
  if (batch >= parquet::DEFAULT_WRITE_BATCH_SIZE) return;
  builder.write_batch_size(std::max<int64_t>(batch, 1));
  // A dictionary is one page, which every reader holds whole.
  std::unordered_set<std::string_view> distinct;
  int64_t distinct_bytes = 0;
  for (int64_t i = 0; i < count; ++i) {
    const std::string_view text(At<ByteArray>(values, i));
    if (text.size() < kLongTextBytes || distinct.insert(text).second)
      distinct_bytes += std::ssize(text);
  }
  if (distinct_bytes <= bytes / 2) builder.dictionary_pagesize_limit(int64_t{1} << 30);
}

}  // namespace

// Copies text, but a recent value only once, so that a dictionary is not expanded.
class LeafRows::Interner {
 public:
  explicit Interner(std::deque<std::string>& blocks) : blocks_(blocks) {}

  ByteArray Keep(std::string_view text) {
    std::string_view& known = recent_[FastHash(text) % recent_.size()];
    if (known.data() == nullptr || known != text) {
      if (blocks_.empty() || blocks_.back().size() + text.size() > blocks_.back().capacity()) {
        blocks_.emplace_back().reserve(std::max(text.size(), kTextBlockBytes));
      }
      std::string& block = blocks_.back();
      known = std::string_view(block.append(text)).substr(block.size() - text.size());
    }
    return {known};
  }

 private:
  std::deque<std::string>& blocks_;
  std::vector<std::string_view> recent_ = std::vector<std::string_view>(kSampleMax);
};

LeafRows::LeafRows(const parquet::ColumnDescriptor& leaf) : leaf_(&leaf), width_(WidthOf(leaf)) {}

uint64_t LeafRows::MemoryFor(const parquet::ColumnDescriptor& leaf, uint64_t cells,
                             uint64_t bytes) {
  const uint64_t levels = leaf.max_repetition_level() > 0 ? 12 : 2;
  return (cells * (WidthOf(leaf) + levels)) + (IsText(leaf) ? bytes : 0);
}

bool LeafRows::HasValue(size_t cell) const {
  return definitions_.empty() || definitions_[cell] == leaf_->max_definition_level();
}

void LeafRows::FindRows() {
  const int16_t full = leaf_->max_definition_level();
  if (std::ranges::all_of(definitions_, [&](int16_t level) { return level == full; })) {
    definitions_ = std::vector<int16_t>();
  }
  if (leaf_->max_repetition_level() == 0) return;
  for (size_t cell = 0; cell < repetitions_.size(); ++cell) {
    if (repetitions_[cell] == 0) row_starts_.push_back(cell);
  }
  row_starts_.push_back(repetitions_.size());
}

template <typename Type>
void LeafRows::ReadAll(parquet::TypedColumnReader<Type>& reader) {
  using Value = Type::c_type;
  const auto values = std::make_unique<std::array<Value, kCellsAtOnce>>();
  std::optional<Interner> interner;
  if (IsText(*leaf_)) interner.emplace(texts_);
  for (size_t first = 0; first < cells();) {
    const auto from = [&](std::vector<int16_t>& levels) {
      return levels.empty() ? nullptr : levels.data() + first;
    };
    int64_t value_count = 0;
    const auto count = static_cast<size_t>(
        reader.ReadBatch(static_cast<int64_t>(std::min(kCellsAtOnce, cells() - first)),
                         from(definitions_), from(repetitions_), values->data(), &value_count));
    if (count == 0) throw parquet::ParquetException("a chunk has fewer values than it claims");
    const Value* value = values->data();
    for (size_t cell = first; cell < first + count; ++cell) {
      if (!HasValue(cell)) continue;
      char* slot = slots_.data() + (cell * width_);
      if constexpr (std::is_same_v<Value, parquet::FLBA>) {
        std::memcpy(slot, value->ptr, static_cast<size_t>(leaf_->type_length()));
      } else if constexpr (std::is_same_v<Value, ByteArray>) {
        const ByteArray kept = interner->Keep(std::string_view(*value));
        std::memcpy(slot, &kept, sizeof kept);
      } else {
        std::memcpy(slot, value, sizeof(Value));
      }
      ++value;
    }
    first += count;
  }
}

LeafRows LeafRows::Read(parquet::ColumnReader& reader, size_t cells) {
  LeafRows rows(*reader.descr());
  rows.slots_.resize(cells * rows.width_);
  if (rows.leaf_->max_definition_level() > 0) rows.definitions_.resize(cells);
  if (rows.leaf_->max_repetition_level() > 0) rows.repetitions_.resize(cells);
  mend::WithPhysicalType(reader.type(), [&]<typename Type>(Type) {
    rows.ReadAll(static_cast<parquet::TypedColumnReader<Type>&>(reader));
  });
  rows.FindRows();
  return rows;
}

LeafRows LeafRows::Repeat(const parquet::ColumnDescriptor& leaf, int32_t value, size_t rows) {
  LeafRows repeated(leaf);
  Assign(repeated.slots_, BytesOf(std::vector(rows, value)));
  return repeated;
}

void LeafRows::GatherRepeated(std::span<const LeafRows> groups,
                              std::span<const format::RowRef> refs) {
  for (const format::RowRef ref : refs) {
    const LeafRows& group = groups[format::GroupOf(ref)];
    const size_t end = group.row_starts_.at(format::RowOf(ref) + 1);
    for (size_t cell = group.row_starts_[format::RowOf(ref)]; cell < end; ++cell) {
      const char* slot = group.slots_.data() + (cell * width_);
      slots_.insert(slots_.end(), slot, slot + width_);
      repetitions_.push_back(group.repetitions_[cell]);
      definitions_.push_back(group.definitions_.empty() ? leaf_->max_definition_level()
                                                        : group.definitions_[cell]);
    }
  }
}

LeafRows LeafRows::Gather(std::span<const LeafRows> groups, std::span<const format::RowRef> refs) {
  LeafRows rows(*groups.front().leaf_);
  if (rows.leaf_->max_repetition_level() > 0) {
    rows.GatherRepeated(groups, refs);
    return rows;
  }
  std::vector<const char*> slots;
  for (const LeafRows& group : groups) slots.push_back(group.slots_.data());
  rows.slots_.resize(refs.size() * rows.width_);
  const auto gather = rows.width_ == 4    ? GatherSlots<4>
                      : rows.width_ == 8  ? GatherSlots<8>
                      : rows.width_ == 16 ? GatherSlots<16>
                                          : GatherSlots<0>;
  gather(slots, refs, rows.width_, rows.slots_.data());
  if (std::ranges::all_of(groups,
                          [](const LeafRows& group) { return group.definitions_.empty(); })) {
    return rows;
  }
  rows.definitions_.resize(refs.size(), rows.leaf_->max_definition_level());
  for (size_t i = 0; i < refs.size(); ++i) {
    const std::vector<int16_t>& levels = groups[format::GroupOf(refs[i])].definitions_;
    if (!levels.empty()) rows.definitions_[i] = levels[format::RowOf(refs[i])];
  }
  return rows;
}

std::string LeafRows::Serialize() const {
  ByteWriter out;
  out.String(BytesOf(definitions_));
  out.String(BytesOf(repetitions_));
  if (!IsText(*leaf_)) {
    out.String(BytesOf(slots_));
    return out.Take();
  }
  out.Varint(cells());
  std::unordered_map<const uint8_t*, size_t> first_cells;
  for (size_t cell = 0; cell < cells(); ++cell) {
    if (!HasValue(cell)) continue;
    const auto text = At<ByteArray>(slots_, cell);
    const size_t first =
        text.len < kLongTextBytes ? cell : first_cells.try_emplace(text.ptr, cell).first->second;
    // An even number is twice a length, and an odd one names an earlier cell.
    out.Varint(first == cell ? 2 * uint64_t{text.len} : (2 * first) + 1);
    if (first == cell) out.Raw(std::string_view(text));
  }
  return out.Take();
}

LeafRows LeafRows::Deserialize(const parquet::ColumnDescriptor& leaf, std::string_view bytes) {
  constexpr const char* kDamaged = "a temporary file is damaged";
  LeafRows rows(leaf);
  ByteReader in(bytes);
  Assign(rows.definitions_, in.String());
  Assign(rows.repetitions_, in.String());
  if (IsText(leaf)) {
    rows.slots_.resize(in.Varint() * rows.width_);
    Interner interner(rows.texts_);
    for (size_t cell = 0; cell < rows.cells(); ++cell) {
      if (!rows.HasValue(cell)) continue;
      const uint64_t head = in.Varint();
      if (head % 2 == 1 && head / 2 >= cell) throw parquet::ParquetException(kDamaged);
      const ByteArray kept =
          head % 2 == 0 ? interner.Keep(in.Raw(head / 2)) : At<ByteArray>(rows.slots_, head / 2);
      std::memcpy(rows.slots_.data() + (cell * sizeof kept), &kept, sizeof kept);
    }
  } else {
    Assign(rows.slots_, in.String());
  }
  if (!in.done()) throw parquet::ParquetException(kDamaged);
  rows.FindRows();
  return rows;
}

EncodedChunk LeafRows::Encode() && {
  const size_t count = cells();
  if (definitions_.empty()) {
    if (leaf_->max_definition_level() > 0)
      definitions_.resize(count, leaf_->max_definition_level());
  } else {
    size_t values = 0;
    for (size_t cell = 0; cell < count; ++cell) {
      if (!HasValue(cell)) continue;
      std::memmove(slots_.data() + (values++ * width_), slots_.data() + (cell * width_), width_);
    }
    slots_.resize(values * width_);
  }

  parquet::WriterProperties::Builder builder;
  // Every byte that describes a chunk is in the footer, which hosts fetch whole.
  builder.disable_write_page_index()->set_size_statistics_level(parquet::SizeStatisticsLevel::None);
  builder.compression(arrow::Compression::ZSTD)->max_statistics_size(64);
  ChooseEncoding(*leaf_, slots_, width_, builder);
  if (IsText(*leaf_)) AllowForLongTexts(slots_, builder);
  mend::ChunkWriter writer(*leaf_, builder.build());
  mend::WithPhysicalType(leaf_->physical_type(), [&]<typename Type>(Type) {
    using Value = Type::c_type;
    std::vector<parquet::FLBA> pointers;
    const void* values = slots_.data();
    if constexpr (std::is_same_v<Value, parquet::FLBA>) {
      for (size_t at = 0; at < slots_.size(); at += width_) {
        pointers.emplace_back(reinterpret_cast<const uint8_t*>(slots_.data() + at));
      }
      values = pointers.data();
    }
    const Value none{};  // Arrow wants a pointer even for no values.
    writer.As<Type>().WriteBatch(static_cast<int64_t>(count), definitions_.data(),
                                 repetitions_.data(),
                                 slots_.empty() ? &none : static_cast<const Value*>(values));
  });
  return std::move(writer).Finish();
}

}  // namespace lacuna::publish
