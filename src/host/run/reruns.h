// The one loop that runs a query again, and the table that says when it does.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "base/clock.h"
#include "base/result.h"

namespace lacuna::host {

// How a run ended, if not well.
struct Failure {
  Error error;
  Duration query_age{};
  Duration run_time{};
  uint64_t versions_behind = 0;  // If an answer from a newer version has overtaken it.
  bool has_partials = false;
  bool answering = false;                // The answer has begun to leave.
  bool guess_wrong = false;              // It ran ahead of its head check, on other versions.
  bool latest_expired = false;           // A version that it read as the latest has expired.
  bool met_more_tables = false;          // Than the run before, which had been overtaken.
  bool worker_was_used = false;          // By an earlier query.
  bool worker_crowded = false;           // Other queries had some of the memory.
  bool spill_refused = false;            // The disk budget had no room for its spill.
  bool series_would_be_smaller = false;  // Than one of its fills.
  bool other_definitions = false;        // It would now be offered other views or macros.
  bool has_other_sides = false;          // Its joins may need other chunks if planned otherwise.
};

// How a run differs from the one before.
enum class Step : uint8_t {
  kFirst,
  kCorrectGuess,  // It takes the versions that the same head check has found.
  kNewWorker,     // It needs no new head check either.
  kAlone,         // Likewise, and from now on no other query runs beside it.
  kPatient,       // Likewise, and it waits for as long as large queries that are older run.
  kSeries,        // Likewise, and from now on it scans in a series of small fills.
  kAskAgain,      // It has a new head check.
  kHoldBriefly,   // Likewise, and answers from newer versions wait for it, for kBriefHold at most.
  kHoldLong,      // The same, for kLongHold.
  kHoldLast,      // The same, for kLastHold.
  kOtherSides,    // It reads others of its joined scans last, and only what is held.
  kRedefined,     // It has other definitions, and so perhaps other tables.
  kAfterPause,    // It has a new head check, after a wait for origins that are down.
};

struct Rerunnable {
  // Empty if it succeeded.
  std::function<std::optional<Failure>(Step step)> run;
  // False if the query was cancelled meanwhile.
  std::function<bool(Duration pause)> wait;
};

// Runs it until it succeeds, or until the table has no next step. Returns the last run's error.
Status RunUntilSettled(const Rerunnable& query);

}  // namespace lacuna::host
