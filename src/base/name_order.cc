#include "base/name_order.h"

#include <map>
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

struct Piece {
  Slot slot;
  std::string_view text;       // a word, a run between two words, or nothing at the end of a name
  bool follows_point = false;  // It has the digits after the only point in a row of numbers.
};

// A year, with or without its month and day.
bool IsDate(std::string_view digits) {
  return (digits.size() == 4 || digits.size() == 6 || digits.size() == 8) &&
         (digits.starts_with("19") || digits.starts_with("20"));
}

bool FollowsPoint(std::string_view before, std::string_view word, std::string_view after) {
  const auto take_point = [&] {
    if (before.size() < 2 || !before.ends_with('.') || !IsDigit(before[before.size() - 2]))
      return false;
    for (before.remove_suffix(1); !before.empty() && IsDigit(before.back());)
      before.remove_suffix(1);
    return true;
  };
  const std::string_view start = before;
  if (!IsDigit(word.front()) || !take_point()) return false;
  if (IsDate(start.substr(before.size(), start.size() - before.size() - 1)) || take_point())
    return false;
  TakeRun(word, IsDigit);
  if (!word.empty()) return std::ranges::none_of(word, IsDigit);  // a unit
  return after.size() < 2 || after[0] != '.' || !IsDigit(after[1]);
}

// What the words with digits in one slot have in common.
struct Words {
  std::set<size_t> widths;
  std::set<std::string_view> units;  // of those that follow a point
  bool counts_through_ten = false;   // No fraction of a free width ends in a second digit 0.
  bool is_unlike_a_count = false;    // as are .05, .25 and .123

  void Add(const Piece& piece) {
    widths.insert(piece.text.size());
    if (!piece.follows_point) return;
    std::string_view unit = piece.text;
    const std::string_view digits = TakeRun(unit, IsDigit);
    units.insert(unit);
    if (digits.size() == 1) return;
    counts_through_ten |= digits.ends_with('0');
    is_unlike_a_count |= digits.size() > 2 || digits[0] == '0' || digits == "25" || digits > "60";
  }
  bool AreFractions() const {
    return units.size() == 1 &&
           (widths.size() > 1 ? is_unlike_a_count && !counts_through_ten : units.contains(""));
  }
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
      visit(Piece{slot, run, FollowsPoint(before, run, name)});
      slot.second += IsInWord(run.front()) ? 1 : 0;
    }
    visit(Piece{slot});
  }
}

}  // namespace

std::vector<std::string> NameOrderKeys(std::span<const std::string> paths) {
  std::map<Slot, Words> words;
  for (const std::string& path : paths) {
    Walk(path, [&](const Piece& piece) {
      if (std::ranges::any_of(piece.text, IsDigit)) words[piece.slot].Add(piece);
    });
  }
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
      name += run;
      if (piece.follows_point && words.at(piece.slot).AreFractions()) {
        key.back() = '\xFF';  // So 9.5 comes after 9, whatever follows that.
        key.append(TakeRun(run, IsDigit)) += '\1';
        return;
      }
      const bool varies =
          std::ranges::any_of(run, IsDigit) && words.at(piece.slot).widths.size() > 1;
      key += varies ? ByValue(run) : std::string(run);
    });
  }
  return keys;
}

}  // namespace lacuna
