// What this origin tells clients about which origins are unwell.
#pragma once

#include "net/http/http.h"
#include "origin/core.h"

namespace lacuna::origin {

// Adds those of net/wellness_wire.h to `headers`. Never blocks.
net::Headers WithWord(Core& core, net::Headers headers);

}  // namespace lacuna::origin
