// A file of the version floor. The input is tried as the file, and as the body of a sound one.
#include <spdlog/spdlog.h>

#include "base/bytes.h"
#include "fuzzer.h"
#include "mirror/floor.h"
#include "sim/disk.h"

namespace lacuna::mirror {
namespace {

std::string Enclose(std::string_view body) {
  ByteWriter file;
  file.Raw("LCNFLOOR");
  file.U32(1);
  file.String(body);
  file.Hash(Sha256(file.view()));
  return file.Take();
}

void Check(std::string_view bytes) {
  sim::Disk disk;
  LACUNA_CHECK(disk.WriteFile("/floor.b", bytes).ok());
  const auto floor = Floor::Open(disk, "/", Floor::IfAbsent::kDamaged);
  if (!floor.ok()) return;
  const std::vector<Head> heads = (*floor)->List();
  LACUNA_CHECK((*floor)->Release(heads).ok() || (*floor)->damaged());
}

}  // namespace
}  // namespace lacuna::mirror

void lacuna::Fuzz(std::string_view input) {
  spdlog::set_level(spdlog::level::off);
  mirror::Check(input);
  mirror::Check(mirror::Enclose(input));
}
