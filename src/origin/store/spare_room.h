// A file that only takes up room, and gives it to the databases if something else fills the disk.
// Without it no expiry could be recorded there, and so nothing could be freed.
#pragma once

#include <cstdint>

#include "base/file.h"
#include "base/result.h"

namespace lacuna::origin {

// Makes the file whole, if the disk has plenty of room for that.
Status KeepSpareRoom(FileSystem& file_system, const Path& folder);

// What a write does. Each leaves room for those after it.
enum class Spender : uint8_t {
  kAdds,      // A commit, a new tag or a settled time. These get half.
  kReleases,  // It lets a version expire, as by removing a tag. These get another quarter.
  kFrees,     // An expiry, a drop or a sweep.
};

// Gives up a part only, since whatever filled the disk may take what is left over. Returns false if
// there is none for `spender`.
bool YieldSpareRoom(FileSystem& file_system, const Path& folder, Spender spender);

// Gives up as much as it takes to open the databases, if the disk lacks that.
void YieldRoomToStart(FileSystem& file_system, const Path& folder);

}  // namespace lacuna::origin
