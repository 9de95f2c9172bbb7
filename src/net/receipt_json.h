// JSON for receipt_wire.h's Receipt, which other messages and the catalog have too.
#pragma once

#include "net/receipt_wire.h"
#include "net/wire_json.h"

namespace lacuna::net {

LACUNA_GROWN_JSON(Receipt, (verb, id, request), number, made_version, time_ms, undos, ends_ms,
                  lists)

}  // namespace lacuna::net
