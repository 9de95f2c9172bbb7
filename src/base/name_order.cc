#include "base/name_order.h"

#include <charconv>
#include <chrono>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <utility>

namespace lacuna {
namespace {

bool IsDigit(char c) { return c >= '0' && c <= '9'; }

bool IsInWord(char c) { return IsDigit(c) || (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z'); }

// Takes the longest start of `text` whose characters are all alike by `test`.
std::string_view TakeRun(std::string_view& text, bool (*test)(char)) {
  const bool kind = test(text.front());
  const std::string_view run(text.begin(), std::ranges::find(text, !kind, test));
  text.remove_prefix(run.size());
  return run;
}

// A number's length goes before its digits, which still sort as a digit does among other bytes.
std::string ByValue(std::string_view word) {
  std::string key;
  while (!word.empty()) {
    std::string_view run = TakeRun(word, IsDigit);
    if (IsDigit(run.front())) {
      run.remove_prefix(std::min(run.find_first_not_of('0'), run.size()));
      key += {'0', static_cast<char>(std::min<size_t>(run.size() + 2, 255))};
    }
    key += run;
  }
  return key;
}

// A folder, and the number of a word in the names there.
using Slot = std::pair<std::string_view, size_t>;

// A number at the end of a word, but for its unit: 9.25s, or 9s. It is in no longer row of points.
struct Number {
  std::string family;  // Its folder, and what comes before it in the name, without digits.
  std::string_view whole;
  std::string_view start;   // of its name, up to its point
  std::string_view digits;  // after its point, if it has one
  std::string_view unit;
};

struct Piece {
  Slot slot;
  std::string_view text;         // a word, a run between two words, or nothing at the end of a name
  std::optional<Number> number;  // that ends with it
};

std::string_view TakeLast(std::string_view& text, bool digits) {
  size_t start = text.size();
  while (start > 0 && IsDigit(text[start - 1]) == digits) --start;
  return std::exchange(text, text.substr(0, start)).substr(start);
}

bool EndsInPoint(std::string_view text) {
  return text.size() >= 2 && text.ends_with('.') && IsDigit(text[text.size() - 2]);
}

std::optional<Number> NumberIn(std::string_view folder, std::string_view before,
                               std::string_view word, std::string_view after) {
  Number number{.unit = TakeLast(word, false)};
  number.whole = TakeLast(word, true);
  const bool goes_on =
      number.unit.empty() && after.size() >= 2 && after[0] == '.' && IsDigit(after[1]);
  if (number.whole.empty() || goes_on) return std::nullopt;
  if (word.empty() && EndsInPoint(before)) {
    before.remove_suffix(1);
    number.start = before;
    number.digits = std::exchange(number.whole, TakeLast(before, true));
    if (EndsInPoint(before)) return std::nullopt;
  }
  number.family.append(before).append(word);
  std::erase_if(number.family, IsDigit);
  number.family.insert(0, folder);
  return number;
}

uint64_t ValueOf(std::string_view digits) {
  uint64_t value = 0;
  std::from_chars(digits.begin(), digits.end(), value);
  return value;
}

// What the digits before a point are. A year with its month, such as 202701, is a time of day too.
enum class Dated : uint8_t { kNo, kPerhaps, kYes };

// A year counts if it has its month after the point.
Dated DateIn(const Number& number) {
  constexpr size_t kDayBytes = 10;  // as in 2027-01-05
  std::string date(number.whole);
  if (date.size() == 2 && number.start.size() >= kDayBytes) {
    date = number.start.substr(number.start.size() - kDayBytes);
    if (IsDigit(date[4]) || date[4] != date[7]) return Dated::kNo;
    date.erase(7, 1).erase(4, 1);
  }
  if (!(date.starts_with("19") || date.starts_with("20")) || !std::ranges::all_of(date, IsDigit))
    return Dated::kNo;
  if (date.size() == 4) return ValueOf(number.digits) <= 12 ? Dated::kYes : Dated::kNo;
  if (date.size() != 6 && date.size() != 8) return Dated::kNo;
  const std::chrono::month month(ValueOf(date.substr(4, 2)));
  if (!month.ok()) return Dated::kNo;
  if (date.size() == 6) return Dated::kPerhaps;
  return (month / std::chrono::day(ValueOf(date.substr(6)))).ok() ? Dated::kYes : Dated::kNo;
}

// Three or more that go up in equal steps of some `units`, with at most a fifth of them missing.
bool AreEven(const std::set<uint64_t>& values, uint64_t units) {
  uint64_t step = 0;
  for (const uint64_t value : values) step = std::gcd(step, value - *values.begin());
  if (values.size() < 3 || step == 0 || step % units != 0) return false;
  return (*values.rbegin() - *values.begin()) / step < values.size() * 5 / 4;
}

class Family {
 public:
  void Add(const Number& number) {
    (number.digits.empty() ? pointless_units_ : units_).insert(number.unit);
    if (number.digits.empty()) return;
    digits_.insert(number.digits);
    widths_.insert(number.digits.size());
    dated_ = std::min(dated_, DateIn(number));
  }

  bool HasFractions(AfterPoint reading) const {
    // With one width, the readings agree.
    if (units_.size() != 1 || widths_.size() == 1 || reading == AfterPoint::kCounter) return false;
    if (reading == AfterPoint::kFraction) return true;
    // A counter has no zero before it that a shorter one lacks, and a fraction none after it.
    bool are_fractions = std::ranges::any_of(digits_, [&](std::string_view digits) {
      return digits.starts_with('0') && digits.size() > *widths_.begin();
    });
    bool are_counters = std::ranges::any_of(digits_, [](std::string_view digits) {
      return digits.ends_with('0') && digits.size() > 1;
    });
    if (!are_fractions && !are_counters) {
      // The counters 18, 19 and 2 would be even too.
      are_fractions = AreEven(Values(*widths_.rbegin()), 5);
      are_counters = AreEven(Values(0), 1);
    }
    are_counters = are_counters || dated_ >= (are_fractions ? Dated::kPerhaps : Dated::kYes);
    return are_fractions != are_counters ? are_fractions : reading == AfterPoint::kShownOrFraction;
  }

  bool HasPointless() const { return pointless_units_.contains(*units_.begin()); }

 private:
  // Of the digits, with zeros after those that are narrower.
  std::set<uint64_t> Values(size_t width) const {
    std::set<uint64_t> values;
    if (HasPointless()) values.insert(0);
    for (const std::string_view digits : digits_)
      values.insert(
          ValueOf(std::string(digits).append(width - std::min(width, digits.size()), '0')));
    return values;
  }

  std::set<std::string_view> digits_;
  std::set<size_t> widths_;
  std::set<std::string_view> units_;
  std::set<std::string_view> pointless_units_;
  Dated dated_ = Dated::kYes;  // the least of all
};

template <typename Visit>
void Walk(std::string_view path, const Visit& visit) {
  for (size_t start = 0; start <= path.size();) {
    const std::string_view whole = path.substr(start, path.find('/', start) - start);
    std::string_view name = whole;
    Slot slot(path.substr(0, start), 0);
    start += name.size() + 1;
    while (!name.empty()) {
      const std::string_view before = whole.substr(0, whole.size() - name.size());
      const std::string_view run = TakeRun(name, IsInWord);
      visit(Piece{slot, run, NumberIn(slot.first, before, run, name)});
      slot.second += IsInWord(run.front()) ? 1 : 0;
    }
    visit(Piece{slot});
  }
}

}  // namespace

std::vector<std::string> NameOrderKeys(std::span<const std::string> paths, AfterPoint reading) {
  std::map<Slot, std::set<size_t>> widths;  // of the words with digits
  std::map<std::string, Family> families;
  for (const std::string& path : paths) {
    Walk(path, [&](const Piece& piece) {
      if (std::ranges::any_of(piece.text, IsDigit)) widths[piece.slot].insert(piece.text.size());
      if (piece.number && !piece.number->digits.empty()) families[piece.number->family];
    });
  }
  for (const std::string& path : paths.first(families.empty() ? 0 : paths.size())) {
    Walk(path, [&](const Piece& piece) {
      if (piece.number && families.contains(piece.number->family))
        families[piece.number->family].Add(*piece.number);
    });
  }
  std::set<std::string, std::less<>> with_pointless;  // folders
  for (const auto& [name, family] : families) {
    if (family.HasPointless()) with_pointless.insert(name.substr(0, name.rfind('/') + 1));
  }
  std::erase_if(families, [&](const auto& each) { return !each.second.HasFractions(reading); });
  std::vector<std::string> keys;
  for (const std::string& path : paths) {
    std::string& key = keys.emplace_back();
    std::string name;
    Walk(path, [&](const Piece& piece) {
      std::string_view run = piece.text;
      if (run.empty()) {
        // Names that differ only in leading zeros go by their bytes.
        key += '\0' + std::exchange(name, {}) + '\0';
        return;
      }
      // So 9.5 comes after 9, whatever follows that.
      if (IsDigit(run.front()) && EndsInPoint(name) && with_pointless.contains(piece.slot.first))
        key.back() = '\xFF';
      name += run;
      if (piece.number && !piece.number->digits.empty() &&
          families.contains(piece.number->family)) {
        key.append(TakeRun(run, IsDigit)) += '\1';
        return;
      }
      const bool varies = std::ranges::any_of(run, IsDigit) && widths.at(piece.slot).size() > 1;
      key += varies ? ByValue(run) : std::string(run);
    });
  }
  return keys;
}

}  // namespace lacuna
