// Tells this build of the program from every other.
#pragma once

#include "base/hash.h"

namespace lacuna {

// It goes by the files of the program and of its libraries, so a copy or a new installation counts
// as another build. Call it at startup, before an upgrade can have replaced them.
Digest BuildId();

}  // namespace lacuna
