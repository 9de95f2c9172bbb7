// Which staged lists a table's commits have used. A job writes its lists under the same names each
// hour, so when one of its steps fails, last hour's list is still there to be given to `commit`.
#pragma once

#include <map>
#include <span>
#include <string>

#include "base/file.h"
#include "base/result.h"
#include "format/root.h"
#include "publish/head/table.h"

namespace lacuna::publish {

struct GivenList {
  Path path;
  std::string id;
};

// Differs for every list, even of the same files.
std::string NewListId();
// For a list from a release that gave it none.
std::string ListIdOf(std::string_view bytes);

// Fails with kConflict (list_used) if the tree's commits have used some of the lists but not all.
// If they have used all, the command repeats a commit, which changes nothing by halves.
Status CheckListsAgree(Table& table, const format::Tree& tree, std::span<const GivenList> lists);

// The number of the version whose commit used the first of them, or 0.
Result<uint64_t> VersionThatUsed(Table& table, const format::Tree& tree,
                                 std::span<const GivenList> lists);

// A version notes its lists in its tree. This is for a commit that made none, and found the table
// as version `number` has it.
Status RecordLists(Table& table, std::span<const GivenList> lists, uint64_t number);

// These give values for TreeEdit::notes. The second is for a tree that takes the place of `old`.
std::map<std::string, std::string> NotesOnLists(std::span<const GivenList> lists, uint64_t number);
Result<std::map<std::string, std::string>> RecentNotesOnLists(Table& table,
                                                              const format::Tree& old);

}  // namespace lacuna::publish
