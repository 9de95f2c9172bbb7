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

// A user's Parquet file, with the values that a publish would store.
struct MendedFile {
  std::unique_ptr<File> copy;  // if it had to be written again
  format::SealedFile sealed;
};
Result<MendedFile> MendAndSeal(const format::ByteSource& file, const Workspace& workspace);

class KeyList {
 public:
  // `bytes` must outlive it. Fails with kInvalid.
  static Result<KeyList> Read(std::string_view bytes, const Workspace& workspace);

  const std::vector<std::string>& names() const { return names_; }
  // `columns` are those of the set. Fails if the list lacks one.
  Status AddTo(format::KeySet& keys, std::span<const format::Column> columns) const;

 private:
  KeyList() = default;
  Status ReadCsv(std::string text);

  std::vector<std::string> names_;
  MendedFile parquet_;
  std::vector<format::KeySet::Texts> texts_;  // by column, if it is no Parquet file
};

}  // namespace lacuna::publish
