// What a commit may have done, by the operation that its root names. Whatever decides from a
// table's history that something is safe goes by this one table.
#pragma once

#include <cstdint>
#include <string_view>

namespace lacuna::format {

using Effects = uint32_t;  // a set of those below

inline constexpr Effects kMergesFiles = 1U << 0U;  // The table has the same rows.
inline constexpr Effects kAppendsFiles = 1U << 1U;
inline constexpr Effects kInsertsFiles = 1U << 2U;  // before others
inline constexpr Effects kRemovesFiles = 1U << 3U;
inline constexpr Effects kCutsFiles = 1U << 4U;  // A file that stays loses rows, or gets some back.
// Columns or settings. A commit that adds or removes files may do so too, without this.
inline constexpr Effects kAlters = 1U << 5U;

inline constexpr Effects kTakesRowsOut = kRemovesFiles | kCutsFiles;
inline constexpr Effects kChangesRows = kAppendsFiles | kInsertsFiles | kTakesRowsOut;

// An operation that this release does not know may have done anything.
Effects EffectsOf(std::string_view operation);

constexpr bool HasAny(Effects effects, Effects some) { return (effects & some) != 0; }
constexpr bool HasOnly(Effects effects, Effects allowed) { return (effects & ~allowed) == 0; }

}  // namespace lacuna::format
