#include "base/temporary.h"

#include <utility>

#include "base/bytes.h"
#include "base/handed_files.h"

namespace lacuna {
namespace {

TemporarySource& TheSource() {
  static TemporarySource source;
  return source;
}

}  // namespace

void SetTemporarySource(TemporarySource source) { TheSource() = std::move(source); }

Result<std::unique_ptr<File>> OpenTemporary(const Path& folder) {
  if (TheSource()) return TheSource()();
  const Path path = folder / ("lacuna-" + HexEncode(RandomBytes(16)));
  LACUNA_ASSIGN(auto file, PosixFileSystem().Open(path, OpenMode::kReplace));
  LACUNA_TRY(PosixFileSystem().Remove(path));
  return file;
}

}  // namespace lacuna
