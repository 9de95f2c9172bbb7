// Symbolic links among the files of a plain folder on disk.
#pragma once

#include <vector>

#include "base/result.h"
#include "publish/input/input_files.h"

namespace lacuna::sync {

// A link such as `latest` gives one of the files a second name, and no more rows. Under other
// folder values it does give more, and so do links that meet only outside these files.
Status LeaveOutSecondNames(std::vector<publish::InputFile>& files);

}  // namespace lacuna::sync
