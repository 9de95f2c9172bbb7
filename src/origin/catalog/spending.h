// How much of the spare room a write to the catalog or a ledger may use up.
#pragma once

#include <string>

#include "origin/catalog/catalog_store.h"
#include "origin/store/spare_room.h"

namespace lacuna::origin {

// `before` is the value that `entry` replaces, and empty if there is none.
Spender SpenderOf(const Entry& entry, const std::string& before);

}  // namespace lacuna::origin
