// What a root records of the command that made it, by which a retry is told from another change.
#pragma once

#include <cstddef>
#include <string>

#include "format/root.h"

namespace lacuna::format {

// In a version's remarks: a digest of the command's files and options. It is not for people to
// read.
inline constexpr const char* kRequestRemark = "request";
inline constexpr size_t kRequestDigits = 32;

// Empty if the root has none.
inline std::string RequestOf(const Root& root) {
  const auto remark = root.remarks.find(kRequestRemark);
  return remark == root.remarks.end() ? "" : remark->second.substr(0, kRequestDigits);
}

}  // namespace lacuna::format
