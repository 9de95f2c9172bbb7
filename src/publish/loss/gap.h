// Finding what a lost page of the tree of files had.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "publish/loss/damage.h"
#include "publish/loss/originals.h"

namespace lacuna::publish {

// kMissing. `cause` follows the file's name.
Error CannotMend(const Table& table, const std::string& file, std::string_view cause);

// The gap's entries, once the origins have their files. `dates` has 0 for a file whose version the
// index does not give. Fails unless each file is known to get its old date, rows and order.
Result<std::vector<format::Page::File>> FillGap(Table& table, const format::Root& head,
                                                const Damage::Gap& gap, Originals::Dates dates,
                                                Originals& originals);

}  // namespace lacuna::publish
