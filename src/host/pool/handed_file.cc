#include "host/pool/handed_file.h"

#include <fcntl.h>

#include <boost/scope/unique_fd.hpp>
#include <cerrno>
#include <filesystem>

namespace lacuna::host {

Status HandFile(const Path& path, WorkerLink& link, uint64_t tag) {
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);
  if (error) return SystemError(error.value(), "make", path.parent_path());
  const boost::scope::unique_fd file(
      ::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file || !link.SendFile(file.get(), tag)) return SystemError(errno, "open", path);
  return {};
}

}  // namespace lacuna::host
