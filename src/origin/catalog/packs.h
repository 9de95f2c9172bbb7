// The records of expired versions, in a tenth of the space. A pack keeps each one's root and time,
// and any id that a retry may still bring, so it answers all that the records did.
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

// Whether a pack keeps the record's id and request.
bool KeepsId(const Record& record, const Retention& retention);

// The records must follow each other.
std::string EncodePack(std::span<const Record> records, const Retention& retention);
// Fails with kCorrupt. The records have no stages, and an id that was not kept follows from the
// root.
Result<std::vector<Record>> DecodePack(std::string_view bytes);

}  // namespace lacuna::origin
