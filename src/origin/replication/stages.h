// Makes what a publish has staged at one origin known to those that should hold it, so that it is
// repaired and handed over as a version's blobs are.
#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>

#include "origin/core.h"

namespace lacuna::origin {

inline constexpr std::string_view kStagesPath = "/v1/tier/stages";  // For origins only.

// For an origin that starts. Its last process may have ended between a commit and the end of its
// leases, which must not pass for those of a publish in progress.
void NoteLastCommits(Core& core);

// The reply to kStagesPath: each stage that is not known to have ended, with those of its blobs
// that are here and may be the asker's duty.
Result<std::string> ReportStages(Core& core, std::string_view request);

struct StagedBlobs {
  std::map<std::string, BlobSet> offered;  // By table. Another origin holds each.
  std::set<std::string> silent;            // The origins that did not say.
};

// Asks those of `origins` that are up, and takes on their leases, which lapse here no later than
// there.
StagedBlobs ShareStages(Core& core, const std::set<std::string>& origins, const Ailments& ailments);

// Makes the table's stages last as long as they do at any origin that is up. A slow publish renews
// its stage only where it uploads.
void ShareRenewals(Core& core, const std::string& table);

}  // namespace lacuna::origin
