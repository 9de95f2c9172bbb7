// Carrying out a plan.
#pragma once

#include <cstddef>
#include <span>

#include "base/file.h"
#include "format/footer.h"
#include "mend/plan.h"

namespace lacuna::mend {

// `chunks` are where the input's chunks truly lie. Holds one new chunk for each thread.
// Throws Failure, and what Arrow throws.
void WriteMended(const Input& input, const Plan& plan, std::span<const format::ByteRange> chunks,
                 size_t threads_max, File& output);

}  // namespace lacuna::mend
