// Tells an origin's folder from a copy of it that runs elsewhere.
#pragma once

#include <functional>
#include <string>

#include "base/file.h"
#include "base/result.h"
#include "origin/bucket/object_log.h"

namespace lacuna::origin {

// Records the path of `folder` and the origin's address there, and the folder's birth in `log`. If
// any machine could have that address, the log gets this one's name and addresses too.
//
// Unless the records showed this very place, the log may have come with a copy, whose original goes
// on. So it first calls `disown`.
Status NotePlace(FileSystem& file_system, const Path& folder, const std::string& advertise,
                 ObjectLog& log, const std::function<Status()>& disown);

}  // namespace lacuna::origin
