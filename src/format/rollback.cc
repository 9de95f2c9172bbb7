#include "format/rollback.h"

#include <algorithm>
#include <charconv>

namespace lacuna::format {
namespace {

constexpr std::string_view kOperation = "rollback to ";

uint64_t Number(std::string_view digits) {
  uint64_t number = 0;
  std::from_chars(digits.begin(), digits.end(), number);
  return number;
}

}  // namespace

std::string RollbackOperation(uint64_t target) {
  return std::string(kOperation) + std::to_string(target);
}

std::optional<uint64_t> RollbackTarget(std::string_view operation) {
  if (!operation.starts_with(kOperation)) return std::nullopt;
  return Number(operation.substr(kOperation.size()));
}

void MarkNoRollback(Root& root, const Root* parent) {
  root.remarks[kNoRollbackRemark] =
      std::to_string(parent != nullptr ? LastPossibleRollback(*parent) : root.number - 1);
}

void MarkRollback(Root& root, uint64_t target) {
  root.operation = RollbackOperation(target);
  root.remarks.erase(kNoRollbackRemark);
}

uint64_t LastPossibleRollback(const Root& root) {
  if (RollbackTarget(root.operation)) return root.number;
  const auto remark = root.remarks.find(kNoRollbackRemark);
  const uint64_t parent = std::max<uint64_t>(root.number, 1) - 1;
  return remark == root.remarks.end() ? parent : std::min(Number(remark->second), parent);
}

}  // namespace lacuna::format
