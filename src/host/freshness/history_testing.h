// Made-up versions and a floor on a scratch disk, for the tests of this folder.
#pragma once

#include <format>
#include <memory>
#include <string>

#include "base/scratch_testing.h"
#include "format/token.h"
#include "mirror/floor.h"

namespace lacuna::host {

// Version `number` of a table in one of its histories.
inline format::Token TokenOf(const std::string& table, uint64_t number, char history = 'a') {
  return {table, number, Sha256(std::format("{} {} {}", table, number, history))};
}

struct ScratchFloor {
  ScratchDirectory scratch;
  std::unique_ptr<mirror::Floor> floor =
      mirror::Floor::Open(PosixFileSystem(), scratch.path(), mirror::Floor::IfAbsent::kCreate)
          .value();
};

}  // namespace lacuna::host
