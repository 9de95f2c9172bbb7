#include "net/metadata_call.h"

#include <utility>

namespace lacuna::net {

std::map<Digest, std::string> AskForMetadata(
    std::vector<BlobId> blobs, const std::function<Result<std::string>(const std::string&)>& post) {
  std::map<Digest, std::string> found;
  while (!blobs.empty()) {
    const std::vector<BlobId> asked = std::exchange(blobs, {});
    const Result<std::string> reply = post(EncodeBlobs(asked));
    const auto items = reply ? DecodeMetadataItems(*reply) : reply.error();
    if (!items || items->size() != asked.size()) break;
    for (size_t i = 0; i < asked.size(); ++i) {
      const MetadataItem& item = (*items)[i];
      if (item.state == ItemState::kAskAgain && i > 0) blobs.push_back(asked[i]);
      if (item.state != ItemState::kHere) continue;
      Result<std::string> bytes = Decompress(item.compressed);
      if (bytes && Sha256(*bytes) == asked[i].digest) found[asked[i].digest] = *std::move(bytes);
    }
  }
  return found;
}

}  // namespace lacuna::net
