// Lets the engine write to a file that is open already. A confined process can open none.
#pragma once

#include <string>

#include "base/file.h"
#include "duckdb/main/database.hpp"

namespace lacuna::query {

// Once for each database. No user's statement may run in it.
void RegisterOutputFiles(duckdb::DatabaseInstance& database);

// For COPY, which writes the file from its start.
std::string PathForEngine(File& file);

}  // namespace lacuna::query
