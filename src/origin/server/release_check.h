// Turns away hosts and publishers that are too old for this origin.
#pragma once

#include "base/result.h"
#include "net/http/http.h"

namespace lacuna::origin {

// Fails with kInvalid (program_too_old) and the upgrade step, if only a program of 0.3.0 or earlier
// would send this request. Those of 0.4.0 send the same requests as 0.5.0's, and so pass.
Status CheckClientRelease(const net::RequestHead& request);

}  // namespace lacuna::origin
