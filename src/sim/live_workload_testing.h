#pragma once

#include <memory>

#include "sim/trial.h"

namespace lacuna::sim {

// A lone origin, as a live table is merged and its versions expire.
std::unique_ptr<Workload> MakeLiveWorkload();

}  // namespace lacuna::sim
