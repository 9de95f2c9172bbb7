#include "format/outline.h"

#include <gtest/gtest.h>

#include "format/codec.h"
#include "format/format_testing.h"

namespace lacuna::format {
namespace {

using Names = std::vector<std::string>;

TEST(OutlineTest, AProofGivesWhatWouldBeCutFromTheFooter) {
  for (const uint32_t columns : {1, 2, 3, 7, 8, 13}) {
    const FooterPtr whole = MakeTestFile({.row_groups = 3, .columns = columns}).footer;
    const FooterParts parts(*whole);
    for (uint32_t column = 0; column < columns; ++column) {
      const Names names = {"C" + std::to_string(column), "absent"};
      const FooterPtr excerpt =
          CheckProof(parts.Prove(names), whole->id(), parts.outline(), names).value();
      // With no column of times, the first comes along.
      EXPECT_EQ(excerpt->excerpt_bytes(),
                CutExcerpt(whole, Names{"c0", names[0]})->excerpt_bytes());
    }
  }
}

TEST(OutlineTest, AnyChangeAnyOtherFileAndAnyColumnLeftOutIsRefused) {
  const FooterPtr whole = MakeTestFile({.columns = 7}).footer;
  const FooterParts parts(*whole);
  const Names names = {"c4"};
  const auto passes = [&](std::string_view proof) {
    return CheckProof(proof, whole->id(), parts.outline(), names).ok();
  };
  const std::string proof = parts.Prove(names);
  ASSERT_TRUE(passes(proof));
  EXPECT_FALSE(passes(proof + '\0'));
  EXPECT_FALSE(passes(parts.Prove(Names{"c5"})));
  EXPECT_FALSE(passes(FooterParts(*MakeTestFile({.columns = 7, .seed = 2}).footer).Prove(names)));
  EXPECT_FALSE(CheckProof(proof, Sha256("other"), parts.outline(), names).ok());
  for (size_t at = 0; at < proof.size(); ++at) {
    std::string changed = proof;
    changed[at] ^= 1;
    EXPECT_FALSE(passes(changed) || passes(proof.substr(0, at))) << at;
  }
}

// Tables hold outlines, so an origin must go on making the same proofs.
TEST(OutlineTest, ItNeverChanges) {
  EXPECT_EQ(FooterParts(*MakeTestFile({.columns = 5}).footer).outline().Hex(),
            "b934f862f3d60fb8d04a5e21228671643b7f2e11b5be5e872f6f8bd0de04cb52");
}

TEST(OutlineTest, AnEntryKeepsItBesideItsBounds) {
  const FooterPtr large = MakeTestFile({.row_groups = 20, .columns = 20}).footer;
  const std::vector<Column> columns = {{0, "c0", "BIGINT"}, {9, "c9", "BIGINT"}};
  EXPECT_FALSE(DescribeFile("small", *MakeTestFile().footer, columns, 1).outline);
  for (const size_t count : {0, 2}) {
    const FileEntry entry = DescribeFile("large", *large, std::span(columns).first(count), 1);
    ASSERT_EQ(entry.outline, FooterParts(*large).outline());
    ByteWriter out;
    WriteFileEntry(entry, out);
    ByteReader in(out.view());
    EXPECT_EQ(ReadFileEntry(in), entry);
    EXPECT_TRUE(in.done());
  }
}

TEST(OutlineTest, SketchesTellARowGroupThatWasMovedFromOneThatSharesAColumn) {
  const std::vector<TestFile> files = {MakeTestFile(), MakeTestFile({.seed = 2})};
  const FooterPtr merged = CutExcerpt(MergeTestFiles(files).footer, {});
  EXPECT_EQ(merged->sketch(3), files[1].footer->sketch(1));
  EXPECT_EQ(merged->sketch(3)[0], merged->sketch(1)[0]);
  EXPECT_NE(merged->sketch(3)[1], merged->sketch(1)[1]);
  EXPECT_NE(merged->sketch(3)[2], merged->sketch(1)[2]);
}

}  // namespace
}  // namespace lacuna::format
