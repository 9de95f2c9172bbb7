// Which outputs of a re-sort by another tool may have which input's rows. The tool does not say, so
// this goes by bounds, and believes them only where the counts of rows agree too.
#pragma once

#include <span>
#include <vector>

#include "base/result.h"
#include "publish/contents.h"
#include "publish/head/table.h"
#include "publish/input/staged_file.h"

namespace lacuna::publish {

struct Family {
  std::vector<Published> inputs;
  std::vector<Published> outputs;
};

// `inputs` are files of `basis`, merged or not, and each is in one family. Those of which nothing
// can be told are in a family with all the outputs. Fails only if metadata can't be read.
Result<std::vector<Family>> FindFamilies(Table& table, const format::Root& basis,
                                         std::span<const Published> inputs,
                                         std::span<const StagedFile* const> outputs);

}  // namespace lacuna::publish
