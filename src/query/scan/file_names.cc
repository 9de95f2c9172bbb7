#include "query/scan/file_names.h"

#include <algorithm>
#include <utility>

#include "duckdb/common/vector_operations/unary_executor.hpp"
#include "format/parts.h"

namespace lacuna::query {
namespace {

format::Bounds NamesBetween(std::optional<format::Value> min, std::optional<format::Value> max) {
  return {std::move(min), std::move(max), false, false, true};
}

}  // namespace

bool HasNamesInFooter(const format::FileEntry& file) { return format::IsMergedName(file.name); }

std::optional<uint32_t> FindFileNames(ScanFile& file) {
  const format::FileEntry& entry = *file.node.file();
  if (!HasNamesInFooter(entry)) {
    file.published_names.assign(file.footer->row_group_count(), entry.name);
    return std::nullopt;
  }
  file.published_names = format::PublishedNames(entry.name, *file.footer);
  if (!format::IsMixed(*file.footer)) return std::nullopt;
  return file.footer->FindColumn(format::kPartColumn);
}

format::Bounds FileNameBounds(const format::TreeNode& node) {
  const format::FileEntry* file = node.file();
  if (file == nullptr || HasNamesInFooter(*file)) return NamesBetween({}, {});
  return NamesBetween(file->name, file->name);
}

std::vector<format::Bounds> FileNameBounds(const ScanFile& file, std::optional<uint32_t> numbers) {
  std::vector<format::Bounds> all;
  if (!numbers) {
    for (const std::string& name : file.published_names) all.push_back(NamesBetween(name, name));
  } else if (!file.published_names.empty()) {
    const auto [min, max] = std::ranges::minmax_element(file.published_names);
    all.assign(file.footer->row_group_count(), NamesBetween(*min, *max));
  }
  return all;
}

void NameParts(const ScanFile& file, duck::Vector& numbers, duck::Vector& names,
               duck::idx_t count) {
  duck::UnaryExecutor::Execute<int32_t, duck::string_t>(numbers, names, count, [&](int32_t number) {
    if (number < 0 || std::cmp_greater_equal(number, file.published_names.size()))
      throw duck::IOException("%s has rows of a part that it does not list",
                              file.node.file()->name);
    return duck::StringVector::AddString(names, file.published_names[number]);
  });
}

}  // namespace lacuna::query
