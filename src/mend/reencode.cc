#include "mend/reencode.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <ranges>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "base/mutex.h"
#include "base/parallel.h"
#include "format/parquet/fields.h"
#include "format/parquet/layout.h"
#include "format/parquet/relocate.h"
#include "format/parquet/seal_record.h"
#include "format/parquet/thrift.h"
#include "mend/patchwork.h"
#include "mend/shrink.h"

namespace lacuna::mend {
namespace {

namespace thrift = format::thrift;
namespace metadata = format::column_metadata;
using thrift::Field;

// The fields of a ColumnMetaData that depend on the encoding. The others describe the values.
constexpr std::array kEncodingFields = {metadata::kEncodings,
                                        metadata::kCodec,
                                        metadata::kTotalUncompressedSize,
                                        metadata::kTotalCompressedSize,
                                        metadata::kDataPageOffset,
                                        metadata::kIndexPageOffset,
                                        metadata::kDictionaryPageOffset,
                                        metadata::kEncodingStats};

std::string ContentsOf(const format::Footer& footer,
                       const std::function<uint64_t(uint32_t)>& xxh3) {
  ByteWriter out;
  for (const std::string_view element : footer.schema_thrift()) out.String(element);
  for (const format::FileColumn& column : footer.columns()) out.String(column.type);
  for (uint32_t i = 0; i < footer.chunk_count(); ++i) out.U64(xxh3(i));
  return Sha256(out.view()).Hex();
}

// The ColumnChunk `old`, with the encoding of `fresh`.
std::string WithEncodingOf(std::string_view old, std::string_view fresh) {
  const auto is_encoding = [](const Field& field) {
    return std::ranges::count(kEncodingFields, field.id) > 0;
  };
  std::vector<Field> fields = thrift::Fields(MetadataOf(old));
  std::erase_if(fields, is_encoding);
  std::ranges::copy_if(thrift::Fields(MetadataOf(fresh)), std::back_inserter(fields), is_encoding);
  std::ranges::stable_sort(fields, {}, &Field::id);
  std::string out;
  thrift::Writer chunk(out);
  chunk.I64(format::column_chunk::kFileOffset, 0);
  thrift::Writer inner = chunk.Struct(format::column_chunk::kMetadata);
  for (const Field& field : fields) inner.Copy(field);
  inner.End();
  chunk.End();
  return out;
}

// Takes new chunks in any order. Thread-safe.
class Spill {
 public:
  explicit Spill(std::function<Result<std::unique_ptr<File>>()> create)
      : create_(std::move(create)) {}

  Result<format::ByteRange> Add(std::string_view bytes) {
    const MutexLock lock(mutex_);
    if (!file_) {
      LACUNA_ASSIGN(file_, create_());
    }
    LACUNA_TRY(file_->Write(size_, bytes));
    return format::ByteRange{std::exchange(size_, size_ + bytes.size()), bytes.size()};
  }

  // Null if there were none.
  std::unique_ptr<File> Take() {
    const MutexLock lock(mutex_);
    return std::move(file_);
  }

 private:
  const std::function<Result<std::unique_ptr<File>>()> create_;
  Mutex mutex_;
  std::unique_ptr<File> file_ LACUNA_GUARDED_BY(mutex_);
  uint64_t size_ LACUNA_GUARDED_BY(mutex_) = 0;
};

// The engine has read the file, so what Arrow can't read is no fault: it stays as it is.
Status IgnoreUnreadable(const std::function<Status()>& work) {
  Status status = Catch(work);
  return status.ok() || status.error().reason == Reason::kUnreadable ? Status() : status;
}

using Rule = decltype(&Shrink);

Status EncodePiece(Rule rule, const Input& input, const format::Footer& footer, uint32_t index,
                   std::span<const std::string> kept_columns, Spill& spill, Piece& piece) {
  const format::Chunk chunk = footer.chunk(index);
  piece = {{chunk.offset, chunk.length}, chunk.sha256, chunk.xxh3};
  const std::optional<uint32_t> column = footer.ColumnOf(index);
  if (column && std::ranges::count(kept_columns, footer.columns()[*column].name) > 0) return {};
  return IgnoreUnreadable([&]() -> Status {
    const auto smaller = rule(input, static_cast<int>(index / footer.leaf_count()),
                              static_cast<int>(index % footer.leaf_count()),
                              input.bytes().Slice(chunk.offset, chunk.length));
    if (!smaller) return {};
    LACUNA_ASSIGN(const format::ByteRange range, spill.Add(smaller->bytes));
    piece = {range, Sha256(smaller->bytes), FastHash(smaller->bytes),
             WithEncodingOf(footer.chunk_thrift(index), smaller->thrift)};
    return {};
  });
}

Result<std::optional<Reencoded>> EncodeBy(
    Rule rule, const format::ByteSource& input, const format::Footer& footer,
    const format::FileFacts& facts, size_t threads_max,
    const std::function<Result<std::unique_ptr<File>>()>& create) {
  std::vector<Piece> pieces(footer.chunk_count());
  Spill spill(create);
  const std::vector<std::string> kept = FindOrderedCategories(footer).columns;
  LACUNA_TRY(IgnoreUnreadable([&] {
    const Input parquet(input);
    return ParallelFor(pieces.size(), threads_max, [&](size_t i) {
      return EncodePiece(rule, parquet, footer, static_cast<uint32_t>(i), kept, spill, pieces[i]);
    });
  }));
  std::unique_ptr<File> new_chunks = spill.Take();
  if (!new_chunks) return std::nullopt;
  Reencoded result;
  for (const Piece& piece : pieces) result.changed.push_back(piece.is_new());
  std::vector<std::string> key_values;
  for (const format::Footer::KeyValue& pair : footer.key_values()) {
    if (pair.key != kSourceKey) key_values.emplace_back(pair.thrift);
  }
  const std::string contents = ContentsOf(footer, [&](uint32_t i) { return pieces[i].xxh3; });
  key_values.push_back(format::EncodeKeyValue(kSourceKey, SourceOf(footer).Hex() + contents));
  std::vector<uint32_t> columns(footer.columns().size());
  std::iota(columns.begin(), columns.end(), 0);
  const auto file = std::make_shared<Patchwork>(input, std::move(columns), std::move(new_chunks),
                                                std::move(pieces));
  file->WriteFooter(footer, key_values);
  LACUNA_ASSIGN(result.footer, file->Seal(facts));
  result.bytes = {file->size(), std::bind_front(&Patchwork::Read, file)};
  return result;
}

format::FileFacts FactsOf(const format::Footer& footer) {
  format::FileFacts facts;
  facts.has_optional_nanoseconds = footer.has_optional_nanoseconds();
  facts.bounds.resize(footer.row_group_count());
  for (uint32_t column = 0; column < footer.columns().size(); ++column) {
    facts.columns.push_back({footer.columns()[column].name, footer.columns()[column].type});
    std::vector<format::Bounds> bounds = footer.bounds(column);
    for (size_t i = 0; i < bounds.size(); ++i) facts.bounds[i].push_back(std::move(bounds[i]));
  }
  return facts;
}

}  // namespace

Result<std::optional<Reencoded>> Reencode(
    const format::ByteSource& input, const format::Footer& footer, const format::FileFacts& facts,
    size_t threads_max, const std::function<Result<std::unique_ptr<File>>()>& create) {
  if (footer.footer_offset() < kShrinkBytesMin) return std::nullopt;
  return EncodeBy(Shrink, input, footer, facts, threads_max, create);
}

Result<std::optional<Reencoded>> WithoutSplits(
    const format::ByteSource& input, const format::Footer& footer,
    const std::function<Result<std::unique_ptr<File>>()>& create) {
  return EncodeBy(Unsplit, input, footer, FactsOf(footer), 1, create);
}

Result<std::string> WithEntries(const format::Footer& footer, const Entries& entries) {
  LACUNA_ASSIGN(const format::Layout layout, format::ParseLayout(footer.bytes()));
  std::vector<format::Footer::KeyValue> kept = footer.key_values();
  std::erase_if(kept, [&](const auto& pair) {
    return entries.contains(std::string(pair.key)) || pair.key == kSourceKey;
  });
  std::string out;
  thrift::Writer writer(out);
  for (const Field& field : thrift::Fields(footer.file_metadata_thrift())) {
    if (field.id != format::file_metadata::kKeyValues) {
      writer.Copy(field);
      continue;
    }
    writer.StructList(field.id, kept.size() + entries.size() + 2);
    for (const auto& pair : kept) out += pair.thrift;
    for (const auto& [key, value] : entries) out += format::EncodeKeyValue(key, value);
    out += SourceEntry(SourceOf(footer), footer);
    out += format::EncodeKeyValue(format::kSealKey, layout.seal.value_or(""));
  }
  writer.End();
  format::AppendFooterEnd(out);
  return out;
}

std::string SourceEntry(const Digest& source, const format::Footer& footer) {
  const std::string contents = ContentsOf(footer, [&](uint32_t i) { return footer.chunk(i).xxh3; });
  return format::EncodeKeyValue(kSourceKey, source.Hex() + contents);
}

Digest SourceOf(const format::Footer& footer) {
  const auto pair =
      std::ranges::find(footer.key_values(), kSourceKey, &format::Footer::KeyValue::key);
  if (pair == footer.key_values().end()) return footer.id();
  const std::string_view value = format::ValueOf(*pair);
  const std::string contents = ContentsOf(footer, [&](uint32_t i) { return footer.chunk(i).xxh3; });
  if (!value.ends_with(contents)) return footer.id();
  return Digest::FromHex(value.substr(0, value.size() - contents.size())).value_or(footer.id());
}

}  // namespace lacuna::mend
