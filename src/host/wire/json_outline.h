// What can be learnt of a request's JSON without building it, which takes 30 times its size.
#pragma once

#include <cstddef>
#include <string_view>

namespace lacuna::host {

struct JsonOutline {
  std::string_view params;  // the text of the array or object under the key "params", if any
  size_t values = 0;        // about how many there are in the rest
  size_t depth = 0;
};

// It does not check the text: a parser must still see both parts.
JsonOutline OutlineRequest(std::string_view text);

}  // namespace lacuna::host
