#include "format/bad_sector.h"

#include <algorithm>
#include <array>

#include "format/byte_source.h"

namespace lacuna::format {

bool HasBadSector(FileSystem& file_system, const Path& database) {
  return std::ranges::any_of(std::array{"", "-wal"}, [&](const char* suffix) {
    const auto file = file_system.Open(Path(database) += suffix, OpenMode::kRead);
    const auto bytes = file.ok() ? ByteSource::Of(**file) : file.error();
    return bytes.ok() && !bytes->Stream(bytes->size, [](std::string_view) { return Status(); });
  });
}

}  // namespace lacuna::format
