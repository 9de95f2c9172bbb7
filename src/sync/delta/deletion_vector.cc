#include "sync/delta/deletion_vector.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "base/bytes.h"
#include "format/columns/uuid.h"
#include "net/percent.h"
#include "sync/delta/roaring.h"
#include "sync/require.h"
#include "sync/snapshot.h"

namespace lacuna::sync {
namespace {

constexpr size_t kUuidLetters = 20;

std::string DecodeZ85(std::string_view text) {
  constexpr std::string_view kLetters =
      "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#";
  Require(text.size() % 5 == 0 && text.find_first_not_of(kLetters) == text.npos, "it is not Z85");
  ByteWriter out;
  for (; !text.empty(); text.remove_prefix(5)) {
    uint64_t word = 0;
    for (const char letter : text.substr(0, 5)) word = (word * 85) + kLetters.find(letter);
    Require(word <= UINT32_MAX, "it is not Z85");
    out.U32(__builtin_bswap32(static_cast<uint32_t>(word)));
  }
  return out.Take();
}

// A folder, if any, and then a UUID.
std::string UrlOfRelative(const std::string& root, std::string_view text) {
  Require(text.size() >= kUuidLetters, "it names no file");
  const std::string_view folder = text.substr(0, text.size() - kUuidLetters);
  const std::string uuid = format::UuidText(DecodeZ85(text.substr(folder.size())));
  return std::format("{}/{}{}deletion_vector_{}.bin", root, folder, folder.empty() ? "" : "/",
                     uuid);
}

}  // namespace

Result<std::string> DeltaUrl(const std::string& root, const std::string& path) {
  const std::optional<std::string> plain = net::PercentDecode(path);
  if (!plain) throw std::runtime_error("the path '" + path + "' is badly escaped");
  const bool absolute = path.starts_with('/') || path.find(":/") < path.find('/');
  return absolute ? FollowUrl(root, *plain) : root + "/" + *plain;
}

Result<std::vector<uint64_t>> ReadDeletionVector(Store& store, const std::string& root,
                                                 const nlohmann::json& descriptor) {
  const std::string kind = descriptor.at("storageType");
  const std::string text = descriptor.at("pathOrInlineDv");
  const uint64_t count = descriptor.at("cardinality");
  if (kind == "i") {
    const std::string padded = DecodeZ85(text);
    const size_t size = descriptor.at("sizeInBytes");
    Require(size <= padded.size(), "it is shorter than it says");
    return DecodeRoaring(std::string_view(padded).substr(0, size), count);
  }
  if (kind != "u" && kind != "p") {
    return Unsupported("a deletion vector of the kind '" + kind + "'",
                       "purge its deletion vectors, with REORG TABLE ... APPLY (PURGE)");
  }
  LACUNA_ASSIGN(const std::string url,
                kind == "u" ? UrlOfRelative(root, text) : DeltaUrl(root, text));
  LACUNA_ASSIGN(const Object object, store.Stat(url));
  LACUNA_ASSIGN(const std::string file, store.Read(object));
  Require(file.starts_with('\1'), "its file's format is unknown");
  ByteReader in(file);
  const auto offset = descriptor.find("offset");
  in.Raw(offset == descriptor.end() || offset->is_null() ? 1 : offset->get<size_t>());
  return DecodeCheckedRoaring(in.rest(), count);
}

}  // namespace lacuna::sync
