// Writing the seal: the one key-value entry that sealing adds. Footer reads it, and
// docs/formats.md has its layout.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "format/footer.h"
#include "format/parquet/thrift.h"
#include "format/seal.h"

namespace lacuna::format {

inline constexpr std::string_view kSealVersion = "1";
// The same layout, for a file that a reader of version 1 would read without its nanoseconds.
inline constexpr std::string_view kOptionalNanosSealVersion = "2";
inline constexpr char kSealSeparator = ':';
inline constexpr size_t kChunkHashBytes = Digest::kSize + sizeof(uint64_t);

struct SealRecord {
  uint64_t footer_offset = 0;
  Digest gaps_sha256;
  // An empty name stands for the one in the Parquet schema.
  std::vector<FileFacts::Column> columns;
  std::vector<Chunk> chunks;
  std::vector<std::vector<Bounds>> bounds;  // [column][row group]
  bool has_optional_nanoseconds = false;
};

// The seal's form of `name`, for a column that the Parquet schema calls `schema_name`.
std::string StoredName(std::string_view name, std::string_view schema_name);

std::string EncodeKeyValue(std::string_view key, std::string_view value);

// The footer that has these FileMetaData fields, with its key-value metadata replaced by
// `key_values` and the seal.
Result<FooterPtr> WriteSealedFooter(std::vector<thrift::Field> fields,
                                    std::span<const Footer::KeyValue> key_values,
                                    const SealRecord& record);

}  // namespace lacuna::format
