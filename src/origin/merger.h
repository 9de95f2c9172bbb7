// How an origin has a live table's files merged. That takes the engine, so another process does it.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/result.h"

namespace lacuna::format {
enum class MergeLevel : uint8_t;
}  // namespace lacuna::format

namespace lacuna::origin {

// See PlanLiveMerges.
struct MergeOrder {
  std::string table;
  format::MergeLevel level;
  uint64_t since = 0;
  std::string origin;  // Its own address.
};

// It makes the merges that are due, and ends. Destroying it kills it.
class LiveMerger {
 public:
  virtual ~LiveMerger() = default;
  // Empty while it runs.
  virtual std::optional<bool> Succeeded() = 0;
};

using MergerStarter = std::function<Result<std::unique_ptr<LiveMerger>>(const MergeOrder&)>;

}  // namespace lacuna::origin
