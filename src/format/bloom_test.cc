#include "format/bloom.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "format/filter_file.h"

namespace lacuna::format {
namespace {

std::vector<uint64_t> KeysOf(int64_t first, int64_t count) {
  std::vector<uint64_t> keys;
  for (int64_t i = first; i < first + count; ++i) keys.push_back(BloomKey(Int128{i} * 1000));
  return keys;
}

// How many of `keys` the row group's filter admits.
size_t Admitted(const std::vector<std::string>& blooms, uint64_t pieces, size_t row_group,
                const std::vector<uint64_t>& keys) {
  size_t admitted = 0;
  for (uint64_t i = 0; i < pieces; ++i) {
    std::vector<std::string> slices = blooms;
    for (std::string& all : slices) all = all.substr(all.size() / pieces * i, all.size() / pieces);
    const std::string bytes = "a page's header" + EncodeBloomPiece(Sha256("f"), slices, pieces);
    const BloomPiece piece(bytes, Sha256("f"), blooms.size());
    for (const uint64_t key : keys) {
      admitted += BloomPieceOf(key, pieces) == i && piece.MayHave(row_group, key) ? 1 : 0;
    }
  }
  return admitted;
}

TEST(Bloom, AdmitsEveryKeyAndFewOthers) {
  const std::vector<uint64_t> many = KeysOf(-20'000, 50'000);
  const std::vector<uint64_t> one = KeysOf(90'000, 1);
  for (const uint64_t pieces : {1, 7, 256}) {
    const std::vector blooms = {MakeBloom(many, pieces), MakeBloom({}, pieces),
                                MakeBloom(one, pieces)};
    EXPECT_EQ(Admitted(blooms, pieces, 0, many), many.size());
    EXPECT_EQ(Admitted(blooms, pieces, 1, many), 0);
    EXPECT_EQ(Admitted(blooms, pieces, 2, one), 1);
    EXPECT_LT(Admitted(blooms, pieces, 0, KeysOf(100'000, 30'000)), 30'000 / 140);
  }
}

TEST(Bloom, RepeatsTakeNoRoom) {
  EXPECT_EQ(MakeBloom(std::vector<uint64_t>(100'000, 7), 1), MakeBloom({{7}}, 1));
}

TEST(Bloom, APieceThatIsCutShortOrOfAnotherFileRulesOutNothing) {
  const std::string bytes = EncodeBloomPiece(Sha256("f"), {{MakeBloom(KeysOf(0, 9), 1)}}, 1);
  const uint64_t absent = BloomKey("absent");
  EXPECT_FALSE(BloomPiece(bytes, Sha256("f"), 1).MayHave(0, absent));
  EXPECT_TRUE(BloomPiece(bytes, Sha256("g"), 1).MayHave(0, absent));
  EXPECT_TRUE(BloomPiece(bytes, Sha256("f"), 2).MayHave(0, absent));
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_TRUE(BloomPiece({bytes.data(), size}, Sha256("f"), 1).MayHave(0, absent));
  }
}

TEST(Bloom, StoredFiltersKeepTheirMeaning) {
  const std::vector keys = {BloomKey(Int128{-5}), BloomKey(Int128{1} << 100), BloomKey("id")};
  EXPECT_EQ(Sha256(EncodeBloomPiece({}, {{MakeBloom(keys, 2)}}, 1)).Hex().substr(0, 16),
            "ca9e6da4112d57c3");
}

TEST(FilterFile, IsReadBackOnlyIfWhole) {
  const FilterFile file{Sha256("f"), 9000, 400, 3, {"id", "other"}};
  const std::string bytes = file.Encode();
  EXPECT_EQ(FilterFile::Decode(bytes), file);
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(FilterFile::Decode({bytes.data(), size}));
  }
}

}  // namespace
}  // namespace lacuna::format
