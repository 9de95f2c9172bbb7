// A fill that has its claims and its room.
#pragma once

#include <memory>
#include <span>

#include "base/result.h"
#include "format/footer.h"
#include "mirror/admission.h"
#include "mirror/parts.h"

namespace lacuna::mirror {

// Makes one attempt, which evicts if it must and never waits for another fill.
Result<std::unique_ptr<Admission>> OpenFill(Parts& parts,
                                            std::span<const format::FileChunks> needed,
                                            const Tenant& tenant);

// Call it when the query is done with a result of OpenFill. The chunks that it read from other
// files are then carried over in the background, if the fill was committed.
void LeaveFill(Parts& parts, std::shared_ptr<Admission> fill);

}  // namespace lacuna::mirror
