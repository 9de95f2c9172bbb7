#include "query/scan/key_numbers.h"

#include <algorithm>
#include <optional>

#include "query/scan/watch.h"

namespace lacuna::query {
namespace {

constexpr uint32_t kNotSeen = kNoKey - 1;

}  // namespace

uint32_t KeyNumbers::Add(std::string_view key) {
  if (const uint32_t known = Find(key); known != kNoKey) return known;
  if (keys_.size() >= kNotSeen) throw duck::OutOfMemoryException("a join has too many keys");
  auto* copy = reinterpret_cast<char*>(bytes_.Allocate(key.size() + 1));
  keys_.emplace_back(copy, key.copy(copy, key.size()));
  return numbers_[keys_.back()] = static_cast<uint32_t>(keys_.size() - 1);
}

uint32_t KeyNumbers::Find(std::string_view key) const {
  const auto known = numbers_.find(key);
  return known == numbers_.end() ? kNoKey : known->second;
}

bool KeyReader::OpenDictionary(duck::Vector& column) {
  if (column.GetVectorType() != duck::VectorType::DICTIONARY_VECTOR) return false;
  const auto size = duck::DictionaryVector::DictionarySize(column);
  const std::string& id = duck::DictionaryVector::DictionaryId(column);
  if (!size.IsValid() || id.empty()) return false;
  if (id != dictionary_) by_entry_.assign(size.GetIndex(), kNotSeen);
  dictionary_ = id;
  return true;
}

std::span<const uint32_t> KeyReader::Read(duck::DataChunk& values, size_t first, size_t end,
                                          const Lookup& lookup) {
  by_row_.resize(values.size());
  if (first == end) {
    std::ranges::fill(by_row_, lookup("", 0));
    return by_row_;
  }
  std::vector<duck::UnifiedVectorFormat> columns(end - first);
  for (size_t i = first; i < end; ++i)
    values.data[i].ToUnifiedFormat(values.size(), columns[i - first]);
  const bool is_text = columns.size() == 1 &&
                       values.data[first].GetType().InternalType() == duck::PhysicalType::VARCHAR;
  std::optional<SortKeys> encoded;
  const auto number = [&](size_t row) {
    for (const auto& column : columns) {
      if (!column.validity.RowIsValid(column.sel->get_index(row))) return kNoKey;
    }
    if (is_text) {
      const auto& text = duck::UnifiedVectorFormat::GetData<duck::string_t>(
          columns[0])[columns[0].sel->get_index(row)];
      return lookup({text.GetData(), text.GetSize()}, row);
    }
    if (!encoded) encoded.emplace(values, first, end);
    return lookup((*encoded)[row], row);
  };
  if (columns.size() > 1 || !OpenDictionary(values.data[first])) {
    for (size_t row = 0; row < values.size(); ++row) by_row_[row] = number(row);
    return by_row_;
  }
  for (size_t row = 0; row < values.size(); ++row) {
    uint32_t& known = by_entry_[columns[0].sel->get_index(row)];
    if (known == kNotSeen) known = number(row);
    by_row_[row] = known;
  }
  return by_row_;
}

}  // namespace lacuna::query
