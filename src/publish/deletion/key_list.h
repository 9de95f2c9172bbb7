// A user's list of keys, which is a Parquet file or a CSV file with a header.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "format/rows/key_set.h"
#include "publish/workspace.h"

namespace lacuna::publish {

// The names in "KEY,KEY". One that has a comma is in double quotes.
std::vector<std::string> SplitKeyNames(std::string_view text);

// The `column=value` folders above a list, each followed by '/'. A second '/' comes before those
// below `base`, which must give columns.
std::string KeyFoldersOf(const Path& list, const Path& base);

// A user's Parquet file, with the values that a publish would store.
struct MendedFile {
  std::unique_ptr<File> copy;  // if it had to be written again
  format::SealedFile sealed;
};
Result<MendedFile> MendAndSeal(const format::ByteSource& file, const Workspace& workspace);

class KeyList {
 public:
  // `bytes` must outlive it. `folders` is from KeyFoldersOf. Fails with kInvalid.
  static Result<KeyList> Read(std::string_view bytes, std::string_view folders,
                              const Workspace& workspace);

  // The columns that are keys unless the user chooses: its own, and those that its folders give in
  // a table with these columns. Fails if pandas' row numbers can't be told from a key.
  Result<std::vector<std::string>> Names(std::span<const format::Column> columns) const;
  // `columns` are those of the set. Fails if the list lacks one.
  Status AddTo(format::KeySet& keys, std::span<const format::Column> columns) const;

 private:
  KeyList() = default;
  Status ReadCsv(std::string text);
  bool HasOnlyIntegers(size_t place) const;

  std::vector<std::string> names_;
  std::vector<format::PartitionValue> folders_;  // outermost first
  size_t folders_above_base_ = 0;
  bool has_decimal_commas_ = false;  // as far as its other cells and its delimiter suggest
  MendedFile parquet_;
  std::vector<format::KeySet::Texts> texts_;  // by column, if it is no Parquet file
};

}  // namespace lacuna::publish
