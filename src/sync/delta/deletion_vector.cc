#include "sync/delta/deletion_vector.h"

#include <arrow/util/crc32.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "base/bytes.h"
#include "net/percent.h"
#include "sync/snapshot.h"

namespace lacuna::sync {
namespace {

constexpr uint32_t kPortableMagic = 1'681'511'377;
constexpr size_t kUuidLetters = 20;

void Require(bool sound, const char* otherwise) {
  if (!sound) throw std::runtime_error(otherwise);
}

std::string DecodeZ85(std::string_view text) {
  constexpr std::string_view kLetters =
      "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#";
  Require(text.size() % 5 == 0 && text.find_first_not_of(kLetters) == text.npos, "it is not Z85");
  ByteWriter out;
  for (; !text.empty(); text.remove_prefix(5)) {
    uint32_t word = 0;
    for (const char letter : text.substr(0, 5)) {
      word = (word * 85) + static_cast<uint32_t>(kLetters.find(letter));
    }
    out.U32(__builtin_bswap32(word));
  }
  return out.Take();
}

// Roaring's portable format: each container has the low 16 bits of the numbers that share a key.
class Roaring {
 public:
  Roaring(std::string_view bytes, uint64_t count) : in_(bytes), count_(count) {}

  std::vector<uint64_t> Read() && {
    Require(in_.U32() == kPortableMagic, "its format is unknown");
    for (uint64_t left = in_.U64(); left > 0 && in_.ok(); --left)
      ReadBitmap(uint64_t{in_.U32()} << 32);
    Require(in_.ok() && rows_.size() == count_, "it lacks some of its rows");
    return std::move(rows_);
  }

 private:
  void ReadBitmap(uint64_t high) {
    constexpr uint32_t kWithoutRuns = 12'346;
    constexpr uint32_t kWithRuns = 12'347;
    const uint32_t cookie = in_.U32();
    const bool has_runs = (cookie & 0xffff) == kWithRuns;
    Require(has_runs || cookie == kWithoutRuns, "its format is unknown");
    const size_t containers = has_runs ? (cookie >> 16) + 1 : in_.U32();
    const std::string_view runs = in_.Raw(has_runs ? (containers + 7) / 8 : 0);
    ByteReader heads(in_.Raw(containers * 4));
    if (!has_runs || containers >= 4) in_.Raw(containers * 4);  // Their offsets.
    for (size_t i = 0; i < containers && in_.ok(); ++i) {
      const uint64_t base = high | (uint64_t{heads.U16()} << 16);
      ReadContainer(base, heads.U16() + 1U, has_runs && ((runs[i / 8] >> (i % 8)) & 1) != 0);
    }
  }

  void ReadContainer(uint64_t base, size_t count, bool is_runs) {
    constexpr size_t kArrayMax = 4096;
    if (is_runs) {
      for (size_t left = in_.U16(); left > 0; --left) {
        const uint64_t start = base + in_.U16();
        for (uint64_t row = start, last = start + in_.U16(); row <= last; ++row) Add(row);
      }
    } else if (count <= kArrayMax) {
      for (; count > 0; --count) Add(base + in_.U16());
    } else {
      for (uint64_t start = base; start < base + 65'536; start += 64) {
        for (uint64_t bits = in_.U64(); bits != 0; bits &= bits - 1)
          Add(start + std::countr_zero(bits));
      }
    }
  }

  void Add(uint64_t row) {
    Require(rows_.size() < count_ && (rows_.empty() || rows_.back() < row),
            "its rows are in disorder");
    rows_.push_back(row);
  }

  ByteReader in_;
  const uint64_t count_;
  std::vector<uint64_t> rows_;
};

// A folder, if any, and then a UUID.
std::string UrlOfRelative(const std::string& root, std::string_view text) {
  Require(text.size() >= kUuidLetters, "it names no file");
  const std::string_view folder = text.substr(0, text.size() - kUuidLetters);
  std::string uuid = HexEncode(DecodeZ85(text.substr(folder.size())));
  for (const size_t place : {20, 16, 12, 8}) uuid.insert(place, "-");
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
  if (kind == "i") return Roaring(DecodeZ85(text), count).Read();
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
  const std::string_view bytes = in.Raw(__builtin_bswap32(in.U32()));
  const uint32_t checksum = __builtin_bswap32(in.U32());
  Require(in.ok() && checksum == arrow::internal::crc32(0, bytes.data(), bytes.size()),
          "it differs from its checksum");
  return Roaring(bytes, count).Read();
}

}  // namespace lacuna::sync
