#include "query/pages/page_reader.h"

#include <algorithm>
#include <cstring>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "base/result.h"
#include "duckdb/common/vector_operations/vector_operations.hpp"
#include "query/pages/plain_values.h"
#include "query/simd/nulls.h"

namespace lacuna::query {
namespace {

using duckdb_parquet::Type;
using Form = Page::Form;

constexpr size_t kSumsMax =
    STANDARD_VECTOR_SIZE + (2 * simd::Differences::kMiniblockMax) + simd::kOutputSlack;

duck::ByteBuffer BufferOf(std::string_view bytes) {
  // The engine only reads it.
  return {duck::data_ptr_cast(const_cast<char*>(bytes.data())), bytes.size()};
}

// The engine checks JSON too, and knows the lengths of texts that have none of their own.
bool IsUncheckedText(const duck::ParquetColumnSchema& column, std::string_view bytes) {
  return column.type.id() == duck::LogicalTypeId::VARCHAR && !column.type.HasAlias() &&
         column.parquet_type == Type::BYTE_ARRAY && simd::IsAscii(bytes);
}

}  // namespace

// NOLINTNEXTLINE(*-member-init): the rooms are written before they are read
PageReader::PageReader(duck::Allocator& allocator) : allocator_(allocator) {}

bool PageReader::Open(duck::ColumnReader& engine, std::string_view chunk, uint8_t codec,
                      uint64_t serial) {
  entries_.reset();
  entries_and_null_.reset();
  coded_.reset();
  const duck::ParquetColumnSchema& column = engine.Schema();
  if (column.schema_type != duck::ParquetColumnSchemaType::COLUMN || column.type.IsNested() ||
      column.type.id() == duck::LogicalTypeId::SQLNULL || column.parquet_type == Type::BOOLEAN ||
      column.max_repeat > 0 || column.max_define > 1) {
    return false;
  }
  std::optional<PageList> pages = PageList::Of(chunk, codec);
  is_text_ = column.type.InternalType() == duck::PhysicalType::VARCHAR;
  // The engine copies plain numbers as quickly as anything could.
  if (!pages || pages->data.empty() || (pages->data[0].form == Form::kPlain && !is_text_))
    return false;
  engine_ = &engine;
  pages_ = *std::move(pages);
  serial_ = serial;
  if (pages_.dictionary) codes_.Initialize(STANDARD_VECTOR_SIZE + simd::kOutputSlack);
  has_met_null_ = false;
  page_ = page_start_ = 0;
  next_row_.reset();
  return true;
}

// With `is_kept` they are in `buffer_`, which a vector of text may then keep.
std::optional<std::string_view> PageReader::BytesOf(const Page& page, bool is_kept) {
  const std::optional<std::string_view> in_place = pages_.InPlace(page);
  if (in_place && !is_kept) return in_place;
  if (!buffer_ || buffer_.use_count() > 1)
    buffer_ = duck::make_shared_ptr<duck::ResizeableBuffer>();
  buffer_->resize(allocator_, page.size + simd::kInputSlackBytes);
  char* bytes = duck::char_ptr_cast(buffer_->ptr);
  if (in_place) {
    std::ranges::copy(*in_place, bytes);
  } else if (!pages_.Decompress(page, bytes)) {
    return std::nullopt;
  }
  return std::string_view(bytes, page.size);
}

duck::Vector* PageReader::Dictionary() {
  if (entries_and_null_) return &*entries_and_null_;
  const size_t count = entry_count();
  LACUNA_CHECK(!next_row_);  // No open page is in the buffer.
  const std::optional<std::string_view> bytes = BytesOf(*pages_.dictionary, is_text_);
  if (!bytes || count > bytes->size()) return nullptr;
  duck::Vector& entries = entries_.emplace(engine_->Type(), count + 1);
  duck::ByteBuffer plain = BufferOf(*bytes);
  const bool is_sound = IsUncheckedText(engine_->Schema(), *bytes)
                            ? ReadPlainText(plain, {.count = count}, entries)
                            : ReadPlainValues(*engine_, plain, {.count = count}, &entries);
  if (!is_sound) return nullptr;
  if (is_text_) KeepForText(entries, buffer_);
  const size_t width = duck::GetTypeIdSize(engine_->Type().InternalType());
  std::memset(entries.GetData() + (count * width), 0, width);
  duck::ValidityMask& valid = duck::FlatVector::Validity(entries_and_null_.emplace(entries));
  valid.Initialize(count + 1);
  valid.SetInvalid(count);
  return &*entries_and_null_;
}

// Whoever caches work on a dictionary takes the one with a null for another.
duck::Vector& PageReader::CodedVector() {
  if (coded_) return *coded_;
  coded_.emplace(engine_->Type(), nullptr);
  coded_->Dictionary(has_met_null_ ? *entries_and_null_ : *entries_,
                     entry_count() + (has_met_null_ ? 1 : 0), codes_, STANDARD_VECTOR_SIZE);
  duck::DictionaryVector::SetDictionaryId(*coded_,
                                          std::to_string(serial_) + (has_met_null_ ? "n" : "v"));
  return *coded_;
}

bool PageReader::OpenPage(const Page& page) {
  if (page.form == Form::kCodes && Dictionary() == nullptr) return false;
  std::optional<std::string_view> bytes = BytesOf(page, is_text_ && page.form == Form::kPlain);
  if (!bytes) return false;
  if (engine_->MaxDefine() > 0 && page.levels) {
    level_runs_ = {*page.levels, 1};
  } else if (engine_->MaxDefine() > 0) {
    ByteReader in(*bytes);
    level_runs_ = {in.Raw(in.U32()), 1};
    if (!in.ok()) return false;
    bytes = in.rest();
  }
  next_row_ = page_start_;
  if (page.form == Form::kPlain) {
    plain_ = BufferOf(*bytes);
    is_ascii_ = IsUncheckedText(engine_->Schema(), *bytes);
    return true;
  }
  if (page.form == Form::kCodes) {
    code_runs_ = bytes->empty()
                     ? simd::Runs()
                     : simd::Runs(bytes->substr(1), static_cast<uint8_t>(bytes->front()));
    return true;
  }
  const Type::type stored = engine_->Schema().parquet_type;
  if (!sums_.IsSet()) sums_ = allocator_.Allocate(kSumsMax * sizeof(uint64_t));
  sum_count_ = 0;
  return (stored == Type::INT32 || stored == Type::INT64) &&
         differences_.Open(*bytes, stored == Type::INT32 ? 32 : 64);
}

// Pages that lie wholly before the row are never opened.
bool PageReader::Seek(uint64_t row) {
  LACUNA_CHECK(row >= next_row_.value_or(page_start_));
  for (; page_ < pages_.data.size() && row >= page_start_ + pages_.data[page_].values; ++page_) {
    page_start_ += pages_.data[page_].values;
    next_row_.reset();
  }
  if (page_ == pages_.data.size() || (!next_row_ && !OpenPage(pages_.data[page_]))) return false;
  while (*next_row_ < row) {
    if (!ReadPart(0, std::min<uint64_t>(row - *next_row_, STANDARD_VECTOR_SIZE), nullptr))
      return false;
  }
  return true;
}

bool PageReader::Read(uint64_t row, size_t count, duck::Vector& out) {
  LACUNA_CHECK(count > 0 && count <= STANDARD_VECTOR_SIZE);
  const bool is_coded = IsCoded(row + count);
  for (size_t first = 0, part = 0; first < count; first += part) {
    if (!Seek(row + first)) return false;
    const Page& page = pages_.data[page_];
    part = std::min<uint64_t>(count - first, page_start_ + page.values - *next_row_);
    if (!ReadPart(first, part, &out)) return false;
    if (page.form == Form::kCodes && !is_coded)
      duck::VectorOperations::Copy(*entries_and_null_, out, codes_, first + part, first, first);
  }
  if (is_coded) out.Reference(CodedVector());
  return true;
}

// Codes go to `codes_`, and other values to `out`.
bool PageReader::ReadPart(size_t first, size_t count, duck::Vector* out) {
  *next_row_ += count;
  size_t present = count;
  uint8_t* level_bytes = &level_bytes_[first];
  if (engine_->MaxDefine() > 0 && !level_runs_.SkipOnes(count)) {
    if (!level_runs_.Read({levels_.data(), count}, 2)) return false;
    present = simd::NarrowLevels({levels_.data(), count}, level_bytes);
  }
  const PlainRows rows = {first, count, present < count ? level_bytes_.data() : nullptr};
  const Form form = pages_.data[page_].form;
  if (form == Form::kDifferences) return ReadDifferences(rows, present, out);
  if (form == Form::kPlain) {
    if (is_text_ && out != nullptr) KeepForText(*out, buffer_);
    return is_ascii_ && out != nullptr ? ReadPlainText(plain_, rows, *out)
                                       : ReadPlainValues(*engine_, plain_, rows, out);
  }
  const auto entries = static_cast<uint32_t>(entry_count());
  if (present == count) return code_runs_.Read({codes_.data() + first, count}, entries);
  Room<uint32_t> codes;
  if (!code_runs_.Read({codes.data(), present}, entries)) return false;
  simd::SpreadCodes({levels_.data(), count}, level_bytes, codes.data(), entries,
                    codes_.data() + first);
  if (!std::exchange(has_met_null_, true)) coded_.reset();
  return true;
}

bool PageReader::ReadDifferences(const PlainRows& rows, size_t present, duck::Vector* out) {
  auto* sums = reinterpret_cast<uint64_t*>(sums_.get());
  if (sum_count_ < present)
    sum_count_ += differences_.ReadAtLeast(present - sum_count_, sums + sum_count_);
  if (sum_count_ < present) return false;
  if (out != nullptr) {
    Room<uint32_t> halves;
    // With nulls, the engine is quicker if it may read a value for each row. It uses no others.
    duck::ByteBuffer plain(sums_.get(), rows.count * sizeof(uint64_t));
    if (engine_->Schema().parquet_type == Type::INT32) {
      std::copy_n(sums, present, halves.begin());
      plain = {duck::data_ptr_cast(halves.data()), rows.count * sizeof(uint32_t)};
    }
    if (!ReadPlainValues(*engine_, plain, rows, out)) return false;
  }
  sum_count_ -= present;
  std::memmove(sums, sums + present, sum_count_ * sizeof(uint64_t));
  return true;
}

}  // namespace lacuna::query
