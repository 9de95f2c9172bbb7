// Turning away hosts and publishers of releases before 0.3.0.
#pragma once

#include "base/result.h"
#include "net/http/http.h"
#include "net/wire.h"

namespace lacuna::origin {

// Fails with kInvalid (unknown_format) and the upgrade step, if such a program asks for a head or
// for a change. It can then neither answer a query of the latest version nor commit.
Status CheckClientRelease(net::Call call, const net::Headers& headers);

}  // namespace lacuna::origin
