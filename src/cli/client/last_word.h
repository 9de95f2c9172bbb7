// Text that reaches standard output if this process dies, even by SIGKILL.
#pragma once

#include <string_view>

#include "base/result.h"

namespace lacuna::cli {

// Starts a process that waits for this one's end, and then writes `text`. Call it at most once.
Status LeaveLastWord(std::string_view text);

// Ends that process, if there is one, with nothing written. A signal's handler may call it.
void DismissLastWord();

}  // namespace lacuna::cli
