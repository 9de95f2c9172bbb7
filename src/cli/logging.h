#pragma once

namespace lacuna::cli {

// Sends the log to standard error as one JSON object a line: {"time", "level", "message"}.
// LACUNA_LOG sets the least level: debug, info (the default), warn or error.
void StartLogging();

// For a daemon. If the log is a file, a thread of its own writes it from now on, so that a disk
// that hangs holds up nothing else. A process that forks without an exec must not call this.
void WriteLogFileInBackground();

}  // namespace lacuna::cli
