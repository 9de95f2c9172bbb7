// The order of files by their names, in which part-2 comes before part-10.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <numeric>
#include <span>
#include <string>
#include <vector>

namespace lacuna {

// What the digits after a point are, as in t-9.25. The first two go by the other names in the
// folder, and differ where those do not show it.
enum class AfterPoint : uint8_t { kShownOrCounter, kShownOrFraction, kCounter, kFraction };

// For each path, a text that sorts as it should, folder by folder. Numbers count by value. But a
// word of letters and digits that has one width in all of a folder's names was made to sort by its
// bytes, as are a ULID and hexadecimal numbers, and it does.
std::vector<std::string> NameOrderKeys(std::span<const std::string> paths, AfterPoint reading = {});

template <typename Item, typename PathOf = std::identity>
void SortByName(std::vector<Item>& items, PathOf path_of = {}, AfterPoint reading = {}) {
  std::vector<std::string> paths;
  paths.reserve(items.size());
  for (const Item& item : items) paths.emplace_back(std::invoke(path_of, item));
  const std::vector<std::string> keys = NameOrderKeys(paths, reading);
  std::vector<size_t> order(items.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t i) -> const std::string& { return keys[i]; });
  std::vector<Item> sorted;
  sorted.reserve(items.size());
  for (const size_t i : order) sorted.push_back(std::move(items[i]));
  items = std::move(sorted);
}

}  // namespace lacuna
