#include "query/order/kept_rows.h"

#include <cstring>

#include "query/order/column.h"

namespace lacuna::query {
namespace {

using duck::DictionaryVector;

constexpr size_t kDictionaryEntriesMax = 20'000;

// Such text stays in its dictionary, which takes less room, and lets a grouping hash less.
bool IsCoded(duck::Vector& values) {
  return values.GetVectorType() == duck::VectorType::DICTIONARY_VECTOR &&
         values.GetType().InternalType() == duck::PhysicalType::VARCHAR &&
         !DictionaryVector::DictionaryId(values).empty() &&
         DictionaryVector::SelVector(values).IsSet() &&
         DictionaryVector::DictionarySize(values).IsValid() &&
         DictionaryVector::DictionarySize(values).GetIndex() <= kDictionaryEntriesMax;
}

}  // namespace

duck::Vector KeptRows::Copy(duck::Vector& values, size_t count) {
  const duck::LogicalType& type = values.GetType();
  duck::Vector copy =
      IsFlat(type)
          ? duck::Vector(type,
                         arena_.AllocateAligned(count * duck::GetTypeIdSize(type.InternalType())))
          : duck::Vector(type, count);
  if (count > STANDARD_VECTOR_SIZE) duck::FlatVector::Validity(copy).Reset(count);
  if (values.GetVectorType() == duck::VectorType::FLAT_VECTOR &&
      duck::TypeIsConstantSize(type.InternalType()) &&
      duck::FlatVector::Validity(values).CheckAllValid(count)) {
    std::memcpy(copy.GetData(), values.GetData(), count * duck::GetTypeIdSize(type.InternalType()));
  } else {
    duck::VectorOperations::Copy(values, copy, count, 0, 0);
  }
  return copy;
}

duck::Vector KeptRows::CopyCoded(duck::Vector& values, size_t count, Dictionary& known) {
  const size_t size = DictionaryVector::DictionarySize(values).GetIndex();
  if (known.id != DictionaryVector::DictionaryId(values)) {
    known.id = DictionaryVector::DictionaryId(values);
    known.entries.emplace(Copy(DictionaryVector::Child(values), size));
  }
  auto* codes = reinterpret_cast<duck::sel_t*>(arena_.AllocateAligned(count * sizeof(duck::sel_t)));
  std::memcpy(codes, DictionaryVector::SelVector(values).data(), count * sizeof(duck::sel_t));
  duck::Vector copy(values.GetType(), nullptr);
  copy.Dictionary(*known.entries, size, duck::SelectionVector(codes), count);
  DictionaryVector::SetDictionaryId(copy, known.id);
  return copy;
}

void KeptRows::Add(duck::DataChunk& rows) {
  counts_.push_back(rows.size());
  for (size_t column = 0; column < used_.size(); ++column) {
    if (!used_[column]) continue;
    duck::Vector& values = rows.data[column];
    vectors_.push_back(IsCoded(values) ? CopyCoded(values, rows.size(), dictionaries_[column])
                                       : Copy(values, rows.size()));
  }
}

size_t KeptRows::Next(duck::DataChunk& out) {
  if (next_count_ == counts_.size()) return 0;
  for (size_t column = 0; column < used_.size(); ++column) {
    if (used_[column]) {
      out.data[column].Reference(vectors_[next_vector_++]);
    } else {
      out.data[column].SetVectorType(duck::VectorType::CONSTANT_VECTOR);
      duck::ConstantVector::SetNull(out.data[column], true);
    }
  }
  return counts_[next_count_++];
}

}  // namespace lacuna::query
