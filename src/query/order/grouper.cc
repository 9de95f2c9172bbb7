#include "query/order/grouper.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "query/order/ordinals.h"

namespace lacuna::query {
namespace {

constexpr uint32_t kUnknown = UINT32_MAX;

template <typename T>
std::string_view BytesOf(const T& number) {
  return {reinterpret_cast<const char*>(&number), sizeof(T)};
}

}  // namespace

uint32_t Grouper::Values::OfNull() {
  const auto [known, added] = by_key.try_emplace("-", keys.size());
  if (added) keys.push_back(known->first);
  return known->second;
}

uint32_t Grouper::Values::OfText(const duck::string_t& text) {
  thread_local std::string key;  // so that a known text costs no allocation
  key = "+";
  key.append(BytesOf(static_cast<uint32_t>(text.GetSize()))).append(text.GetData(), text.GetSize());
  const auto [known, added] = by_key.try_emplace(key, keys.size());
  if (added) keys.push_back(known->first);
  return known->second;
}

uint32_t Grouper::Values::OfOrdinal(int64_t ordinal) {
  const auto [known, added] = by_ordinal.try_emplace(ordinal, keys.size());
  if (added) keys.emplace_back("+").append(BytesOf(ordinal));
  return known->second;
}

void Grouper::Values::NumberEach(duck::Vector& column, std::span<uint32_t> numbers) {
  duck::UnifiedVectorFormat format;
  column.ToUnifiedFormat(numbers.size(), format);
  const auto number_all = [&](const auto& value_at, const auto& number_of) {
    bool follows_value = false;
    for (size_t row = 0; row < numbers.size(); ++row) {
      const bool has_value = format.validity.RowIsValid(format.sel->get_index(row));
      if (!has_value) {
        numbers[row] = OfNull();
      } else {
        const bool repeats = follows_value && value_at(row) == value_at(row - 1);
        numbers[row] = repeats ? numbers[row - 1] : number_of(value_at(row));
      }
      follows_value = has_value;
    }
  };
  if (SortsAsBytes(column.GetType())) {
    const auto* texts = duck::UnifiedVectorFormat::GetData<duck::string_t>(format);
    return number_all([&](size_t row) { return texts[format.sel->get_index(row)]; },
                      [&](const duck::string_t& text) { return OfText(text); });
  }
  std::array<int64_t, STANDARD_VECTOR_SIZE> ordinals;  // NOLINT(*-member-init): filled next
  ToOrdinals(format, column.GetType(), numbers.size(), false, ordinals.data());
  number_all([&](size_t row) { return ordinals[row]; },
             [&](int64_t ordinal) { return OfOrdinal(ordinal); });
}

// Looks each entry of a dictionary up only once.
void Grouper::Values::Number(duck::Vector& column, std::span<uint32_t> numbers) {
  using duck::DictionaryVector;
  if (column.GetVectorType() != duck::VectorType::DICTIONARY_VECTOR ||
      !DictionaryVector::DictionarySize(column).IsValid() ||
      DictionaryVector::DictionaryId(column).empty()) {
    return NumberEach(column, numbers);
  }
  if (DictionaryVector::DictionaryId(column) != dictionary) {
    dictionary = DictionaryVector::DictionaryId(column);
    by_entry.assign(DictionaryVector::DictionarySize(column).GetIndex(), kUnknown);
  }
  const duck::SelectionVector& entries = DictionaryVector::SelVector(column);
  std::vector<duck::sel_t> fresh;
  for (size_t row = 0; row < numbers.size(); ++row) {
    const auto entry = static_cast<duck::sel_t>(entries.get_index(row));
    numbers[row] = by_entry[entry];
    if (numbers[row] != kUnknown) continue;
    by_entry[entry] = 0;
    fresh.push_back(entry);
  }
  if (fresh.empty()) return;
  duck::Vector values(DictionaryVector::Child(column), duck::SelectionVector(fresh.data()),
                      fresh.size());
  NumberEach(values, numbers.first(fresh.size()));
  for (size_t i = 0; i < fresh.size(); ++i) by_entry[fresh[i]] = numbers[i];
  for (size_t row = 0; row < numbers.size(); ++row) numbers[row] = by_entry[entries.get_index(row)];
}

void Grouper::Number(std::span<duck::Vector> columns, std::span<uint32_t> groups) {
  if (columns_.empty()) {
    std::ranges::fill(groups, 0);
    return;
  }
  columns_[0].Number(columns[0], groups);
  std::array<uint32_t, STANDARD_VECTOR_SIZE> numbers;  // NOLINT(*-member-init): filled next
  for (size_t i = 1; i < columns_.size(); ++i) {
    Values& own = columns_[i];
    const auto& earlier = i == 1 ? columns_[0].keys : columns_[i - 1].pair_keys;
    own.Number(columns[i], {numbers.data(), groups.size()});
    uint64_t last_pair = UINT64_MAX;
    for (size_t row = 0; row < groups.size(); ++row) {
      const uint64_t pair = (uint64_t{groups[row]} << 32U) | numbers[row];
      if (pair == last_pair) {
        groups[row] = groups[row - 1];
        continue;
      }
      last_pair = pair;
      const auto [known, added] = own.by_pair.try_emplace(pair, own.pair_keys.size());
      if (added) own.pair_keys.push_back(earlier[groups[row]] + own.keys[numbers[row]]);
      groups[row] = known->second;
    }
  }
}

const std::vector<std::string>& Grouper::keys() const {
  static const std::vector<std::string> kOnlyGroup(1);
  if (columns_.empty()) return kOnlyGroup;
  return columns_.size() == 1 ? columns_[0].keys : columns_.back().pair_keys;
}

void Grouper::Clear() {
  for (Values& own : columns_) {
    own.keys.clear();
    own.by_key.clear();
    own.by_ordinal.clear();
    own.dictionary.clear();
    own.pair_keys.clear();
    own.by_pair.clear();
  }
}

std::vector<uint32_t> ListByGroup(std::span<const uint32_t> groups, size_t group_count,
                                  std::span<uint32_t> rows) {
  std::vector<uint32_t> starts(group_count + 1);
  for (const uint32_t group : groups) ++starts[group];
  std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), uint32_t{0});
  std::vector<uint32_t> next = starts;
  for (uint32_t row = 0; const uint32_t group : groups) rows[next[group]++] = row++;
  return starts;
}

}  // namespace lacuna::query
