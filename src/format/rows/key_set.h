// The keys by which an upsert or a deletion chooses rows. An Evaluator makes one.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/rows/evaluator.h"

namespace lacuna::format {

// Each key has a value for each of some columns, and the keys are numbered as they are added. All
// are in memory. The const methods are thread-safe.
class KeySet {
 public:
  // What is known of the types in which keys are given.
  enum class Types : uint8_t {
    kAdmitted,  // The table can store such a file.
    kAny,       // Each value must be exactly one of its column's type.
  };
  using Texts = std::vector<std::optional<std::string>>;  // of one column
  struct Hit {
    uint64_t row = 0;
    uint32_t key = 0;
  };

  virtual ~KeySet() = default;

  // These two fail with kInvalid: null_key, duplicate_key or bad_key. `source` is for messages.
  // `columns` says where the file has each of the set's.
  virtual Status Add(const std::string& source, const SealedFile& file,
                     std::span<const ExportColumn> columns, Types types) = 0;
  virtual Status Add(const std::string& source, std::span<const Texts> columns) = 0;
  // For some rows of a table's own file, whose keys may repeat. Gives each one's number, or nothing
  // if it has a null.
  virtual Result<std::vector<std::optional<uint32_t>>> AddRows(
      const std::string& source, const SealedFile& file, std::span<const ExportColumn> columns,
      const RowMarks& rows) = 0;

  virtual uint32_t size() const = 0;
  // As in "id = 5, venue = 'X'". It takes time in proportion to the set.
  virtual std::string TextOf(uint32_t key) const = 0;
  // False only if no key lies within the bounds of each column.
  virtual bool MayHaveAny(std::span<const Bounds> bounds) const = 0;
  // The rows of those row groups that have one of the keys, in order and numbered as in Marks.
  virtual Result<std::vector<Hit>> Find(const SealedFile& file,
                                        std::span<const ExportColumn> columns,
                                        std::span<const uint32_t> row_groups,
                                        size_t threads_max) const = 0;
};

}  // namespace lacuna::format
