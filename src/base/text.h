// Text that people type and read.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/result.h"

namespace lacuna {

// "4096", "500G", "1.5 TiB", "20 mb". K, M, G, T and P, with or without B, are powers of 1000;
// with an i they are powers of 1024.
Result<uint64_t> ParseSize(std::string_view text);
// "90s", "250ms", "1.5 h", "7 days", "1h30m". Only "0" needs no unit.
Result<Duration> ParseDuration(std::string_view text);

// "512 B", "1.25 GB".
std::string FormatSize(uint64_t bytes);
// "4.2 ms", "1.5 s", "3.0 h".
std::string FormatDuration(Duration duration);

// A text file as editors and shells save it (UTF-8, or UTF-16 with a byte order mark; any line
// ends), as UTF-8 with "\n" line ends.
std::string DecodeTextFile(std::string_view bytes);

// "1 file", "37,500 files".
std::string Count(uint64_t count, std::string_view noun);
std::string WithCommas(uint64_t number);

// The code points in UTF-8 text, which is its width wherever columns are aligned.
size_t CountCharacters(std::string_view text);

// Folds ASCII letters only, as SQL names do.
std::string ToLower(std::string_view text);

// "; did you mean 'x'?" for the candidate nearest to `typed`, or nothing if none is near.
std::string DidYouMean(std::string_view typed, std::span<const std::string> candidates);

// Makes text safe for a terminal: control characters, direction overrides and bytes that are not
// UTF-8 become escapes such as \n and \x1b.
std::string Printable(std::string_view text);
// The same, but line breaks stay.
std::string PrintableLines(std::string_view text);

}  // namespace lacuna
