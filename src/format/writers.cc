#include "format/writers.h"

#include <algorithm>

namespace lacuna::format {
namespace {

bool MayHaveLowestTime(const Footer& footer) {
  const auto reaches_it = [](const Bounds& bounds) {
    return bounds.may_have_value && (!bounds.min || *bounds.min <= Value(Int128{-INT64_MAX}));
  };
  for (uint32_t column = 0; column < footer.columns().size(); ++column) {
    const std::string_view type = footer.columns()[column].type;
    const bool has_times = type.find("TIMESTAMP") != std::string_view::npos ||
                           type.find("DURATION") != std::string_view::npos;
    if (has_times && std::ranges::any_of(footer.bounds(column), reaches_it)) return true;
  }
  return false;
}

bool MeansATime(const Footer& footer) {
  if (!IsOwnWriter(footer.created_by())) return true;
  return std::ranges::count(footer.key_values(), kLowestTimeKey, &Footer::KeyValue::key) > 0;
}

bool MeansNotATime(const Footer& footer) {
  return footer.created_by().starts_with("fastparquet") ||
         !FindKeyValue(footer, kNotATimeKey).empty();
}

}  // namespace

bool IsOwnWriter(std::string_view created_by) { return created_by.starts_with("lacuna"); }

std::map<std::string, std::string> LowestTimeEntries(std::span<const Footer* const> inputs) {
  size_t may_have_it = 0;
  size_t times = 0;
  size_t nulls = 0;
  for (const Footer* input : inputs) {
    if (!MayHaveLowestTime(*input)) continue;
    ++may_have_it;
    if (MeansNotATime(*input)) {
      ++nulls;
    } else if (MeansATime(*input)) {
      ++times;
    }
  }
  if (may_have_it == 0) return {};
  if (times == may_have_it) return {{std::string(kLowestTimeKey), std::string(kLowestTimeValue)}};
  if (nulls == may_have_it) return {{std::string(kNotATimeKey), "1"}};
  return {};
}

}  // namespace lacuna::format
