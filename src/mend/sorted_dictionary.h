// Text with very many different values, as one dictionary that is sorted.
//
// A writer gives up on a dictionary at about 1 MB, and writes the rest of the chunk plainly. With a
// whole one, a host decodes, checks and hashes each value once. Sorting puts values with a common
// start side by side, so the names of 55,000 option contracts shrink from 1.4 MB to 0.5.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "mend/cells.h"
#include "mend/chunk_writer.h"

namespace lacuna::mend {

// All of it throws as Shrink does.
class SortedDictionary {
 public:
  // For a leaf of byte arrays with so many cells. Nothing if it is nested or very large, or unless
  // its values are at most half as many as its cells.
  static std::optional<SortedDictionary> Of(const Input& input, int row_group, int leaf,
                                            int64_t cells);

  EncodedChunk Encode(arrow::Compression::type codec, int64_t page_rows) const;

 private:
  int16_t defined_ = 0;  // the level of a cell that is not null
  std::vector<int16_t> definitions_;
  std::shared_ptr<arrow::Array> values_;
};

}  // namespace lacuna::mend
