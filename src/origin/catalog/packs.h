// The records of expired versions, in a fifth of the space. A pack keeps all of each but its stage.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "origin/catalog/records.h"

namespace lacuna::origin {

// Pack N of a table has its versions from N * kPackRecords + 1 on.
inline constexpr uint64_t kPackRecords = 256;
inline uint64_t PackOf(uint64_t number) { return (number - 1) / kPackRecords; }

// How many packs the table should have. The last thousand versions to expire stay as they are,
// since origins may have yet to end their stages.
uint64_t PacksDue(const TableState& state);

// The records must follow each other.
std::string EncodePack(std::span<const Record> records);
// Fails with kCorrupt.
Result<std::vector<Record>> DecodePack(std::string_view bytes);

}  // namespace lacuna::origin
