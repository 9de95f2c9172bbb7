// What to tell a client that calls one of PostgreSQL's functions which the engine lacks.
#pragma once

#include "base/result.h"

namespace lacuna::postgres {

// The engine offers the function whose name is spelled most alike, whatever that does.
Error WithTrueAdvice(Error error);

}  // namespace lacuna::postgres
