#include "host/reuse/shelf.h"

#include <gtest/gtest.h>

#include "host/reuse/checked_value.h"

namespace lacuna::host {
namespace {

ShelfEntry EntryOf(uid_t user, const Digest& key, const std::string& value) {
  return {user, key, std::make_shared<const std::string>(value)};
}

TEST(Shelf, KeepsEachUsersValuesApart) {
  Shelf shelf(1 << 20);
  shelf.Keep(EntryOf(1, Sha256("key"), "alice's"), 0);
  EXPECT_EQ(shelf.Find(2, Sha256("key")), nullptr);
  shelf.Keep(EntryOf(2, Sha256("key"), "bob's"), 0);
  EXPECT_EQ(*shelf.Find(1, Sha256("key")), "alice's");
}

TEST(Shelf, StaysWithinItsBudgetAndKeepsWhatIsUsed) {
  Shelf shelf(100'000);
  const std::string value(10'000, 'x');
  for (int i = 0; i < 100; ++i) {
    shelf.Keep(EntryOf(1, Sha256(std::to_string(i)), value), 0);
    ASSERT_NE(shelf.Find(1, Sha256("0")), nullptr);
  }
  shelf.Keep(EntryOf(1, Sha256("large"), std::string(50'000, 'x')), 0);
  EXPECT_EQ(shelf.Find(1, Sha256("large")), nullptr);
  int kept = 0;
  for (int i = 0; i < 100; ++i) kept += shelf.Find(1, Sha256(std::to_string(i))) ? 1 : 0;
  EXPECT_EQ(kept, 9);
}

class ShelfFormatTest : public ::testing::Test {
 protected:
  // How many entries come back, each of which must be as it was.
  size_t SoundEntries(std::string_view file) {
    const std::vector<ShelfEntry> read = DecodeShelf(file, build_);
    for (size_t i = 0; i < read.size(); ++i) {
      EXPECT_EQ(std::tie(read[i].user, read[i].key, *read[i].value),
                std::tie(entries_.at(i).user, entries_.at(i).key, *entries_.at(i).value));
    }
    return read.size();
  }

  const Digest build_ = Sha256("this build");
  const std::vector<ShelfEntry> entries_ = {EntryOf(1, Sha256("a"), "one"),
                                            EntryOf(2, Sha256("a"), ""),
                                            EntryOf(1, Sha256("b"), std::string(200, 'x'))};
  const std::string file_ = EncodeShelf(entries_, build_, 1000);
};

TEST_F(ShelfFormatTest, AFlippedBitOrACutLosesEntriesAndChangesNone) {
  EXPECT_EQ(SoundEntries(file_), 3);
  for (size_t i = 0; i < file_.size(); ++i) {
    for (unsigned bit = 0; bit < 8; ++bit) {
      std::string damaged = file_;
      damaged[i] = static_cast<char>(static_cast<uint8_t>(damaged[i]) ^ (1U << bit));
      EXPECT_LT(SoundEntries(damaged), 3) << i;
    }
    EXPECT_LT(SoundEntries(file_.substr(0, i)), 3) << i;
    EXPECT_LT(SoundEntries(file_.substr(0, i) + std::string(file_.size() + 1, '\0')), 3) << i;
  }
}

TEST_F(ShelfFormatTest, AnotherBuildsEntriesAreLostEvenBehindOurHeader) {
  const std::string theirs = EncodeShelf(entries_, Sha256("another build"), 1000);
  EXPECT_EQ(SoundEntries(theirs), 0);
  EXPECT_EQ(SoundEntries(file_.substr(0, 36) + theirs.substr(36)), 0);
}

TEST_F(ShelfFormatTest, ItStaysWithinItsRoom) {
  for (size_t room = 0; room < file_.size(); ++room) {
    EXPECT_LE(EncodeShelf(entries_, build_, room).size(), room);
  }
  EXPECT_EQ(SoundEntries(EncodeShelf(entries_, build_, 200)), 2);
}

TEST(CheckedValue, ADamagedOrMisplacedValueIsLost) {
  const Digest key = Sha256("key");
  ByteWriter out;
  WriteChecked(key, "a partial", out);
  const std::string stored = out.Take();
  EXPECT_EQ(ReadChecked(key, stored), "a partial");
  EXPECT_FALSE(ReadChecked(Sha256("another key"), stored));
  for (size_t i = 0; i < stored.size(); ++i) {
    std::string damaged = stored;
    damaged[i] ^= 1;
    EXPECT_FALSE(ReadChecked(key, damaged)) << i;
    EXPECT_FALSE(ReadChecked(key, stored.substr(0, i))) << i;
  }
}

}  // namespace
}  // namespace lacuna::host
