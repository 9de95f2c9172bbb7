// Writing the rows of many files one after another, in row groups of a useful size.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/file.h"
#include "base/result.h"
#include "format/rows/evaluator.h"
#include "publish/rows/move_rows.h"

namespace lacuna::publish {

// So many rows in a row have this value in kPartColumn.
struct PartRun {
  uint32_t value = 0;
  uint64_t rows = 0;
};

// Of a file for which IsMixed holds.
Result<std::vector<PartRun>> ReadPartRuns(const format::SealedFile& mixed);

// Whether WriteJoined keeps some row group of the file as it is, whatever its neighbours.
bool HasLargeRowGroup(const format::FooterPtr& footer);

// The inputs have one Parquet schema, but for a kPartColumn of their own, which is left out. The
// output's is made from `parts`, which cover all the rows. A row group that is large already keeps
// its chunks, so hosts don't fetch it again.
Status WriteJoined(std::span<const format::SealedFile> inputs, std::span<const PartRun> parts,
                   const MoveOptions& options, File& out);

struct InputRun {
  size_t input = 0;
  format::Marks::Run rows;
};

// Just those rows of inputs that have one Parquet schema, in row groups about like the first's.
Status WriteRuns(std::span<const format::SealedFile> inputs, std::span<const InputRun> runs,
                 const MoveOptions& options, File& out);

}  // namespace lacuna::publish
