// The reads by which other origins repair their copies. Nobody waits for them, so they give way.
#pragma once

#include <string_view>

#include "net/http/async_exchange.h"
#include "origin/store/leeway.h"

namespace lacuna::origin {

bool IsForRepair(const net::AsyncExchange& exchange);

// Writes a part of such a read's reply, once the origin's other traffic leaves room for it.
net::Task<Status> WriteInLeeway(Leeway& leeway, net::AsyncExchange& exchange,
                                std::string_view bytes);

}  // namespace lacuna::origin
