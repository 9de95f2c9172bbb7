// What the engine's parser drops, read from the SQL's own words.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "query/duck.h"

namespace lacuna::query::postgres {

// `sql` must outlive it. It is cut into tokens when that is first needed.
class Tokens {
 public:
  explicit Tokens(const std::string& sql) : sql_(sql) {}

  // Whether that place is inside LATERAL (...).
  bool IsInLateral(duck::optional_idx location);
  // Whether some keyword starts so. `keyword` is in lower case.
  bool HasKeyword(std::string_view keyword) const;

 private:
  struct Token {
    size_t start = 0;
    bool in_lateral = false;
  };

  // The index of the first token that starts at `location` or later.
  size_t IndexAt(duck::optional_idx location);
  std::string_view From(size_t index) const;

  const std::string& sql_;
  std::vector<Token> tokens_;
};

}  // namespace lacuna::query::postgres
