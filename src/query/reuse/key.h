// The bytes from which a key of the ReuseStore is hashed.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "base/hash.h"

namespace lacuna::query {

// All that a stored value can depend on. test_reuse_twins.py shows that each is needed.
enum class KeyPart : uint8_t {
  kTimeZone,
  kDialect,
  // Of a partial.
  kPlanFilter,
  kGroup,
  kAggregate,
  kSortKey,
  kSortOrder,
  kLimit,
  kOutput,
  kScanFilter,
  kRows,
  kColumn,
  kPartitionValue,
  kChunk,
  kPiece,
  // Of what a probe has found.
  kRankKey,
  kRanking,
  kRankCondition,
  // Of an answer.
  kSql,
  kParameters,
  kClientTable,
  kVersion,
  // Of a partial too. It comes last, since saved keys have these numbers.
  kMarks,
};

// Two different series of calls never give the same bytes.
class KeyWriter {
 public:
  void Add(KeyPart part, std::string_view value);
  void Add(KeyPart part, uint64_t value) {
    ByteWriter number;
    number.U64(value);
    Add(part, number.view());
  }
  void Add(const KeyWriter& parts) { out_.Raw(parts.view()); }

  std::string_view view() const { return out_.view(); }
  Digest Finish() const { return Sha256(out_.view()); }

 private:
  ByteWriter out_;
};

}  // namespace lacuna::query
