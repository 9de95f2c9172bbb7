// Reads the engine's vectors, of whatever kind.
#pragma once

#include <array>
#include <span>
#include <tuple>
#include <utility>

#include "query/duck.h"

namespace lacuna::query {

// Calls visit(row, values...) for each row in which none of the first arguments is null.
template <typename... Types, typename Visit>
void ForEachValue(std::span<duck::Vector> arguments, size_t count, const Visit& visit) {
  [&]<size_t... kPlaces>(std::index_sequence<kPlaces...>) {
    std::array<duck::UnifiedVectorFormat, sizeof...(Types)> columns;
    (arguments[kPlaces].ToUnifiedFormat(count, columns[kPlaces]), ...);
    const std::tuple values = {reinterpret_cast<const Types*>(columns[kPlaces].data)...};
    const std::array selections = {columns[kPlaces].sel->data()...};
    const bool all_valid = (columns[kPlaces].validity.AllValid() && ...);
    for (size_t row = 0; row < count; ++row) {
      const std::array at = {(selections[kPlaces] != nullptr ? selections[kPlaces][row] : row)...};
      if (all_valid || (columns[kPlaces].validity.RowIsValid(at[kPlaces]) && ...))
        visit(row, std::get<kPlaces>(values)[at[kPlaces]]...);
    }
  }(std::index_sequence_for<Types...>());
}

}  // namespace lacuna::query
