// What a table with two histories becomes when an operator has chosen one.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/result.h"
#include "format/token.h"
#include "origin/catalog/ledger.h"

namespace lacuna::origin {

// The table as the catalog or one ledger has it.
struct Holder {
  TableState state;
  // One record, or none or kNotFound if it has let go of it. The number is from 1 to the head.
  std::function<Result<std::vector<Record>>(uint64_t number)> read;
};

// Whether each blob of these versions is on some member that answers.
using AreWhole =
    std::function<Result<bool>(const std::string& table, const std::vector<Digest>& roots)>;

Holder HolderOf(const History& history);
using HoldersOf = std::function<std::vector<Holder>(const std::string& table)>;

// The state of the longest history that has `keep`, which must be one of `ours`' rivals. But where
// the rivals differ only in length, that is what the operator chooses, and it ends at `keep`. A
// version that both histories have stays if the other one has since tagged or kept it.
Result<TableState> ChooseHistory(const History& ours, std::span<const Holder> holders,
                                 const format::Token& keep);

// Fails with kConflict if the history that ends at `chosen` would leave half of a commit, given the
// verdict on another table, and one of the other rivals would not.
Status CheckChosenAlike(const Ledger& ledger, const History& ours, std::span<const Holder> holders,
                        const Tip& chosen);

// Fails with kConflict if an expiry may have freed files of the head `chosen`, or of one that it
// forces on another table, while another rival and all that it forces are whole.
Status CheckNoFilesAreLost(const Ledger& ledger, const History& ours, const HoldersOf& holders_of,
                           const Tip& chosen, const AreWhole& are_whole);

// Expires the versions of `chosen` that have lost files after another holder let them go, unless
// they are its head, kept or tagged.
Status ExpireWhatWasFreed(const History& ours, std::span<const Holder> holders,
                          const AreWhole& are_whole, TableState& chosen);

}  // namespace lacuna::origin
