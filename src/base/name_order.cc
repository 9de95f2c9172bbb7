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

// Gives each word, each run between two words, and after each level of the path an empty text.
template <typename Visit>
void Walk(std::string_view path, const Visit& visit) {
  for (size_t start = 0; start <= path.size();) {
    std::string_view name = path.substr(start, path.find('/', start) - start);
    Slot slot(path.substr(0, start), 0);
    start += name.size() + 1;
    while (!name.empty()) {
      const std::string_view run = TakeRun(name, IsInWord);
      visit(slot, run);
      slot.second += IsInWord(run.front()) ? 1 : 0;
    }
    visit(slot, "");
  }
}

}  // namespace

std::vector<std::string> NameOrderKeys(std::span<const std::string> paths) {
  std::map<Slot, std::set<size_t>> widths;
  for (const std::string& path : paths) {
    Walk(path, [&](const Slot& slot, std::string_view run) {
      if (std::ranges::any_of(run, IsDigit)) widths[slot].insert(run.size());
    });
  }
  std::vector<std::string> keys;
  for (const std::string& path : paths) {
    std::string& key = keys.emplace_back();
    std::string name;
    Walk(path, [&](const Slot& slot, std::string_view run) {
      if (run.empty()) {
        // Names that differ only in leading zeros go by their bytes.
        key += '\0' + std::exchange(name, {}) + '\0';
        return;
      }
      name += run;
      const bool varies = std::ranges::any_of(run, IsDigit) && widths.at(slot).size() > 1;
      key += varies ? ByValue(run) : std::string(run);
    });
  }
  return keys;
}

}  // namespace lacuna
