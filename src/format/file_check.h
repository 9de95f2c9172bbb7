// Checks every byte of a sealed file. Damage is reported as kCorrupt.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>

#include "base/hash.h"
#include "base/result.h"
#include "format/byte_source.h"
#include "format/footer.h"

namespace lacuna::format {

// Reads the footer at the end of `file`, and checks it against `id` and the file's size.
Result<FooterPtr> ReadFooter(const ByteSource& file, const Digest& id);

// ReadFooter, then one pass over the rest in bounded memory.
Result<FooterPtr> CheckFile(const ByteSource& file, const Digest& id);

// Checks a file as it streams past, when the footer is known beforehand.
class FileChecker {
 public:
  explicit FileChecker(FooterPtr footer);
  FileChecker(FileChecker&&) noexcept;
  FileChecker& operator=(FileChecker&&) noexcept;
  ~FileChecker();

  // Takes the whole file, footer included, in order and in pieces of any size.
  Status Update(std::string_view piece);
  // The file is good only if this succeeds. Call it once.
  Status Finish();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace lacuna::format
