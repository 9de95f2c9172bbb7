// Keyed values that publishers keep in the name index, under names that no file can have. To a
// reader that does not know of them, each is an absorbed file whose rows are gone.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "format/root.h"
#include "format/tree/page.h"

namespace lacuna::format {

// The name under which the index has the note.
std::string NoteName(std::string_view key);
bool IsNoteName(std::string_view name);

// The value for each key, or an empty one. TreeEdit::notes writes them.
Result<std::vector<std::string>> FindNotes(const Tree& tree, PageSource& source,
                                           std::span<const std::string> keys);

}  // namespace lacuna::format
