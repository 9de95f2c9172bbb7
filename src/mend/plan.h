// What is wrong with a file, and the file that should take its place.
#pragma once

#include <parquet/schema.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "mend/cells.h"
#include "mend/edits.h"
#include "mend/reading.h"
#include "mend/stored_ranges.h"

namespace lacuna::mend {

struct Finding {
  enum class Kind : uint8_t {
    kMisread,     // The engine would give other values or types.
    kUnreadable,  // It would fail, or need too much memory.
    kRemark,      // Nothing can be done.
  };
  Kind kind = Kind::kMisread;
  std::string text;
  std::optional<int> duration_column;  // a top-level one, if its durations are what was found
};

struct Plan {
  struct Leaf {
    std::function<std::unique_ptr<Cells>(int row_group)> read;
    std::optional<int> copy_of;  // the input's leaf, if its chunks will do as they are
    bool is_duration = false;
  };

  struct RowGroup {
    int64_t rows = 0;      // that stay
    int64_t pieces = 0;    // the row groups that it becomes
    bool is_whole = true;  // it is neither split nor loses rows
  };

  std::vector<Finding> findings;
  parquet::schema::NodePtr root;
  std::vector<Leaf> leaves;
  std::vector<RowGroup> row_groups;   // for each of the input's
  bool is_edited = false;             // the edits change something
  std::set<Reading> other_readings;   // as in Mended
  bool has_real_lowest_time = false;  // see format::kLowestTimeKey
};

// The arguments must outlive the plan. Throws Failure, and what Arrow throws.
Plan PlanMending(const Input& input, const Edits& edits, Reading reading,
                 const RangeSearch& search);

}  // namespace lacuna::mend
