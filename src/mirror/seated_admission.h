#pragma once

#include <memory>
#include <stop_token>
#include <vector>

#include "base/result.h"
#include "format/footer.h"
#include "mirror/admission.h"
#include "mirror/parts.h"

namespace lacuna::mirror {

// The body of Mirror::Begin. The result opens its fill again if another query takes its room.
Result<std::unique_ptr<Admission>> SeatAdmission(Parts& parts,
                                                 std::vector<format::FileChunks> needed,
                                                 const std::stop_token& stop, Tenant tenant);

}  // namespace lacuna::mirror
