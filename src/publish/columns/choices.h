// The names and types that a user chose for columns which the table does not have at present. They
// wait in the root's properties until a file brings such a column.
#pragma once

#include <string>
#include <vector>

#include "format/root.h"

namespace lacuna::publish {

struct ColumnChoice {
  std::string name;
  std::vector<std::string> stored_names;  // empty unless it was renamed, and then with `name`
  std::string partition_type;             // empty unless it was chosen
};

void KeepChoice(format::Root& root, const ColumnChoice& choice);
// For the column that files store under this name. Without a choice, it has just that name.
ColumnChoice FindChoice(const format::Root& root, const std::string& stored_name);
void ForgetChoice(format::Root& root, const ColumnChoice& choice);
void ForgetAllChoices(format::Root& root);

}  // namespace lacuna::publish
