// An engine over tables in memory, which records what each query asks for.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "format/format_testing.h"
#include "query/engine.h"

namespace lacuna::query {

// A sealed file with the rows of `select`, in row groups of 2,048 rows.
format::TestFile MakeFile(const std::string& select);

// What one query did.
struct Trace {
  Status status;
  Outcome outcome;
  // Each row as its values' text, joined by commas.
  std::vector<std::string> rows;
  std::vector<uint64_t> fills;  // the number of chunks in each
  uint64_t chunks = 0;          // distinct, in fills or explained
  uint64_t footers = 0;
  uint64_t pages = 0;
  uint64_t resolves = 0;
  bool sent_before_durable = false;

  std::string reason() const {
    return std::string(status.ok() ? "" : status.error().reason.name());
  }
};

class TestHost {
 public:
  explicit TestHost(EngineOptions options = {.threads = 4}) : engine_(std::move(options)) {}

  void Append(const std::string& table, const std::vector<format::TestFile>& files);
  Trace Run(const Request& request, const std::stop_token& stop = {});
  Trace Run(const std::string& sql) { return Run({.sql = sql}); }
  const Engine& engine() const { return engine_; }

  // Faults and limits.
  uint64_t scan_bytes_max = UINT64_MAX;
  bool chunks_arrive_backwards = false;
  std::function<Status()> on_read;
  std::function<Status()> on_finish;
  std::function<Status()> on_write;

 private:
  class Call;

  Engine engine_;
  std::map<std::string, format::TestTable> tables_;
};

}  // namespace lacuna::query
