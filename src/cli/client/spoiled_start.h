// A file whose writers are all killed gets no mark at its end. So its start is unreadable until the
// command has finished with it.
#pragma once

#include <functional>
#include <string_view>

#include "base/result.h"

namespace lacuna::cli {

// Writes the first piece of CSV with `write`. If standard output is a file that allows it, it then
// overwrites the first bytes of that piece, and no others: further processes may share the file.
Status WriteSpoiled(std::string_view piece, const std::function<Status(std::string_view)>& write);
// Puts those bytes back. Returns false, with errno set, if it could not. Safe in a signal handler.
bool RestoreStart();

}  // namespace lacuna::cli
