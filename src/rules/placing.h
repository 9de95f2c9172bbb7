// Where the files that a command takes go in the table's order. This is all that bounds decide.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "format/bounds.h"
#include "rules/command.h"

namespace lacuna::rules {

struct Span {
  format::Int128 min = 0;
  format::Int128 max = 0;
};
// For each of the table's clocks, if known. Those are its timestamps, or else its dates, or else
// its integers.
using Spans = std::vector<std::optional<Span>>;

struct Leaver {
  std::optional<size_t> term;
  uint64_t partition = 0;  // equal for equal folder values
  Spans spans;
  // Its spans include rows that stand elsewhere, as those of a correction or a merged file do.
  bool is_spread = false;
  bool keeps_rows = false;
};

struct Comer {
  Intent intent;
  std::optional<size_t> term;      // that its name lies in
  std::optional<size_t> namesake;  // the leaver with its name, or else its bytes
  size_t run = 0;                  // equal for files that were given with none between that stays
  uint64_t partition = 0;
  Spans spans;
  // If known, the only leavers whose rows it may have, in order.
  std::shared_ptr<const std::vector<size_t>> forebears;
};

struct Arrangement {
  std::vector<Term> terms;
  std::vector<Leaver> leavers;  // in the table's order
  std::vector<Comer> comers;    // as given
  Spans table;
  bool has_times = false;        // The clocks are no mere integers.
  bool deletes_one_run = false;  // No row that stays lies between two that a deletion takes.
  // These three take a listing of the table, so they are left out until a place is unproved.
  std::optional<std::vector<Spans>> staying;
  bool cuts_merged = false;  // Some rows that stay are in a merged file that `staying` lacks.
  bool leavers_are_last = false;
};

struct Position {
  enum class Kind : uint8_t {
    kEnd,  // or where --before says
    kInPlace,
    kUnproved,
  };
  Kind kind = Kind::kEnd;
  size_t leaver = 0;
  std::optional<size_t> ahead_of;  // an earlier comer with the same leaver

  bool operator==(const Position&) const = default;
};

// One for each comer. Those with one position otherwise keep their order. A pure function.
std::vector<Position> PlaceFiles(const Arrangement& arrangement);

}  // namespace lacuna::rules
