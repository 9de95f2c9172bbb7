// Telling from a table's columns that 0.2.0 may have misread some of its files.
#pragma once

#include "format/root.h"

namespace lacuna::sync {

// Whether a column has the type that 0.2.0 gave to variants or to old lists of maps, or the value
// that it gave to fastparquet's NaT.
bool LooksMisread(const format::Root& root);

}  // namespace lacuna::sync
