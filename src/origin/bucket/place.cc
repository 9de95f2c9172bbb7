#include "origin/bucket/place.h"

#include <fcntl.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <netdb.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <iterator>
#include <memory>
#include <set>
#include <sstream>
#include <system_error>

#include "base/clock.h"
#include "net/address.h"

namespace lacuna::origin {
namespace {

constexpr const char* kPlaceName = "place";
constexpr int kReadAttemptsMax = 4;
constexpr Duration kReadPause = std::chrono::milliseconds(200);

using Names = std::set<std::string>;

bool FitsAnyMachine(const std::string& advertise) {
  const Result<net::Address> address = net::Address::Parse(advertise);
  return address && (address->host.starts_with("127.") ||
                     Names{"0.0.0.0", "::", "::1", "localhost"}.contains(address->host));
}

// IPv6 addresses are often temporary, so they count only on a machine that has no others.
Result<Names> NamesOfMachine() {
  std::array<char, NI_MAXHOST> text{};
  ifaddrs* first = nullptr;
  if (gethostname(text.data(), text.size() - 1) != 0 || getifaddrs(&first) != 0) {
    return Fail(Code::kInvalid, Reason::kBadSetting,
                "can't tell which machine this is; set `advertise` to an address of its own");
  }
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  Names names{text.data()};
  for (const int family : {AF_INET, AF_INET6}) {
    for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
      if (each->ifa_addr != nullptr && each->ifa_addr->sa_family == family &&
          (each->ifa_flags & IFF_LOOPBACK) == 0 &&
          getnameinfo(each->ifa_addr,
                      family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6), text.data(),
                      text.size(), nullptr, 0, NI_NUMERICHOST) == 0) {
        names.insert(text.data());
      }
    }
    if (names.size() > 1) break;
  }
  return names;
}

// No program that copies files can choose their time of birth. Not every file system keeps that.
Result<std::string> BirthOf(const Path& folder) {
  struct statx info{};
  if (statx(AT_FDCWD, folder.c_str(), 0, STATX_BTIME | STATX_INO, &info) != 0) {
    if (errno == ENOENT) return std::string("unborn");  // Its FileSystem is not the kernel's.
    return Fail(Code::kIo, Reason::kDiskError, "can't examine {}: {}", folder.string(),
                std::generic_category().message(errno));
  }
  if ((info.stx_mask & STATX_BTIME) == 0) return std::format("inode={}", info.stx_ino);
  return std::format("born={}.{:09}", info.stx_btime.tv_sec, info.stx_btime.tv_nsec);
}

// Empty if there is none. One that stays unreadable may be of any place.
std::string ReadRecord(FileSystem& file_system, const Path& path) {
  for (int attempt = 0; attempt < kReadAttemptsMax; ++attempt) {
    SleepFor(attempt * kReadPause, {});
    const Result<std::string> text = file_system.ReadFile(path);
    if (text) return *text;
    if (text.error().code == Code::kNotFound) return "";
  }
  return "?";
}

}  // namespace

Status NotePlace(FileSystem& file_system, const Path& folder, const std::string& advertise,
                 ObjectLog& log, const std::function<Status()>& disown) {
  const std::string place = std::format(
      "{} {}", advertise, std::filesystem::absolute(folder).lexically_normal().string());
  LACUNA_ASSIGN(Names names, FitsAnyMachine(advertise) ? NamesOfMachine() : Names());
  LACUNA_ASSIGN(const std::string birth, BirthOf(folder));
  names.insert(birth);
  const std::string noted_place = ReadRecord(file_system, folder / kPlaceName);
  LACUNA_ASSIGN(const std::string noted_keeper, log.Keeper());
  std::istringstream words(noted_keeper);
  const Names noted_names(std::istream_iterator<std::string>(words), {});
  // A machine that has only gained an address is still the same.
  const bool is_same = noted_names.contains(birth) && std::ranges::includes(names, noted_names) &&
                       (noted_place.empty() || noted_place == place);
  if (!is_same) LACUNA_TRY(disown());
  std::string keeper;
  for (const std::string& name : names) keeper += name + "\n";
  if (!is_same || keeper != noted_keeper) {
    Status written = log.SetKeeper(keeper);
    if (!written && !is_same) return written;  // Otherwise it must start on a full disk too.
  }
  return noted_place == place ? Status() : file_system.WriteFile(folder / kPlaceName, place);
}

}  // namespace lacuna::origin
