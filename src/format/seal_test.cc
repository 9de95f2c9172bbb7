#include "format/seal.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "base/result_testing.h"
#include "format/file_check.h"
#include "format/format_testing.h"
#include "format/merge.h"
#include "format/parquet/layout.h"
#include "format/parquet/relocate.h"
#include "format/parquet/thrift.h"

namespace lacuna::format {
namespace {

std::string Refusal(const UnsealedTestFile& file) {
  const Result<FooterPtr> sealed = Seal(ByteSource::Of(file.bytes), file.facts);
  return std::string(sealed.ok() ? "accepted" : sealed.error().reason.name());
}

void ExpectTrueRanges(const TestFileShape& shape, const WriterQuirks& quirks) {
  const UnsealedTestFile file = MakeUnsealedTestFile(shape, quirks);
  const TestFile sealed = SealTestFile(file);
  ASSERT_EQ(sealed.footer->chunk_count(), file.ranges.size());
  for (uint32_t index = 0; index < file.ranges.size(); ++index) {
    const auto [offset, length] = file.ranges[index];
    const std::string bytes = file.bytes.substr(offset, length);
    EXPECT_EQ(sealed.footer->chunk(index), (Chunk{offset, length, Sha256(bytes), FastHash(bytes)}));
  }
  EXPECT_OK(CheckFile(ByteSource::Of(sealed.bytes), sealed.footer->id()));
}

// Adds a field to the end of the file's FileMetaData.
UnsealedTestFile WithField(UnsealedTestFile file, const thrift::Field& extra) {
  const std::string tail = ReadTail(ByteSource::Of(file.bytes)).value();
  std::string rewritten;
  thrift::Writer writer(rewritten);
  for (const thrift::Field& field : thrift::Fields(tail)) writer.Copy(field);
  writer.Copy(extra);
  writer.End();
  AppendFooterEnd(rewritten);
  file.bytes.replace(file.bytes.size() - tail.size(), tail.size(), rewritten);
  return file;
}

TEST(Seal, RecordsColumnsRowsAndBounds) {
  UnsealedTestFile file = MakeUnsealedTestFile({.row_groups = 3, .first_row = 1000});
  file.facts.columns[1] = {"Renamed", "UBIGINT"};
  const FooterPtr footer = SealTestFile(file).footer;
  EXPECT_EQ(footer->rows(), 300U);
  EXPECT_EQ(footer->FindColumn("C2"), 2U);
  EXPECT_EQ(footer->FindColumn("renamed"), 1U);
  EXPECT_EQ(footer->columns()[1].type, "UBIGINT");
  EXPECT_EQ(footer->columns()[2].type, "BIGINT");
  EXPECT_EQ(footer->bounds(0)[2], (Bounds{Int128{1200}, Int128{1299}, false, false, true}));
  EXPECT_EQ(footer->bounds(2)[1], file.facts.bounds[1][2]);
}

TEST(Seal, FindsRangesOfPlainChunks) { ExpectTrueRanges({}, {}); }
TEST(Seal, FindsRangesAcrossReadBuffers) { ExpectTrueRanges({.rows_per_row_group = 70'000}, {}); }
TEST(Seal, FindsRangesWithADictionary) { ExpectTrueRanges({}, {.dictionary = true}); }
TEST(Seal, FindsRangesWithDictionaryOffsetZero) {
  ExpectTrueRanges({}, {.dictionary = true, .dictionary_offset_zero = true});
}
TEST(Seal, FindsRangesWhenLengthsAreShort) {
  ExpectTrueRanges({}, {.dictionary = true, .length_error = -15});
  ExpectTrueRanges({}, {.dictionary = true, .length_error = -15, .gap = "an index"});
}
TEST(Seal, FindsRangesWhenLengthsRunIntoTheNextChunk) {
  ExpectTrueRanges({}, {.length_error = 40});
}
TEST(Seal, FindsRangesWithIndexesBetweenChunks) { ExpectTrueRanges({}, {.gap = "an index"}); }
TEST(Seal, AcceptsNoRowGroups) { ExpectTrueRanges({.row_groups = 0}, {}); }
TEST(Seal, AcceptsEmptyRowGroups) { ExpectTrueRanges({.rows_per_row_group = 0}, {}); }

TEST(Seal, SealingASealedFileChangesNothing) {
  UnsealedTestFile file = MakeUnsealedTestFile();
  const TestFile once = SealTestFile(file);
  file.bytes = once.bytes;
  EXPECT_EQ(SealTestFile(file).bytes, once.bytes);
}

TEST(Seal, AnOldSealIsNotTrusted) {
  UnsealedTestFile file = MakeUnsealedTestFile();
  const TestFile once = SealTestFile(file);
  file.bytes = once.bytes;
  file.bytes[file.ranges[0].end() - 1] ^= 1;
  const TestFile again = SealTestFile(file);
  EXPECT_NE(again.footer->id(), once.footer->id());
  EXPECT_OK(CheckFile(ByteSource::Of(again.bytes), again.footer->id()));
}

TEST(Seal, KeepsFieldsThatItDoesNotKnow) {
  const TestFile sealed =
      SealTestFile(WithField(MakeUnsealedTestFile(), {32767, thrift::Type::kBinary, "\x03xyz"}));
  const thrift::Field last = thrift::Fields(sealed.footer->file_metadata_thrift()).back();
  EXPECT_EQ(last.id, 32767);
  EXPECT_EQ(thrift::Binary(last), "xyz");
}

TEST(Seal, RefusesBadFilesByCause) {
  const UnsealedTestFile good = MakeUnsealedTestFile();
  const size_t size = good.bytes.size();
  const auto with_bytes = [&](std::string bytes) {
    return Refusal({std::move(bytes), good.facts});
  };
  EXPECT_EQ(with_bytes(""), "not_parquet");
  EXPECT_EQ(with_bytes("ts,price\n1,2\n"), "not_parquet");
  EXPECT_EQ(with_bytes("PAR1"), "truncated");
  EXPECT_EQ(with_bytes(good.bytes.substr(0, size - 1)), "truncated");
  EXPECT_EQ(with_bytes("PAR1" + good.bytes.substr(size - 20)), "truncated");
  EXPECT_EQ(with_bytes(std::string(good.bytes).erase(good.ranges.back().offset + 50, 100)),
            "truncated");
  EXPECT_EQ(with_bytes("PARE" + good.bytes.substr(4, size - 8) + "PARE"), "encrypted");
  EXPECT_EQ(with_bytes(std::string(good.bytes).replace(4, 8, 8, '\0')), "bad_chunk");
  EXPECT_EQ(with_bytes(std::string(good.bytes).replace(size - 60, 52, 52, '\xff')), "bad_footer");
  EXPECT_EQ(Refusal(WithField(good, {8, thrift::Type::kStruct, {"\0", 1}})), "encrypted");
  EXPECT_EQ(Refusal(MakeUnsealedTestFile({}, {.file_path = "other.parquet"})), "external_chunks");
  EXPECT_EQ(Refusal(MakeUnsealedTestFile({}, {.offset_error = -100})), "overlapping_chunks");
  const auto chunk_length = static_cast<int64_t>(good.ranges[0].length);
  EXPECT_EQ(Refusal(MakeUnsealedTestFile({}, {.offset_error = -chunk_length})),
            "overlapping_chunks");
  EXPECT_EQ(Refusal({good.bytes, MakeUnsealedTestFile({.row_groups = 3}).facts}), "facts_mismatch");
}

TEST(Seal, SealsAndMergesFilesOfManyWriters) {
  const Path folder = "../shared/parquet-testing";
  if (!std::filesystem::is_directory(folder)) GTEST_SKIP() << folder << " is absent";
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    SCOPED_TRACE(entry.path());
    UnsealedTestFile file{PosixFileSystem().ReadFile(entry.path()).value()};
    if (entry.path().extension() == ".encrypted") {
      EXPECT_EQ(Refusal(file), "encrypted");
    }
    if (entry.path().extension() != ".parquet") continue;

    const std::string tail = ReadTail(ByteSource::Of(file.bytes)).value();
    file.facts.columns.resize(ParseLayout(tail).value().columns.size());
    ASSERT_EQ(Refusal(file), "accepted");
    const TestFile sealed = SealTestFile(file);
    // Sealing the merged file walks its pages again, at their new offsets.
    const TestFile merged = MergeTestFiles({{sealed, sealed}});
    EXPECT_EQ(SealTestFile({merged.bytes, file.facts}).footer->chunk(0), merged.footer->chunk(0));
    EXPECT_OK(CheckFile(ByteSource::Of(merged.bytes), merged.footer->id()));
  }
}

TEST(FileCheck, NoticesAChangeToAnyByte) {
  const TestFile file =
      SealTestFile(MakeUnsealedTestFile({.rows_per_row_group = 5}, {.gap = "gap"}));
  for (size_t offset = 0; offset < file.bytes.size(); ++offset) {
    std::string damaged = file.bytes;
    damaged[offset] ^= 0x10;
    const Result<FooterPtr> checked = CheckFile(ByteSource::Of(damaged), file.footer->id());
    ASSERT_FALSE(checked.ok()) << offset;
    EXPECT_EQ(checked.error().code, Code::kCorrupt);
    EXPECT_FALSE(CheckFile(ByteSource::Of(damaged), file.footer->id(), 4).ok()) << offset;
  }
}

TEST(FileCheck, NoticesAWrongLength) {
  const TestFile file = MakeTestFile();
  EXPECT_OK(CheckFile(ByteSource::Of(file.bytes), file.footer->id(), 4));
  EXPECT_FALSE(CheckFile(ByteSource::Of(file.bytes + "x"), file.footer->id()).ok());
  EXPECT_FALSE(CheckFile(ByteSource::Of(file.bytes.substr(1)), file.footer->id()).ok());
  EXPECT_FALSE(CheckFile(ByteSource::Of("PAR1" + file.bytes), file.footer->id()).ok());
}

TEST(Footer, RefusesOtherBytesAndUnsealedFooters) {
  const TestFile file = MakeTestFile();
  EXPECT_EQ(Footer::Parse(file.footer->bytes(), Sha256("other")).error().reason,
            Reason::kHashMismatch);
  const std::string unsealed = MakeUnsealedTestFile().bytes;
  EXPECT_EQ(Footer::Parse(ReadTail(ByteSource::Of(unsealed)).value()).error().reason,
            Reason::kNotSealed);
  std::string newer = file.footer->bytes();
  newer[newer.find("1:", newer.find(kSealKey))] = '3';
  EXPECT_EQ(Footer::Parse(newer).error().reason, Reason::kUnknownFormat);
}

TEST(VerifiedChunk, RefusesAChunkOfAnotherFileWithEqualOffsets) {
  const TestFile file = MakeTestFile();
  const TestFile rewrite = MakeTestFile({.seed = 2});
  ASSERT_EQ(file.footer->chunk_range(1), rewrite.footer->chunk_range(1));
  EXPECT_FALSE(VerifiedChunk::Verify(file.footer, 1, rewrite.ChunkBytes(1)).ok());
  EXPECT_FALSE(rewrite.Verified(1).As(file.footer, 1).ok());
  EXPECT_OK(rewrite.Verified(0).As(file.footer, 0));
}

TEST(Merge, MovesEveryOffsetAndNoHash) {
  const TestFile first = SealTestFile(MakeUnsealedTestFile({}, {.gap = "an index"}));
  UnsealedTestFile source = MakeUnsealedTestFile({.row_groups = 3, .first_row = 200},
                                                 {.dictionary = true, .length_error = -15});
  const TestFile second = SealTestFile(source);
  const TestFile merged = MergeTestFiles({{first, second}});
  EXPECT_OK(CheckFile(ByteSource::Of(merged.bytes), merged.footer->id()));
  EXPECT_EQ(merged.footer->rows(), 500U);
  for (uint32_t index = 0; index < second.footer->chunk_count(); ++index) {
    EXPECT_EQ(merged.footer->chunk(6 + index).sha256, second.footer->chunk(index).sha256);
    EXPECT_NE(merged.footer->chunk(6 + index).offset, second.footer->chunk(index).offset);
  }
  // The merged footer is the one that sealing would have found from the file's own Thrift.
  const auto earlier = MakeUnsealedTestFile().facts.bounds;
  source.facts.bounds.insert(source.facts.bounds.begin(), earlier.begin(), earlier.end());
  EXPECT_EQ(SealTestFile({merged.bytes, source.facts}).footer->id(), merged.footer->id());
}

TEST(Merge, LeavesOutExtensionsThatMayHoldOldOffsets) {
  const TestFile file = SealTestFile(MakeUnsealedTestFile({}, {.extension = "at byte 4"}));
  EXPECT_NE(file.footer->chunk_thrift(0).find("at byte 4"), std::string::npos);
  EXPECT_EQ(MergeTestFiles({{file, file}}).bytes.find("at byte 4"), std::string::npos);
}

TEST(Merge, OmitsRowGroupsAndReplacesKeyValues) {
  const TestFile file = MakeTestFile({.row_groups = 3});
  const FooterPtr noted = MergeFooters({{file.footer}}, {.key_values = {{"note", "old"}}}).value();
  const FooterPtr merged =
      MergeFooters({{noted}}, {.omitted = {{0, 1}}, .key_values = {{"note", "new"}}}).value();
  EXPECT_EQ(merged->rows(), 200U);
  EXPECT_EQ(merged->bounds(0)[1], file.footer->bounds(0)[2]);
  ASSERT_EQ(merged->key_values().size(), 1U);
  EXPECT_EQ(thrift::Binary(thrift::Fields(merged->key_values()[0].thrift).at(1)), "new");

  std::string bytes(kParquetMagic);
  for (const uint32_t index : {0, 1, 2, 6, 7, 8}) bytes += file.ChunkBytes(index);
  EXPECT_OK(CheckFile(ByteSource::Of(bytes + merged->bytes()), merged->id()));
}

TEST(Merge, RefusesDifferentSchemas) {
  EXPECT_FALSE(MergeFooters({{MakeTestFile().footer, MakeTestFile({.columns = 4}).footer}}).ok());
  EXPECT_FALSE(MergeFooters({}).ok());
}

}  // namespace
}  // namespace lacuna::format
