#include "sync/iceberg/avro.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <vector>

namespace lacuna::sync {
namespace {

std::string Counted(const std::string& bytes) {
  return static_cast<char>(bytes.size() * 2) + bytes;
}

// One record, a string of eight letters. 0x8104a3e6 is the CRC-32 that "abcdefgh" gives it.
std::vector<nlohmann::json> ReadSnappy(const std::string& letters) {
  const std::string marker(16, 'm');
  const std::string block = "\x09\x20" + Counted(letters) + "\x81\x04\xa3\xe6";
  const std::string file = "Obj\1\4" + Counted("avro.schema") + Counted(R"("string")") +
                           Counted("avro.codec") + Counted("snappy") + '\0' + marker + '\2' +
                           Counted(block) + marker;
  std::vector<nlohmann::json> records;
  ForEachAvroRecord(file, {}, [&](nlohmann::json record) { records.push_back(std::move(record)); });
  return records;
}

TEST(Avro, ASnappyBlockMustMatchItsChecksum) {
  EXPECT_EQ(ReadSnappy("abcdefgh"), std::vector<nlohmann::json>{"abcdefgh"});
  EXPECT_THROW(ReadSnappy("abcdefgX"), std::runtime_error);
}

}  // namespace
}  // namespace lacuna::sync
