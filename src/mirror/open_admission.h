#pragma once

#include <memory>
#include <span>
#include <stop_token>

#include "base/result.h"
#include "format/footer.h"
#include "mirror/admission.h"
#include "mirror/parts.h"

namespace lacuna::mirror {

// The body of Mirror::Begin.
Result<std::unique_ptr<Admission>> OpenAdmission(Parts& parts,
                                                 std::span<const format::FileChunks> needed,
                                                 const std::stop_token& stop);

}  // namespace lacuna::mirror
