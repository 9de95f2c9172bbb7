// The first and last steps of writing to standard output.
#pragma once

#include "base/result.h"

namespace lacuna::cli {

// Call it before anything is opened. If the program was started with a standard stream closed, the
// next file or socket would get that number, and with it the output or the log. Afterwards, reading
// a closed input or writing a closed output fails, and a closed log is dropped.
void ReserveStandardStreams();

// Returns the error that closing standard output gives, and leaves it open. NFS and mounted buckets
// may store the bytes only at a close, so a full disk or a failed upload shows only there. Call it
// after the last write, since a bucket takes no more bytes afterwards.
Status ConfirmStandardOutput();

}  // namespace lacuna::cli
