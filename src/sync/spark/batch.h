// One file of the log that Spark's streaming file sink keeps in `_spark_metadata`.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace lacuna::sync {

struct SparkFiles {
  struct File {
    uint64_t size = 0;
    uint64_t turn = 0;  // its place in the log
  };
  std::map<std::string, File> files;  // by name below the sink's folder
  uint64_t turns = 0;
};

// Applies it to the files of the sink whose folder is `root`. Throws if it is malformed.
void ApplySparkBatch(std::string_view text, std::string_view root, SparkFiles& sink);

}  // namespace lacuna::sync
