#include "format/tree/notes.h"

#include "format/tree/page_search.h"

namespace lacuna::format {
namespace {

constexpr char kNoteMark = '\x01';

}  // namespace

std::string NoteName(std::string_view key) { return kNoteMark + std::string(key); }

bool IsNoteName(std::string_view name) { return name.starts_with(kNoteMark); }

Result<std::vector<std::string>> FindNotes(const Tree& tree, PageSource& source,
                                           std::span<const std::string> keys) {
  std::vector<std::string> names;
  names.reserve(keys.size());
  for (const std::string& key : keys) names.push_back(NoteName(key));
  PageSearch search(source);
  LACUNA_ASSIGN(const auto records, search.Find<Page::Name>(tree.names, names));
  std::vector<std::string> values;
  values.reserve(keys.size());
  for (const Page::Name* record : records) {
    values.push_back(record == nullptr ? "" : record->absorber_name);
  }
  return values;
}

}  // namespace lacuna::format
