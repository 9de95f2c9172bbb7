#include "host/freshness/preview_columns.h"

#include <algorithm>
#include <cctype>
#include <set>

#include "format/excerpt.h"
#include "format/token.h"

namespace lacuna::host {
namespace {

constexpr size_t kSqlBytesMax = 16 << 10;
constexpr size_t kNameBytesMax = 128;
constexpr size_t kColumnsMax = 64;  // More would not fit in a preview.

bool InWord(unsigned char c) { return std::isalnum(c) != 0 || c == '_' || c >= 0x80; }

void AddNames(std::string_view sql, std::set<std::string>& names) {
  for (sql = sql.substr(0, kSqlBytesMax); !sql.empty();) {
    const char first = sql.front();
    const bool quoted = first == '\'' || first == '"';
    if (quoted) sql.remove_prefix(1);
    const std::string_view name(sql.begin(), quoted ? std::ranges::find(sql, first)
                                                    : std::ranges::find_if_not(sql, InWord));
    sql.remove_prefix(std::min(sql.size(), name.size() + (quoted || name.empty() ? 1 : 0)));
    if (first == '\'' || (first >= '0' && first <= '9')) continue;
    if (!name.empty() && name.size() <= kNameBytesMax) names.insert(format::FoldCase(name));
  }
}

}  // namespace

std::vector<std::string> NamesInSql(std::string_view sql,
                                    std::span<const query::Definition> definitions) {
  std::set<std::string> names;
  AddNames(sql, names);
  for (const query::Definition& definition : definitions) AddNames(definition.text, names);
  return {names.begin(), names.end()};
}

std::vector<std::string> ColumnsToPreview(std::span<const std::string> names,
                                          const format::Root* root) {
  std::vector<std::string> columns;
  if (root == nullptr) {
    columns.assign(names.begin(), names.end());
  } else {
    for (const format::Column& column : root->columns) {
      if (format::IsListed(column.name, names)) format::AddStoredNames(column, columns);
    }
  }
  columns.resize(std::min(columns.size(), kColumnsMax));
  return columns;
}

}  // namespace lacuna::host
