// Reading an earlier version's rows beside those of a later one, whose columns may differ.
#pragma once

#include <vector>

#include "format/root.h"

namespace lacuna::format {

struct EarlierColumns {
  // One for each of the later version's, with its name. It has the earlier version's values of the
  // same column, or else of the one with that name, or else nulls. It has the later type if that
  // holds them.
  std::vector<Column> columns;
  // Whether a file that both versions have is known to give both the same values.
  bool read_shared_files_alike = true;
};

EarlierColumns MatchColumns(const Root& earlier, const Root& later);

}  // namespace lacuna::format
