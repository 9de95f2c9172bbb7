// Tells an origin's folder from a copy of it that runs elsewhere.
#pragma once

#include <functional>
#include <string>

#include "base/file.h"
#include "base/result.h"

namespace lacuna::origin {

// Records in `folder` its own path and birth, and the origin's address. If any machine could have
// that address, it records this one's name and addresses too. It first calls `on_move` if the
// record was of another place.
Status NotePlace(FileSystem& file_system, const Path& folder, const std::string& advertise,
                 const std::function<Status()>& on_move);

}  // namespace lacuna::origin
