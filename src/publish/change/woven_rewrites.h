// An export writes corrected rows into the files that they correct. So a file that was made from
// an export may have rows that stay elsewhere, or lack rows of the file that it replaces.
#pragma once

#include <span>

#include "format/moves/succession.h"
#include "publish/change/change.h"
#include "publish/moved/listed_rows.h"

namespace lacuna::publish {

// A change that brings files, and parts some moved rows from their homes. Rows are by index in
// `before`.
struct Parting {
  const format::Tree& before;
  const format::Root& draft;
  const ListedRows& listed;
  format::Marks leaving;
  format::Marks hosted;  // They stay, and their homes leave.
  format::Marks lent;    // They are replaced, and their homes stay.
};

// Whether the change says that its files were made from the rows that it takes out.
bool ClaimsRewrite(const Change& change);

// Fails with kConflict (rows_in_doubt) if the keys in `coming` show that a corrected row would be
// doubled or lost, or if they can't tell for a rewrite.
Status CheckCorrectionsStayOnce(Table& table, const Change& change, const Parting& parting,
                                std::span<const format::FileEntry* const> coming,
                                const Workspace& workspace);

// Fails with kConflict (table_changed) if `coming` has a corrected row that the version of
// --based-on stored outside the scope, and that `head` no longer has.
Status CheckNoCorrectionReturns(Table& table, const Change& change, const format::Tree& head,
                                const format::Root& draft,
                                std::span<const format::FileEntry* const> coming,
                                const Workspace& workspace);

}  // namespace lacuna::publish
