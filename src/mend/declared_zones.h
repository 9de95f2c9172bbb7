// Reading a column's time zones from a table's files: see format/column_zones.h.
#pragma once

#include <optional>

#include "base/result.h"
#include "format/column_zones.h"
#include "format/file_entry.h"
#include "format/footer.h"
#include "format/root.h"
#include "format/tree/page.h"

namespace lacuna::mend {

// The first file in the table's order that may have values of the column. It loads one page a
// level.
Result<std::optional<format::FileEntry>> FirstFileWithValues(const format::Tree& tree,
                                                             const format::Column& column,
                                                             format::PageSource& pages);

// `footer` is the file's whole footer. Empty if the file lacks the column. A footer that Arrow
// can't read declares UTC.
std::optional<format::ColumnZones> DeclaredZones(const format::FileEntry& file,
                                                 const format::Footer& footer,
                                                 const format::Column& column);

// Whether the file looks like one that release 0.3.0 or an earlier one merged or converted, and
// left without the footer entries in which its inputs declared their zones.
bool MayHaveLostZones(const format::Footer& footer);

}  // namespace lacuna::mend
