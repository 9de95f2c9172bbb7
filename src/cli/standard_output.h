// The last step of writing to standard output.
#pragma once

#include "base/result.h"

namespace lacuna::cli {

// Returns the error that closing standard output gives, and leaves it open. NFS and mounted buckets
// may store the bytes only at a close, so a full disk or a failed upload shows only there. Call it
// after the last write, since a bucket takes no more bytes afterwards.
Status ConfirmStandardOutput();

}  // namespace lacuna::cli
