#include "base/build_id.h"

#include <link.h>
#include <sys/stat.h>

#include "base/bytes.h"

namespace lacuna {
namespace {

// No program can set a file's time of change, as it can that of modification.
void AddFile(const char* path, ByteWriter& out) {
  struct stat file = {};
  if (::stat(path, &file) != 0) {
    out.String(RandomBytes(sizeof(Digest)));
    return;
  }
  out.U64(file.st_ino);
  for (const int64_t number : {file.st_size, file.st_ctim.tv_sec, file.st_ctim.tv_nsec}) {
    out.U64(static_cast<uint64_t>(number));
  }
}

}  // namespace

Digest BuildId() {
  ByteWriter files;
  AddFile("/proc/self/exe", files);
  const auto add_library = [](dl_phdr_info* object, size_t /*size*/, void* out) {
    // The program has no name here, and the kernel's own library has no file.
    const std::string_view name = object->dlpi_name;
    if (name.find('/') != std::string_view::npos) {
      AddFile(object->dlpi_name, *static_cast<ByteWriter*>(out));
    }
    return 0;
  };
  ::dl_iterate_phdr(add_library, &files);
  return Sha256(files.view());
}

}  // namespace lacuna
