#include "base/temporary.h"

#include "base/bytes.h"

namespace lacuna {

Result<std::unique_ptr<File>> OpenTemporary(const Path& folder) {
  const Path path = folder / ("lacuna-" + HexEncode(RandomBytes(16)));
  LACUNA_ASSIGN(auto file, PosixFileSystem().Open(path, OpenMode::kReplace));
  LACUNA_TRY(PosixFileSystem().Remove(path));
  return file;
}

}  // namespace lacuna
