// Arrow's errors as ours.
#pragma once

#include <arrow/result.h>
#include <arrow/status.h>

#include <utility>

#include "base/result.h"

namespace lacuna::host {

inline Status FromArrow(const arrow::Status& status) {
  if (status.ok()) return {};
  return Fail(Code::kInvalid, Reason::kBadArrowData, "{}", status.message());
}

template <typename T>
Result<T> FromArrow(arrow::Result<T> result) {
  LACUNA_TRY(FromArrow(result.status()));
  return std::move(result).ValueUnsafe();
}

}  // namespace lacuna::host
