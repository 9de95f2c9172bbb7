#include "query/inspect/fresh_values.h"

namespace lacuna::query {

size_t FreshValues::Narrow(duckdb::Vector& values, size_t count) {
  using duckdb::DictionaryVector;
  if (values.GetVectorType() != duckdb::VectorType::DICTIONARY_VECTOR) return count;
  const duckdb::optional_idx size = DictionaryVector::DictionarySize(values);
  const std::string& id = DictionaryVector::DictionaryId(values);
  const duckdb::sel_t* entries = DictionaryVector::SelVector(values).data();
  if (!size.IsValid() || id.empty() || entries == nullptr) return count;
  if (id != dictionary_ || size.GetIndex() != seen_.size()) {
    dictionary_ = id;
    seen_.assign(size.GetIndex(), 0);
  }
  duckdb::SelectionVector rows(count);
  uint8_t* seen = seen_.data();
  size_t fresh = 0;
  for (size_t row = 0; row < count; ++row) {
    if (seen[entries[row]] != 0) continue;
    seen[entries[row]] = 1;
    rows.set_index(fresh++, row);
  }
  if (fresh > 0 && fresh < count) values.Slice(rows, fresh);
  return fresh;
}

}  // namespace lacuna::query
