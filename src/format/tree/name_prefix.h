// Listing a range of the name index.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/root.h"
#include "format/tree/page.h"

namespace lacuna::format {

// Every name in the index that starts with `prefix`, in order, loading only the pages of that
// range. It includes absorbed files, even those whose rows are gone: FindFiles tells which.
Result<std::vector<std::string>> NamesWithPrefix(const Tree& tree, PageSource& source,
                                                 const std::string& prefix);

// Their records, likewise.
Result<std::vector<Page::Name>> RecordsWithPrefix(const Tree& tree, PageSource& source,
                                                  const std::string& prefix);

// The names of the files that have the rows of such names: their own, or those that merged them.
Result<std::set<std::string>> HoldersOfPrefix(const Tree& tree, PageSource& source,
                                              const std::string& prefix);

// Those of `prefixes` that some name starts with, in order. It loads a page a level for each.
Result<std::vector<std::string>> PrefixesInUse(const Tree& tree, PageSource& source,
                                               std::vector<std::string> prefixes);

}  // namespace lacuna::format
