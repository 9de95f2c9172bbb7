// Asks one origin for pages or footers.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/result.h"
#include "net/wire.h"

namespace lacuna::net {

// `post` sends the body of a Call::kGetMetadata, and returns that of the reply. The result has
// the blobs that came and match their digests.
std::map<Digest, std::string> AskForMetadata(
    std::vector<BlobId> blobs, const std::function<Result<std::string>(const std::string&)>& post);

}  // namespace lacuna::net
