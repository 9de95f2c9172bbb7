#pragma once

#include <string>
#include <string_view>

namespace lacuna {

// The text of a file in UTF-8, or in UTF-16 if its byte order mark says so. Only that first mark is
// dropped, so this suits data, where DecodeTextFile suits lines that people wrote.
std::string ToUtf8(std::string_view bytes);

}  // namespace lacuna
