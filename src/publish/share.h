// One machine's part in a command whose files are too many for one.
#pragma once

#include <string>

#include "base/result.h"
#include "publish/publish.h"

namespace lacuna::publish {

// Uploads the request's files, and commits nothing. It leaves them in a ResumeLog under the name
// `share`, where Publish() finds them as it would those of its own interrupted run. The request is
// that of the whole command, with only some of its `inputs`.
Status UploadShare(Table& table, const PublishRequest& request, const std::string& share,
                   const Workspace& workspace);

}  // namespace lacuna::publish
