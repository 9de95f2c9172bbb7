// Tells an origin's folder from a copy of it that runs elsewhere.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/file.h"
#include "base/result.h"

namespace lacuna::origin {

// Records in `folder` its own path and birth, and the origin's address. If any machine could have
// that address, it records this one's name and addresses too.
//
// What the folder has from before some time may have come with a copy, whose original goes on. It
// first calls `disown` with that time: the far future if the record was of another place, and the
// folder's birth if the record has none.
Status NotePlace(FileSystem& file_system, const Path& folder, const std::string& advertise,
                 const std::function<Status(int64_t before_ms)>& disown);

}  // namespace lacuna::origin
