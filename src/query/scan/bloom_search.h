// Rules row groups out by their files' Bloom filters, whose pieces are fetched and held as chunks.
#pragma once

#include <span>

#include "query/scan/row_tests.h"

namespace lacuna::query {

// Whether the file has filters that the test's keys can be looked for in.
bool HasBloomsFor(const ScanShape& shape, const RowTest& test, const ScanFile& file);
// About how much a search of such a file fetches.
uint64_t BloomBytesFor(const RowTest& test, const ScanFile& file);

enum class Pieces : uint8_t { kIfHeld, kFetched };

// Their files must have filters for the test, and each file's must be adjacent. In Mode::kExplain
// it fetches no piece, and returns whether it had them all.
bool SearchBlooms(QueryState& query, const ScanShape& shape, const RowTest& test,
                  std::span<RowGroup* const> row_groups, Pieces pieces);

}  // namespace lacuna::query
