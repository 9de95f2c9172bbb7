// What a staged list says besides its files: the options of the command that staged it.
#pragma once

#include "base/result.h"
#include "publish/input/staged_file.h"
#include "publish/publish.h"

namespace lacuna::publish {

// Its removals must be in `resolved_removals`, and its versions be tokens.
StagedOptions OptionsOf(const PublishRequest& request);
// Fails if one is unknown, or contradicts the request.
Status AddOptions(const StagedOptions& options, PublishRequest& request);

}  // namespace lacuna::publish
