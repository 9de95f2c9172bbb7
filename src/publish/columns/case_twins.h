// Columns, or fields of one struct, whose names are equal or differ only in case. SQL can't tell
// them apart, and the engine names them by their order, which may differ in the next file.
#pragma once

#include <optional>
#include <string>

#include "format/footer.h"

namespace lacuna::publish {

// The first such pair, as in "'q.b' and 'q.B'".
std::optional<std::string> FindCaseTwins(const format::Footer& footer);
// Fails with kInvalid (case_twins) if there is one.
Status RefuseCaseTwins(const format::Footer& footer);

}  // namespace lacuna::publish
