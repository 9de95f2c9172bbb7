#include "query/io/plain_column.h"

#include <algorithm>
#include <cstring>
#include <limits>
#include <utility>

namespace lacuna::query {
namespace {

using duck::string_t;
using Values = duck::UnifiedVectorFormat;

// Every buffer has this much more, so that short text can be copied without looking at its length.
constexpr size_t kSlackBytes = 16;
// One long text says little of the rows to come.
constexpr size_t kSpareBytesMax = size_t{4} << 20;

template <typename T>
void CopyAs(const Values& values, size_t count, duck::data_ptr_t out) {
  if (!values.sel->IsSet()) {
    std::memcpy(out, values.data, count * sizeof(T));
    return;
  }
  const duck::sel_t* const indexes = values.sel->data();
  const duck::const_data_ptr_t in = values.data;
  for (size_t row = 0; row < count; ++row) {
    std::memcpy(out + (row * sizeof(T)), in + (indexes[row] * sizeof(T)), sizeof(T));
  }
}

void CopyValues(const Values& values, size_t count, size_t width, duck::data_ptr_t out) {
  if (width == sizeof(uint64_t)) return CopyAs<uint64_t>(values, count, out);
  if (width == sizeof(uint32_t)) return CopyAs<uint32_t>(values, count, out);
  if (width == sizeof(uint16_t)) return CopyAs<uint16_t>(values, count, out);
  CopyAs<uint8_t>(values, count, out);
}

}  // namespace

duck::data_ptr_t PlainColumn::Buffer::Extend(size_t bytes, double factor) {
  if (size + bytes + kSlackBytes > data.GetSize()) {
    const auto expected = static_cast<size_t>(static_cast<double>(size + bytes) * factor);
    Move(std::max(std::min(expected, size + bytes + kSpareBytesMax), size * 3 / 2));
  }
  return data.get() + std::exchange(size, size + bytes);
}

// Queues count a batch by what it holds.
void PlainColumn::Buffer::Trim() {
  if (size + kSlackBytes < data.GetSize() / 2) Move(size);
}

void PlainColumn::Buffer::Move(size_t capacity) {
  duck::AllocatedData moved = duck::Allocator::DefaultAllocator().Allocate(capacity + kSlackBytes);
  std::copy_n(data.get(), size, moved.get());
  data = std::move(moved);
}

bool PlainColumn::Takes(const duck::LogicalType& type) {
  using enum duck::LogicalTypeId;
  constexpr std::array kTaken = {TINYINT,      SMALLINT,     INTEGER,   BIGINT,        UTINYINT,
                                 USMALLINT,    UINTEGER,     UBIGINT,   FLOAT,         DOUBLE,
                                 DATE,         TIME,         TIMESTAMP, TIMESTAMP_SEC, TIMESTAMP_MS,
                                 TIMESTAMP_NS, TIMESTAMP_TZ, VARCHAR};
  return std::ranges::find(kTaken, type.id()) != kTaken.end();
}

PlainColumn::PlainColumn(const duck::LogicalType& type)
    : width_(type.id() == duck::LogicalTypeId::VARCHAR ? 0
                                                       : duck::GetTypeIdSize(type.InternalType())) {
  if (width_ == 0) duck::Store<int32_t>(0, values_.Extend(sizeof(int32_t), 1));
}

void PlainColumn::Append(duck::Vector& values, size_t count, size_t rows_expected) {
  Values unified;
  values.ToUnifiedFormat(count, unified);
  const double factor =
      std::max(1.0, static_cast<double>(rows_expected) / static_cast<double>(rows_ + count));
  if (nulls_ > 0 || !unified.validity.AllValid()) AppendValidity(unified, count, factor);
  if (width_ == 0) {
    AppendText(unified, count, factor);
  } else {
    CopyValues(unified, count, width_, values_.Extend(count * width_, factor));
  }
  rows_ += count;
}

void PlainColumn::AppendValidity(const Values& values, size_t count, double factor) {
  const size_t added = ((rows_ + count + 7) / 8) - validity_.size;
  std::memset(validity_.Extend(added, factor), 0xff, added);
  if (values.validity.AllValid() ||
      (!values.sel->IsSet() && values.validity.CheckAllValid(count))) {
    return;
  }
  const duck::data_ptr_t bits = validity_.data.get();
  size_t nulls = 0;
  for (size_t row = 0, bit = rows_; row < count; ++row, ++bit) {
    const unsigned is_null = values.validity.RowIsValidUnsafe(values.sel->get_index(row)) ? 0 : 1;
    bits[bit / 8] &= ~(is_null << (bit % 8));
    nulls += is_null;
  }
  nulls_ += nulls;
}

void PlainColumn::AppendText(const Values& values, size_t count, double factor) {
  const string_t none("");
  const auto* const texts = Values::GetData<string_t>(values);
  const auto text_at = [&](size_t row) -> const string_t& {
    const size_t index = values.sel->get_index(row);
    return values.validity.RowIsValid(index) ? texts[index] : none;
  };
  size_t bytes = 0;
  for (size_t row = 0; row < count; ++row) bytes += text_at(row).GetSize();
  size_t end = text_.size;
  if (std::cmp_greater(end + bytes, std::numeric_limits<int32_t>::max())) {
    throw duck::InvalidInputException(
        "one batch of the result has over 2 GB of text in a column; select smaller values");
  }
  // Later rows may be a little longer.
  text_.Extend(bytes, factor > 1 ? factor * 1.125 : 1);
  const duck::data_ptr_t out = text_.data.get();
  const duck::data_ptr_t offsets = values_.Extend(count * sizeof(int32_t), factor);
  for (size_t row = 0; row < count; ++row) {
    const string_t text = text_at(row);
    if (text.IsInlined()) {
      std::memcpy(out + end, text.GetData(), string_t::INLINE_LENGTH);
    } else {
      std::memcpy(out + end, text.GetData(), text.GetSize());
    }
    end += text.GetSize();
    duck::Store(static_cast<int32_t>(end), offsets + (row * sizeof(int32_t)));
  }
}

ArrowArray* PlainColumn::Finish() {
  for (Buffer* buffer : {&validity_, &values_, &text_}) buffer->Trim();
  buffers_ = {nulls_ > 0 ? validity_.data.get() : nullptr, values_.data.get(), text_.data.get()};
  array_.length = static_cast<int64_t>(rows_);
  array_.null_count = static_cast<int64_t>(nulls_);
  array_.n_buffers = width_ == 0 ? 3 : 2;
  array_.buffers = buffers_.data();
  array_.release = [](ArrowArray* array) { array->release = nullptr; };
  return &array_;
}

}  // namespace lacuna::query
