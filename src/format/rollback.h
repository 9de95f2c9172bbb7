// What a root records of rollbacks, after which a table may have rows again that it had lost.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "format/root.h"

namespace lacuna::format {

// In a version's remarks: the number after which no version up to this one is a rollback. It is not
// for people to read. A property would not do, since publishers that don't know it pass it on.
inline constexpr const char* kNoRollbackRemark = "no_rollback_after";

std::string RollbackOperation(uint64_t target);
// The version that an operation went back to, if it is a rollback.
std::optional<uint64_t> RollbackTarget(std::string_view operation);

// Records that `root`, whose parent is `parent` if that is known, is no rollback.
void MarkNoRollback(Root& root, const Root* parent);
void MarkRollback(Root& root, uint64_t target);

// The latest version up to `root` that may be a rollback, or 0.
uint64_t LastPossibleRollback(const Root& root);

}  // namespace lacuna::format
