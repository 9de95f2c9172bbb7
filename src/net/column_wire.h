// Asking origins for some columns of footers, in place of the whole.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace lacuna::net {

// With kGetMetadata, it has EncodeColumnNames(). Each file's item is then a proof of those columns
// (format/outline.h). An origin of 0.1.2 ignores it, and sends the footer.
inline constexpr std::string_view kColumnsHeader = "Lacuna-Columns";
inline constexpr size_t kColumnNamesMax = 512;
inline constexpr size_t kColumnNamesBytesMax = 16 << 10;  // encoded

// Nothing if they are too many or too long.
std::optional<std::string> EncodeColumnNames(std::span<const std::string> names);
std::optional<std::vector<std::string>> DecodeColumnNames(std::string_view text);

}  // namespace lacuna::net
