#include "query/order/column.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "query/order/ordinals.h"

namespace lacuna::query {
namespace {

template <size_t kWidth>
void CopyRows(const uint8_t* from, std::span<const uint32_t> rows, uint8_t* to) {
  for (const size_t row : rows) {
    std::memcpy(to, from + (row * kWidth), kWidth);
    to += kWidth;
  }
}

void CopyRows(size_t width, const uint8_t* from, std::span<const uint32_t> rows, uint8_t* to) {
  switch (width) {
    case 1:
      return CopyRows<1>(from, rows, to);
    case 2:
      return CopyRows<2>(from, rows, to);
    case 4:
      return CopyRows<4>(from, rows, to);
    case 8:
      return CopyRows<8>(from, rows, to);
    default:
      return CopyRows<16>(from, rows, to);
  }
}

}  // namespace

bool IsFlat(const duck::LogicalType& type) {
  const duck::PhysicalType physical = type.InternalType();
  return duck::TypeIsConstantSize(physical) || physical == duck::PhysicalType::VARCHAR;
}

Column::Column(duck::Allocator& allocator, const duck::LogicalType& type)
    : allocator_(&allocator),
      width_(duck::GetTypeIdSize(type.InternalType())),
      is_text_(type.InternalType() == duck::PhysicalType::VARCHAR) {}

void Column::Reserve(size_t rows) {
  if (rows <= capacity_) return;
  if (rows > UINT32_MAX) throw duck::OutOfMemoryException("too many rows are to be held together");
  duck::AllocatedData data = allocator_->Allocate(rows * width_);
  std::copy_n(data_, size_ * width_, data.get());
  data_memory_ = std::move(data);
  data_ = data_memory_.get();
  capacity_ = rows;
  if (nulls_ == nullptr) return;
  const duck::AllocatedData old = std::move(nulls_memory_);
  nulls_ = nullptr;
  AllowNulls();
  std::memcpy(nulls_, old.get(), size_);
}

void Column::AllowNulls() {
  if (nulls_ != nullptr) return;
  nulls_memory_ = allocator_->Allocate(capacity_ + 1);
  nulls_ = reinterpret_cast<bool*>(nulls_memory_.get());
  std::fill_n(nulls_, size_, false);
}

size_t Column::Grow(size_t count) {
  if (size_ + count > capacity_) Reserve(std::max(size_ + count, 2 * capacity_));
  if (nulls_ != nullptr) std::fill_n(nulls_ + size_, count, false);
  return std::exchange(size_, size_ + count);
}

void Column::Prepare(size_t rows) {
  size_ = 0;
  Grow(rows);
  std::fill_n(data_, rows * width_, 0);
  AllowNulls();
}

void Column::MarkNulls(const duck::UnifiedVectorFormat& values, size_t first, size_t count) {
  if (values.validity.AllValid()) return;
  if (!values.sel->IsSet() && values.validity.CheckAllValid(count)) return;
  for (size_t row = 0; row < count; ++row) {
    if (values.validity.RowIsValidUnsafe(values.sel->get_index(row))) continue;
    AllowNulls();
    nulls_[first + row] = true;
    std::memset(data_ + ((first + row) * width_), 0, width_);
  }
}

void Column::Append(duck::Vector& values, size_t count) {
  duck::UnifiedVectorFormat format;
  values.ToUnifiedFormat(count, format);
  const size_t first = Grow(count);
  if (format.sel->IsSet()) {
    CopyRows(width_, format.data, {format.sel->data(), count}, From(first).data);
  } else {
    std::copy_n(format.data, count * width_, From(first).data);
  }
  MarkNulls(format, first, count);
  OwnText(first, size_);
}

void Column::AppendOrdinals(duck::Vector& values, size_t count, bool descending) {
  duck::UnifiedVectorFormat format;
  values.ToUnifiedFormat(count, format);
  const size_t first = Grow(count);
  ToOrdinals(format, values.GetType(), count, descending, From(first).As<int64_t>());
  MarkNulls(format, first, count);
}

void Column::AppendFrom(const Column& other, size_t begin, size_t end) {
  const size_t first = Grow(end - begin);
  std::copy_n(other.From(begin).data, (end - begin) * width_, From(first).data);
  has_long_text_ |= other.has_long_text_;
  if (other.nulls_ == nullptr) return;
  AllowNulls();
  std::copy(other.nulls_ + begin, other.nulls_ + end, nulls_ + first);
}

void Column::OwnText(size_t begin, size_t end) {
  if (!is_text_) return;
  const FlatValues values = From();
  for (size_t row = begin; row < end; ++row) {
    duck::string_t& text = values.As<duck::string_t>()[row];
    if (values.IsNull(row) || text.IsInlined()) continue;
    has_long_text_ = true;
    if (!text_) text_ = std::make_unique<duck::ArenaAllocator>(*allocator_);
    char* copy = duck::char_ptr_cast(text_->Allocate(text.GetSize()));
    std::memcpy(copy, text.GetData(), text.GetSize());
    text.SetPointer(copy);
  }
}

void Column::ShedText() {
  const std::unique_ptr<duck::ArenaAllocator> old = std::exchange(text_, nullptr);
  if (has_long_text_) OwnText(0, size_);
}

uint64_t Column::bytes() const {
  return (capacity_ * (width_ + (nulls_ == nullptr ? 0 : 1))) +
         (text_ ? text_->AllocationSize() : 0);
}

void Column::Arrange(std::span<const uint32_t> rows) {
  const FlatValues old = From();
  const duck::AllocatedData old_data = std::move(data_memory_);
  const duck::AllocatedData old_nulls = std::move(nulls_memory_);
  size_ = capacity_ = 0;
  data_ = nullptr;
  nulls_ = nullptr;
  Grow(rows.size());
  CopyRows(width_, old.data, rows, data_);
  if (old.nulls == nullptr) return;
  AllowNulls();
  for (size_t i = 0; i < rows.size(); ++i) nulls_[i] = old.nulls[rows[i]];
}

void Column::Gather(std::span<const uint32_t> rows, FlatValues out) const {
  CopyRows(width_, data_, rows, out.data);
  if (nulls_ != nullptr)
    CopyRows<1>(nulls_memory_.get(), rows, reinterpret_cast<uint8_t*>(out.nulls));
}

void Column::Gather(std::span<const uint32_t> rows, duck::Vector& out) const {
  CopyRows(width_, data_, rows, out.GetData());
  if (nulls_ == nullptr) return;
  for (size_t i = 0; i < rows.size(); ++i) {
    if (nulls_[rows[i]]) duck::FlatVector::Validity(out).SetInvalid(i);
  }
}

void Column::Show(size_t begin, size_t count, duck::Vector& out) const {
  duck::FlatVector::SetData(out, From(begin).data);
  if (nulls_ == nullptr || std::memchr(nulls_ + begin, 1, count) == nullptr) return;
  for (size_t i = 0; i < count; ++i) {
    if (nulls_[begin + i]) duck::FlatVector::Validity(out).SetInvalid(i);
  }
}

}  // namespace lacuna::query
