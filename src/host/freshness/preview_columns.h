// Which columns a head check asks to have previewed. It goes out before the query is bound, so they
// are guessed from its text, and a wrong guess costs a round trip.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "format/root.h"
#include "query/definition.h"

namespace lacuna::host {

// The words and quoted names that are outside strings, in lower case.
std::vector<std::string> NamesInSql(std::string_view sql,
                                    std::span<const query::Definition> definitions = {});
// As files store them. `root` is the newest that the host has, or null.
std::vector<std::string> ColumnsToPreview(std::span<const std::string> names,
                                          const format::Root* root);

}  // namespace lacuna::host
