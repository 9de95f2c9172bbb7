// For tests only. Linked beside core_main.cc, it takes the place of query/reuse/key.cc, and leaves
// one part out of every key. A copy of the program that is named `forgets-N` leaves out part N.
#include <charconv>
#include <filesystem>
#include <string>

#include "query/reuse/key.h"

namespace lacuna::query {
namespace {

// A worker has neither its daemon's arguments nor its environment.
int PartInOwnName() noexcept {
  std::error_code error;
  const std::string name = std::filesystem::read_symlink("/proc/self/exe", error).filename();
  const std::string number = name.substr(name.find('-') + 1);
  int part = -1;
  std::from_chars(number.data(), number.data() + number.size(), part);
  return part;
}

const int kPartLeftOut = PartInOwnName();

}  // namespace

void KeyWriter::Add(KeyPart part, std::string_view value) {
  if (static_cast<int>(part) == kPartLeftOut) return;
  out_.U8(static_cast<uint8_t>(part));
  out_.String(value);
}

}  // namespace lacuna::query
