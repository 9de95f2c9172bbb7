#include "format/parquet/thrift.h"

#include <gtest/gtest.h>

#include <limits>

namespace lacuna::format::thrift {
namespace {

using namespace std::string_literals;

bool IsWellFormed(std::string_view bytes) {
  Reader reader(bytes);
  return reader.Skip(Type::kStruct).size() == bytes.size() && reader.ok();
}

// One field of each type, written by hand from the protocol's specification.
const std::string kEveryType =
    "\x11\x12\x13\x7f\x14\x03\x15\x80\x01\x16\x01"  // booleans, byte, integers
    "\x17"
    "12345678"
    "\x18\x02hi"
    "\x19\x21\x01\x02"       // list<bool>
    "\x1a\x15\x04"           // set<i32>
    "\x1b\x01\x81\x01k\x01"  // map<binary, bool>
    "\x1b\x00"               // an empty map
    "\x1c\x15\x02\x00"
    "\x1d"
    "0123456789abcdef"
    "\x08\xfe\xff\x03\x01x"  // field 32767, which Parquet keeps for extensions
    "\x00"s;

TEST(Thrift, CopyingKeepsFieldsOfEveryType) {
  ASSERT_TRUE(IsWellFormed(kEveryType));
  const std::vector<Field> fields = Fields(kEveryType);
  ASSERT_EQ(fields.size(), 15U);
  EXPECT_EQ(Integer(fields[4]), 64);
  EXPECT_EQ(fields.back().id, 32767);
  std::string out;
  Writer writer(out);
  for (const Field& field : fields) writer.Copy(field);
  writer.End();
  EXPECT_EQ(out, kEveryType);
}

TEST(Thrift, EveryTruncationIsNoticed) {
  for (size_t length = 0; length < kEveryType.size(); ++length) {
    EXPECT_FALSE(IsWellFormed(kEveryType.substr(0, length))) << length;
  }
}

TEST(Thrift, ReadsWhatItWrites) {
  std::string out;
  Writer writer(out);
  writer.I64(40, std::numeric_limits<int64_t>::min());
  writer.StructList(2, 20);
  for (int i = 0; i < 20; ++i) Writer(out).End();
  writer.Binary(3, "text");
  writer.End();
  const std::vector<Field> fields = Fields(out);
  ASSERT_EQ(fields.size(), 3U);
  EXPECT_EQ(Integer(fields[0]), std::numeric_limits<int64_t>::min());
  EXPECT_EQ(Structs(fields[1]).size(), 20U);
  EXPECT_EQ(Binary(fields[2]), "text");
}

TEST(Thrift, DeepNestingAndHugeCountsAreRefused) {
  EXPECT_FALSE(IsWellFormed(std::string(1'000'000, '\x1c') + std::string(1'000'001, '\0')));
  EXPECT_FALSE(IsWellFormed("\x19\xfc\xff\xff\xff\xff\xff\xff\xff\x7f\x00"s));
  EXPECT_FALSE(IsWellFormed("\x1b\xff\xff\xff\xff\xff\xff\xff\x7f\x11\x00"s));
}

}  // namespace
}  // namespace lacuna::format::thrift
