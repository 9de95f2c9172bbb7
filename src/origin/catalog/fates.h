// What stays of a table whose one history two ledgers have kept apart, as when an origin returns
// that was forgotten. fates_test.cc tries every short pair of such lives.
#pragma once

#include <cstdint>

#include "origin/catalog/records.h"

namespace lacuna::origin {

// Whether taking the longer history with the later retention would undo a drop, or free what a
// version that is not dropped was built on. Only an operator can then choose.
bool DisputeADrop(const TableState& one, const TableState& other);

// The later retention, or `preferred`'s on a tie, with what only the other can know. Its revision
// rises if that adds anything.
Retention JoinFates(const TableState& preferred, const TableState& other);

// Adds the marks of `other` that are on versions up to `through`.
void AddSeen(const Retention& other, uint64_t through, Retention& retention);

}  // namespace lacuna::origin
