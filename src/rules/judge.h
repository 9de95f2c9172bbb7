// Which of a command's files a table takes. docs/publishing.md states these rules.
#pragma once

#include <cstdint>
#include <vector>

#include "rules/command.h"

namespace lacuna::rules {

enum class Verdict : uint8_t {
  kTake,
  // It is left out.
  kPresent,   // The table has this very file.
  kRecorded,  // The table has its bytes, or has had them.
  kRepeated,  // An equal file of the command is taken.
  // The command is refused.
  kNameInUse,
  kNameReserved,        // It may correct the file that was rewritten, or be new.
  kPartlyThere,         // The table may have some of its rows.
  kMayBeNew,            // It has the bytes of a gone file, and may be a copy of that, or new data.
  kLeavesGap,           // It is to be skipped, but rows would leave to make room for it.
  kWouldDouble,         // It is to replace other rows, but the table keeps its bytes.
  kExportedTwice,       // The table that it came from may have had those rows twice.
  kNewInRemovedFolder,  // It may be meant to stay, or to leave with the others.
  kMayComeBack,         // It was taken out, and may be asked for or only be lying there.
  kWasRolledBack,       // It may be why the table was rolled back, or only have gone along.
  kMayBeBackup,         // It may be a growing file that was closed, or a copy of what is corrected.
  kTwoReadings,         // --append would leave it out, and --replace would take it.
};

inline bool Refuses(Verdict verdict) { return verdict >= Verdict::kNameInUse; }

// Whether the command is given files that the table keeps as they are, as is a job's whole folder.
bool HasStandingFiles(const Command& command);

// Whether the file has a new name outside the scope, and bytes that --replace takes or took out.
bool IsCopyOfScope(const Command& command, const File& file);

// One verdict for each file. A pure function.
std::vector<Verdict> Judge(const Command& command);

}  // namespace lacuna::rules
