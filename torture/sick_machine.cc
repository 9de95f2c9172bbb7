// A library to preload into a node, that gives it the faults of a machine that is sick but not
// dead. See harness/sick_machine.py.
#include <dirent.h>
#include <dlfcn.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <string>

namespace {

std::string PathOf(const std::string& name) {
  static const std::string folder = std::getenv("LACUNA_FAULTS");
  return folder + "/" + name;
}

// A fault is on while a file of its name is in the folder that LACUNA_FAULTS names.
bool Has(const std::string& fault) { return access(PathOf(fault).c_str(), F_OK) == 0; }

int Sync(const char* name, int descriptor) {
  if (Has("disk-hangs")) mkdir(PathOf("has-hung").c_str(), S_IRWXU);
  while (Has("disk-hangs")) usleep(10'000);
  if (Has("disk-is-slow")) sleep(1);
  if (!Has("disk-fails")) return reinterpret_cast<int (*)(int)>(dlsym(RTLD_NEXT, name))(descriptor);
  errno = EIO;
  return -1;
}

}  // namespace

extern "C" int fsync(int descriptor) { return Sync("fsync", descriptor); }
extern "C" int fdatasync(int descriptor) { return Sync("fdatasync", descriptor); }

extern "C" ssize_t pwrite64(int descriptor, const void* bytes, size_t size, off64_t offset) {
  if (Has("disk-is-full")) {
    errno = ENOSPC;
    return -1;
  }
  return reinterpret_cast<decltype(&pwrite64)>(dlsym(RTLD_NEXT, "pwrite64"))(descriptor, bytes, size, offset);
}

extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  return pwrite64(descriptor, bytes, size, offset);
}

extern "C" DIR* fdopendir(int descriptor) {
  while (Has("disk-lists-nothing")) usleep(10'000);
  return reinterpret_cast<DIR* (*)(int)>(dlsym(RTLD_NEXT, "fdopendir"))(descriptor);
}

extern "C" int connect(int descriptor, const sockaddr* address, socklen_t size) {
  if (address->sa_family == AF_INET) {
    const int port = ntohs(reinterpret_cast<const sockaddr_in*>(address)->sin_port);
    if (Has("no-route-" + std::to_string(port))) {
      errno = EHOSTUNREACH;
      return -1;
    }
  }
  return reinterpret_cast<decltype(&connect)>(dlsym(RTLD_NEXT, "connect"))(descriptor, address,
                                                                           size);
}
