// Finding the rows of published files that have since been merged with older ones.
#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <vector>

#include "format/tree/added_files.h"
#include "format/tree/tree.h"

namespace lacuna::format {

// Makes `version` the one that its files came from. False if there is none.
Result<bool> StepBack(Root& version, const ParentSource& parent_of);

struct Buried {
  std::string name;
  NamedFile found;
  size_t place = 0;
};

// By place, entries with just the rows that `version` has of those files. See FindAddedFiles.
Result<std::map<size_t, FileEntry>> Unearth(const std::vector<Buried>& buried, const Root& earlier,
                                            const Root& version, PageSource& pages,
                                            const ParentSource& parent_of,
                                            const PartsSource& parts_of);

}  // namespace lacuna::format
