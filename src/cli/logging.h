#pragma once

namespace lacuna::cli {

// Sends the log to standard error as one JSON object a line: {"time", "level", "message"}.
// LACUNA_LOG sets the least level: debug, info (the default), warn or error.
void StartLogging();

}  // namespace lacuna::cli
