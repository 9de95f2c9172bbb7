// Keeps SQL away from files, settings and extensions.
#pragma once

#include "query/duck.h"

namespace lacuna::query {

// The last step in setting up a database.
void LockDown(duck::DatabaseInstance& database);

}  // namespace lacuna::query
