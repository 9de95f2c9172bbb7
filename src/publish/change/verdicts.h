// What the user is told of the files that the rules leave out or refuse.
#pragma once

#include <span>

#include "publish/change/facts.h"
#include "publish/change/sift.h"
#include "rules/judge.h"

namespace lacuna::publish {

// Adds the notes and the refusals to `arrivals`. A command that can be read in two ways gets one
// refusal, with the command to type for each.
void TellVerdicts(const Change& change, const Terms& terms, const Facts& facts,
                  std::span<const rules::Verdict> verdicts, Arrivals& arrivals);

// The refusal of a file that a rollback took out. `end` follows its text.
Error WasRolledBack(const TypedCommand& typed, std::string_view end = {});

}  // namespace lacuna::publish
