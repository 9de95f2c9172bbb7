#include "mend/declared_zones.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <string_view>
#include <vector>

#include "format/parts.h"
#include "format/tree/tree.h"
#include "format/writers.h"
#include "mend/metadata.h"

namespace lacuna::mend {
namespace {

constexpr std::array<std::string_view, 2> kKeysWithZones = {"ARROW:schema", "pandas"};
constexpr std::array<std::string_view, 4> kWritersOfZones = {"parquet-cpp", "parquet-rs", "Polars",
                                                             "fastparquet"};

}  // namespace

Result<std::optional<format::FileEntry>> FirstFileWithValues(const format::Tree& tree,
                                                             const format::Column& column,
                                                             format::PageSource& pages) {
  std::vector<format::TreeNode> stack;
  if (tree.files) stack.emplace_back(tree);
  while (!stack.empty()) {
    const format::TreeNode node = std::move(stack.back());
    stack.pop_back();
    if (!node.BoundsOf(column).may_have_value) continue;
    if (node.file() != nullptr) return std::optional(*node.file());
    LACUNA_ASSIGN(const std::vector<format::TreeNode> children,
                  format::OpenNodes({&node, 1}, pages));
    stack.insert(stack.end(), children.rbegin(), children.rend());
  }
  return std::optional<format::FileEntry>();
}

std::optional<format::ColumnZones> DeclaredZones(const format::FileEntry& file,
                                                 const format::Footer& footer,
                                                 const format::Column& column) {
  const std::optional<uint32_t> place = format::SupplyingColumn(file, footer, column);
  if (!place) return std::nullopt;
  const std::string& name = footer.columns()[*place].name;
  const ColumnOrigin origin{name, name};
  format::ColumnZones zones;
  const Result<Zones> declared = ZonesIn(footer.bytes(), {&origin, 1});
  if (!declared.ok()) return zones;
  for (const auto& [steps, zone] : *declared) {
    if (zone != "UTC") zones[std::vector(steps.begin() + 1, steps.end())] = zone;
  }
  return zones;
}

bool MayHaveLostZones(const format::Footer& footer) {
  const auto has_entry = [&](std::string_view key) {
    return std::ranges::count(footer.key_values(), key, &format::Footer::KeyValue::key) > 0;
  };
  if (std::ranges::any_of(kKeysWithZones, has_entry)) return false;
  const auto wrote_it = [&](std::string_view writer) {
    return footer.created_by().starts_with(writer);
  };
  return format::IsOwnWriter(footer.created_by()) ||
         (has_entry(format::kPartsKey) && std::ranges::any_of(kWritersOfZones, wrote_it));
}

}  // namespace lacuna::mend
