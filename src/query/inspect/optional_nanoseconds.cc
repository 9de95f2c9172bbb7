#include "query/inspect/optional_nanoseconds.h"

#include <algorithm>
#include <atomic>
#include <limits>
#include <map>
#include <vector>

#include "base/parallel.h"
#include "query/types/bound_values.h"
#include "query/types/parquet_columns.h"

namespace lacuna::query {
namespace {

using duck::LogicalTypeId;
using duck::PhysicalType;

struct Findings {
  std::atomic<bool> has_digits = false;
  std::atomic<bool> out_of_range = false;
};

using LeafFindings = std::map<size_t, Findings>;  // by place among a column's leaves

// The decoder of nanoseconds wraps around modulo 2^64, so the two readings of an INT96 value agree
// in that arithmetic exactly if it has no further digits, whatever its year.
void CompareTimestamps(int64_t micros, int64_t nanos, Findings& found) {
  constexpr int64_t kMicrosMax = (std::numeric_limits<int64_t>::max() / kNanosPerMicro) - 1;
  if (static_cast<uint64_t>(micros) * kNanosPerMicro != static_cast<uint64_t>(nanos)) {
    found.has_digits = true;
  }
  if (micros > kMicrosMax || micros < -kMicrosMax) found.out_of_range = true;
}

void CompareLeaf(duck::Vector& cut, duck::Vector& whole, size_t count, Findings& found) {
  cut.Flatten(count);
  whole.Flatten(count);
  const int64_t* nanos = duck::FlatVector::GetDataUnsafe<int64_t>(whole);
  for (size_t row = 0; row < count; ++row) {
    if (duck::FlatVector::IsNull(whole, row)) continue;
    if (cut.GetType().id() == LogicalTypeId::TIMESTAMP) {
      CompareTimestamps(duck::FlatVector::GetDataUnsafe<int64_t>(cut)[row], nanos[row], found);
    } else if (nanos[row] % kNanosPerMicro != 0) {
      found.has_digits = true;
    }
  }
}

// The two vectors are the same rows, read without and with nanoseconds.
void Compare(duck::Vector& cut, duck::Vector& whole, size_t count, size_t& next_leaf,
             LeafFindings& leaves) {
  if (cut.GetType().InternalType() == PhysicalType::LIST) {
    Compare(duck::ListVector::GetEntry(cut), duck::ListVector::GetEntry(whole),
            duck::ListVector::GetListSize(cut), next_leaf, leaves);
  } else if (cut.GetType().InternalType() == PhysicalType::STRUCT) {
    const auto& fields = duck::StructVector::GetEntries(cut);
    for (size_t i = 0; i < fields.size(); ++i) {
      Compare(*fields[i], *duck::StructVector::GetEntries(whole)[i], count, next_leaf, leaves);
    }
  } else if (const auto leaf = leaves.find(next_leaf++); leaf != leaves.end()) {
    CompareLeaf(cut, whole, count, leaf->second);
  }
}

Status Survey(const InputParquet& cut, const InputParquet& whole, size_t column, size_t threads_max,
              LeafFindings& leaves) {
  const size_t row_groups = cut.metadata().row_groups.size();
  const size_t pieces = std::min(row_groups, threads_max);
  return ParallelFor(pieces, threads_max, [&](size_t i) {
    return CatchUnreadable([&] {
      const ScanArea area = {row_groups * i / pieces, row_groups * (i + 1) / pieces, column,
                             column + 1};
      for (InputScan a(cut, area), b(whole, area); a.Next() && b.Next();) {
        size_t next_leaf = 0;
        Compare(a.batch().data[0], b.batch().data[0], a.batch().size(), next_leaf, leaves);
      }
      return Status();
    });
  });
}

}  // namespace

Status ChooseOptionalNanoseconds(InputParquet& file, size_t threads_max) {
  const auto reader = file.NewReader();
  for (size_t column = 0; column < file.column_count(); ++column) {
    LeafFindings leaves;
    const duck::LogicalType finest = WithOptionalNanoseconds(
        *reader, column, [&](size_t leaf) { return leaves.try_emplace(leaf).second; });
    if (leaves.empty()) continue;
    InputParquet whole = file;
    whole.ReadAs(column, finest);
    LACUNA_TRY(Survey(file, whole, column, threads_max, leaves));
    for (const auto& [leaf, found] : leaves) {
      if (!found.has_digits || !found.out_of_range) continue;
      return Fail(Code::kInvalid, Reason::kTimestampOutOfRange,
                  "its INT96 column '{}' has both nanoseconds and times outside the years 1678 to "
                  "2261, and no type holds both; write it again in microseconds, or with null for "
                  "those times",
                  reader->columns[column].name);
    }
    file.ReadAs(column, WithOptionalNanoseconds(*reader, column, [&](size_t leaf) {
                  return leaves.at(leaf).has_digits.load();
                }));
  }
  return {};
}

}  // namespace lacuna::query
