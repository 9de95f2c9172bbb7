#include "cli/user_file.h"

#include <array>
#include <cerrno>
#include <fstream>

#include "base/text.h"

namespace lacuna::cli {

Result<std::string> ReadUserFile(const Path& path) {
  constexpr size_t kBytesMax = size_t{256} << 20U;
  std::ifstream file(path, std::ios::binary);
  if (!file) return SystemError(errno, "open", path);
  std::string bytes;
  std::array<char, 16'384> block{};
  while (file && bytes.size() <= kBytesMax) {
    file.read(block.data(), block.size());
    bytes.append(block.data(), file.gcount());
  }
  if (file.bad()) return SystemError(errno, "read", path);
  if (file.eof()) return bytes;
  return Fail(Code::kInvalid, Reason::kTooLarge, "{} has more than {}; is it the right file?",
              path.string(), FormatSize(kBytesMax));
}

}  // namespace lacuna::cli
