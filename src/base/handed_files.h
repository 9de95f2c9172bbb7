// Files that a confined process can't open, and is handed by another.
#pragma once

#include <functional>
#include <memory>

#include "base/file.h"
#include "base/result.h"

namespace lacuna {

// Takes the descriptor over. `name` is only for messages.
std::unique_ptr<File> AdoptFile(int descriptor, Path name);

// From now on OpenTemporary gives what `source` does, whatever the folder. Call it before any
// thread may need one.
using TemporarySource = std::function<Result<std::unique_ptr<File>>()>;
void SetTemporarySource(TemporarySource source);

}  // namespace lacuna
