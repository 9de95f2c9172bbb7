// A root's record of when each name last passed from one column to another, or to none. It outlasts
// the columns themselves, which --replace-all starts anew and a rollback takes from an old version.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>

#include "format/root.h"

namespace lacuna::publish {

void NoteNamePassed(format::Root& draft, const std::string& name);
// For the draft of a rollback, which has the columns and properties of the earlier version.
void NoteNamesPassedBack(const format::Root& head, format::Root& draft);

// The number of that version, by folded name.
std::map<std::string, uint64_t> PassedNames(const format::Root& root);

// The column that a new file's column of that name goes into, or null.
const format::Column* ColumnTaking(std::span<const format::Column> columns,
                                   const std::string& name);

}  // namespace lacuna::publish
