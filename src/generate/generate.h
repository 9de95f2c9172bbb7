// Writes a made-up table of market ticks as ordinary, unsealed Parquet files.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/file.h"
#include "base/result.h"

namespace lacuna::generate {

// A file's bytes depend only on its number and these options, so a run with a later `first_file`
// continues an earlier one.
struct Options {
  Path directory;
  uint64_t files = 24;
  uint64_t first_file = 0;
  uint32_t row_groups = 4;  // in each file
  uint32_t rows = 2000;     // in each row group
  uint32_t columns = 120;
  uint64_t seed = 1;
  std::string start = "2026-01-05";  // of file 0, in UTC: a date, with "THH:MM:SS" or without
  Duration file_span = std::chrono::hours(1);
  std::string prefix = "ticks-";
  std::string compression = "zstd";  // or snappy, lz4, gzip, none
  // If any are named, every other column has one value a row group, and so tiny chunks.
  std::vector<std::string> large_columns;
  bool overwrite = false;
  size_t threads = 0;  // 0 for one a core
};

struct Totals {
  uint64_t files = 0;
  uint64_t rows = 0;
  uint64_t bytes = 0;
};

// A file appears under its name only when it is complete. `on_file` gets the totals so far, one
// call at a time. Bad options, and names that are taken, are refused before anything is written.
Result<Totals> Generate(const Options& options, const std::stop_token& stop = {},
                        const std::function<void(const Totals&)>& on_file = {});

}  // namespace lacuna::generate
