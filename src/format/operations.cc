#include "format/operations.h"

#include <array>
#include <utility>

namespace lacuna::format {

Effects EffectsOf(std::string_view operation) {
  constexpr Effects kReplaces = kAppendsFiles | kInsertsFiles | kRemovesFiles;
  // A deletion, a sync and a rollback may do anything.
  constexpr auto kTable = std::to_array<std::pair<std::string_view, Effects>>({
      {"index", 0},
      {"upgrade", 0},
      {"compact", kMergesFiles},
      {"alter", kAlters},
      {"drop-column", kAlters},
      {"rename-column", kAlters},
      {"live", kAlters},
      {"mend", kAlters},
      {"append", kAppendsFiles},
      {"insert", kAppendsFiles | kInsertsFiles | kRemovesFiles},
      {"remove", kRemovesFiles},
      {"remove-append", kRemovesFiles | kAppendsFiles},
      {"replace", kReplaces},
      {"replace-all", kReplaces},
  });
  for (const auto& [name, effects] : kTable) {
    if (name == operation) return effects;
  }
  return ~Effects{0};
}

}  // namespace lacuna::format
