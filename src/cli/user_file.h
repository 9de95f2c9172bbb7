#pragma once

#include <string>

#include "base/file.h"
#include "base/result.h"

namespace lacuna::cli {

// All of a text file that the user names. It may be a pipe, which has no size and no offsets.
Result<std::string> ReadUserFile(const Path& path);
// The argument, or else standard input if it is "-".
Result<std::string> ReadSqlArgument(const std::string& argument);

}  // namespace lacuna::cli
