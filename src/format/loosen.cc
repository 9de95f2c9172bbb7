#include "format/loosen.h"

#include <algorithm>
#include <cmath>

namespace lacuna::format {
namespace {

constexpr size_t kDistinctBytes = 8;
constexpr int kDistinctBits = 6;

template <typename T>
T* EndAs(std::optional<Value>& end) {
  return end ? std::get_if<T>(&*end) : nullptr;
}

bool IsNan(const std::optional<Value>& end) {
  return end && std::holds_alternative<double>(*end) && std::isnan(std::get<double>(*end));
}

void CutStrings(Bounds& bounds, size_t length) {
  if (auto* min = EndAs<std::string>(bounds.min); min != nullptr && min->size() > length) {
    min->resize(length);
  }
  auto* max = EndAs<std::string>(bounds.max);
  if (max == nullptr || max->size() <= length) return;
  // A prefix sorts before the whole, so the last byte that can grow has to.
  const size_t last = max->find_last_not_of('\xff', length - 1);
  if (last == std::string::npos) {
    bounds.max.reset();
    return;
  }
  max->resize(last + 1);
  max->back() = static_cast<char>(static_cast<unsigned char>(max->back()) + 1);
}

double RoundDown(double value, double span) {
  const double scale = std::min(span, std::abs(value));
  if (!std::isnormal(scale)) return value;
  const double step = std::ldexp(1.0, std::ilogb(scale) - kDistinctBits);
  const double rounded = std::floor(value / step) * step;
  return std::isfinite(rounded) && rounded <= value ? rounded : value;
}

}  // namespace

size_t SharedPrefixLength(std::string_view a, std::string_view b) {
  return static_cast<size_t>(std::ranges::mismatch(a, b).in1 - a.begin());
}

bool HasSoundEnds(const Bounds& bounds) {
  if (IsNan(bounds.min) || IsNan(bounds.max)) return false;
  if (!bounds.min || !bounds.max) return true;
  return bounds.min->index() == bounds.max->index() && *bounds.min <= *bounds.max;
}

Bounds MakeStorable(Bounds bounds) {
  if (!bounds.may_have_value || !HasSoundEnds(bounds)) {
    bounds.min.reset();
    bounds.max.reset();
  }
  CutStrings(bounds, kBoundBytesMax);
  return bounds;
}

Bounds RoundOutwards(Bounds bounds) {
  bounds = MakeStorable(std::move(bounds));
  if (!bounds.min || !bounds.max) return bounds;
  if (auto* min = std::get_if<double>(&*bounds.min)) {
    auto& max = std::get<double>(*bounds.max);
    const double span = max - *min;
    *min = RoundDown(*min, span);
    max = -RoundDown(-max, span);
  } else if (const auto* text = std::get_if<std::string>(&*bounds.min)) {
    CutStrings(bounds,
               SharedPrefixLength(*text, std::get<std::string>(*bounds.max)) + kDistinctBytes);
  }
  return bounds;
}

}  // namespace lacuna::format
