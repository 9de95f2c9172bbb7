// Which of its files an upsert applies. docs/corrections.md states this rule.
#pragma once

#include <cstddef>

#include "rules/judge.h"

namespace lacuna::rules {

struct UpsertedFile {
  Intent intent;
  bool named = false;  // and not just found in a folder
  // The table has taken these bytes, and no others from this path since.
  bool recorded = false;
  bool other_path = false;  // It is not recorded by its path, so it may be a new correction.
  bool in_force = false;    // The table's rows with its keys are just its own, and all of those.
};

// kTake, kPresent, kRecorded or kMayComeBack, for one of a command's `files`.
inline Verdict JudgeUpsert(const UpsertedFile& file, size_t files) {
  if (!file.recorded) return Verdict::kTake;
  if (file.in_force) return Verdict::kPresent;
  if (!file.named && !file.other_path) return Verdict::kRecorded;
  if (file.intent.doubles) return Verdict::kTake;
  if (file.intent.appends) return Verdict::kRecorded;
  // A shell's `*` names files that nobody has chosen.
  return file.named && files == 1 ? Verdict::kTake : Verdict::kMayComeBack;
}

}  // namespace lacuna::rules
