// The outline of a Parquet footer, sealed or not.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "format/byte_source.h"
#include "format/footer.h"

namespace lacuna::format {

// A file ends with the length of its FileMetaData and the magic.
inline constexpr size_t kFooterEndBytes = 8;
inline constexpr std::string_view kSealKey = "lacuna.seal";

// Its views point into the bytes that it was parsed from.
struct Layout {
  struct RowGroup {
    uint64_t rows = 0;
    std::string_view thrift;
  };

  std::vector<std::string_view> schema;
  std::vector<FileColumn> columns;        // without types
  std::vector<uint32_t> column_elements;  // where each column starts in `schema`, then the end
  uint32_t leaf_count = 0;
  uint64_t rows = 0;
  std::vector<RowGroup> row_groups;
  std::vector<std::string_view> chunks;  // leaf_count for each row group
  std::vector<Footer::KeyValue> key_values;
  std::optional<std::string_view> seal;
  std::string_view created_by;
};

// `tail` is the whole footer, magic included. Fails with kInvalid: bad_footer or encrypted.
Result<Layout> ParseLayout(std::string_view tail);

// Fails with kInvalid (unreadable_column) if a column is nested too deeply to be queried.
Status CheckNesting(const Layout& layout);

// Reads the whole footer. Fails with kInvalid: not_parquet, truncated, encrypted or
// footer_too_large.
Result<std::string> ReadTail(const ByteSource& file);

[[nodiscard]] Error BadFooter(std::string_view cause);
[[nodiscard]] Error Encrypted();
[[nodiscard]] Error FooterTooLarge(uint64_t bytes);

// Bytes that were once sealed, and no longer parse, are damaged rather than bad input.
[[nodiscard]] Error AsDamage(Error error);

}  // namespace lacuna::format
