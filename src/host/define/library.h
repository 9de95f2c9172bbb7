// All the definitions that one user has at one moment.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "query/definition.h"

namespace lacuna::host {

struct SqlFile {
  std::string name;  // as messages give it
  std::string bytes;
  std::string problem;  // why it was not read
  bool own = false;     // Only one user may see it.

  bool operator==(const SqlFile&) const = default;
};

// Never changes, so threads may share it.
class Library {
 public:
  explicit Library(std::vector<SqlFile> files);

  const std::vector<SqlFile>& files() const { return files_; }
  // Those of one name that is defined twice are one, with a problem.
  const std::vector<query::Definition>& definitions() const { return definitions_; }
  // By file, what is wrong outside its definitions.
  const std::multimap<std::string, std::string>& problems() const { return problems_; }
  bool IsOwn(const query::Definition& definition) const { return own_.contains(definition.file); }

  // All that SQL with the words of `texts` could use or list, directly or not.
  std::vector<query::Definition> Mentioned(std::span<const std::string_view> texts) const;

 private:
  void Add(query::Definition definition);

  std::vector<SqlFile> files_;
  std::vector<query::Definition> definitions_;
  std::multimap<std::string, std::string> problems_;
  std::set<std::string> own_;
  std::unordered_map<std::string, std::vector<size_t>> by_name_;
};

// The next word in lower case, wherever it stands: a name in a string may reach query_table.
std::string TakeWord(std::string_view& text);

// Whether it may be SHOW TABLES, or a query of information_schema.
bool MayListViews(std::string_view sql);

// One file's text for these, whatever files and order they came in. Splitting it gives them again.
std::string JoinDefinitions(std::vector<query::Definition> definitions);

}  // namespace lacuna::host
