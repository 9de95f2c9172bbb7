// Finding the openings of Arrow IPC streams among other bytes. An opening is a stream's first
// message, which has its schema: a marker, a length, and a flatbuffer of that length.
#pragma once

#include <arrow/type_fwd.h>

#include <cstddef>
#include <set>
#include <string_view>
#include <vector>

namespace lacuna::cli {

inline constexpr std::string_view kMessageMarker = "\xFF\xFF\xFF\xFF";  // Starts every message.

// The size of the opening that `bytes` may start with, which can exceed theirs. If they are too few
// to tell, it is how many would tell. It is 0 if no opening starts so.
size_t SizeOfOpeningAt(std::string_view bytes);

// Whether `bytes` start with a whole opening that Arrow can read.
bool StartsWithOpening(std::string_view bytes);

struct Openings {
  std::set<std::string_view> whole;
  std::vector<size_t> unfinished;  // where one may start whose end lies past the bytes
};
Openings FindOpenings(std::string_view bytes);

// Takes out of `openings` each that lies whole within one value of the batch, as when a column
// stores Arrow streams. A batch that is not valid has no values.
void EraseOpeningsInValues(const arrow::RecordBatch& batch, std::set<std::string_view>& openings);

}  // namespace lacuna::cli
