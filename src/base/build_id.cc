#include "base/build_id.h"

#include <fcntl.h>
#include <link.h>
#include <sys/stat.h>

#include "base/bytes.h"

namespace lacuna {
namespace {

void AddFile(const char* path, ByteWriter& out) {
  struct statx file = {};
  if (::statx(AT_FDCWD, path, 0, STATX_BASIC_STATS | STATX_BTIME, &file) != 0) {
    out.String(RandomBytes(sizeof(Digest)));
    return;
  }
  out.U64(file.stx_ino);
  out.U64(file.stx_size);
  // No program can set a file's time of change or birth, as it can that of modification. But the
  // first moves with each hard link, as when a package manager makes another environment.
  const statx_timestamp unsettable = file.stx_nlink > 1 ? file.stx_btime : file.stx_ctime;
  for (const statx_timestamp& time : {file.stx_mtime, unsettable}) {
    out.U64(static_cast<uint64_t>(time.tv_sec));
    out.U64(time.tv_nsec);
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
