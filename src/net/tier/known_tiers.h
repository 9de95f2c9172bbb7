// The file in which a machine remembers which tier it has found at each address, as ssh remembers
// hosts' keys. Each line has an address as the config spells it, a space and a TierName.
#pragma once

#include <map>
#include <string>

#include "base/file.h"
#include "base/result.h"
#include "net/seeds_wire.h"

namespace lacuna::net {

using KnownTiers = std::map<std::string, TierName>;  // By address.

// Empty if there is no such file. A line that can't be read is left out.
KnownTiers ReadKnownTiers(const Path& path);

// Notes `name` for each of `addresses` that the file has for no other tier. It replaces the file
// atomically. Of two processes that do so at once, one's lines may be lost until it next runs.
Status AddKnownTier(const Path& path, const std::vector<std::string>& addresses,
                    const TierName& name);

}  // namespace lacuna::net
