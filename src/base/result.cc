#include "base/result.h"

#include <cstdlib>
#include <iostream>

namespace lacuna {

Error FormatError(Code code, Reason reason, std::string_view format, std::format_args args) {
  return {code, std::move(reason), std::vformat(format, args)};
}

Error WithContext(std::string_view context, Error error) {
  error.message = std::format("{}: {}", context, error.message);
  return error;
}

void Abort(std::string_view what, std::source_location where) {
  std::cerr << std::format("lacuna: internal error at {}:{}: {}\n", where.file_name(), where.line(),
                           what);
  std::abort();
}

}  // namespace lacuna
