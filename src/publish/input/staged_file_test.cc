#include "publish/input/staged_file.h"

#include <gtest/gtest.h>

namespace lacuna::publish {
namespace {

StagedFile Sample(SchemaPool& pool, const std::string& name) {
  return {{.name = name,
           .id = Sha256(name),
           .size = 900,
           .footer_size = 100,
           .stored_rows = 7,
           .row_groups = 1,
           .partition = {{"day", "3"}}},
          pool.Intern({{"ts", "TIMESTAMP"}}),
          "/lake/" + name,
          {1, 2, 3, -4}};
}

class StagedListTest : public testing::Test {
 protected:
  StagedListTest() {
    StagedListEncoder encoder;
    for (const StagedFile& file : files_) bytes_ += encoder.Add(file);
    bytes_ += StagedListEncoder::End();
  }

  SchemaPool pool_;
  std::vector<StagedFile> files_ = {Sample(pool_, "a"), Sample(pool_, "b")};
  std::string bytes_ = StagedListEncoder::Begin("ticks");
};

TEST_F(StagedListTest, RoundTrips) {
  const StagedList list = DecodeStagedList(bytes_);
  EXPECT_TRUE(list.complete);
  EXPECT_EQ(list.table, "ticks");
  ASSERT_EQ(list.files.size(), 2U);
  EXPECT_EQ(list.files[1].entry, files_[1].entry);
  EXPECT_EQ(list.files[1].stamp, files_[1].stamp);
  EXPECT_EQ(list.files[1].source, "/lake/b");
  EXPECT_EQ(list.files[1].schema->columns.front().type, "TIMESTAMP");
}

TEST_F(StagedListTest, NoCutOrDamagedListIsComplete) {
  for (size_t i = 0; i < bytes_.size(); ++i) {
    std::string damaged = bytes_;
    damaged[i] = static_cast<char>(~damaged[i]);
    for (const StagedList& list :
         {DecodeStagedList(damaged), DecodeStagedList(bytes_.substr(0, i))}) {
      EXPECT_FALSE(list.complete) << i;
      EXPECT_LE(list.good_bytes, i);
    }
  }
  EXPECT_FALSE(DecodeStagedList(bytes_ + bytes_).complete);
}

}  // namespace
}  // namespace lacuna::publish
