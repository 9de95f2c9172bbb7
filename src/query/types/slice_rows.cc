#include "query/types/slice_rows.h"

#include "duckdb/common/types/sel_cache.hpp"
#include "query/simd/arithmetic.h"

namespace lacuna::query {

void SliceRows(duck::DataChunk& rows, const duck::SelectionVector& kept, size_t count) {
  // The engine looks here for the kept codes before it works them out.
  duck::SelCache known;
  for (duck::Vector& column : rows.data) {
    if (column.GetVectorType() == duck::VectorType::DICTIONARY_VECTOR && kept.IsSet()) {
      duck::sel_t* codes = duck::DictionaryVector::SelVector(column).data();
      if (codes != nullptr && !known.cache.contains(codes)) {
        duck::SelectionVector kept_codes(count);
        simd::Gather(codes, {kept.data(), count}, kept_codes.data());
        known.cache[codes] = duck::make_buffer<duck::DictionaryBuffer>(kept_codes);
      }
    }
    column.Slice(kept, count, known);
  }
  rows.SetCardinality(count);
}

}  // namespace lacuna::query
