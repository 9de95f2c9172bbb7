// Where statements end in a script. Nothing is parsed, so no text can crash these.
#pragma once

#include <cstddef>
#include <optional>
#include <string>

namespace lacuna::query {

// The place of the first semicolon that is in no quote and no comment.
std::optional<size_t> FindStatementEnd(const std::string& sql);

// Whether it has only spaces and whole comments.
bool IsBlankSql(const std::string& sql);

}  // namespace lacuna::query
