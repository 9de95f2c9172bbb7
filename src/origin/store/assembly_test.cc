#include "origin/store/assembly.h"

#include <gtest/gtest.h>

#include <array>

#include "base/result_testing.h"
#include "base/scratch_testing.h"
#include "format/format_testing.h"

namespace lacuna::origin {
namespace {

class AssemblyTest : public testing::TestWithParam<uint64_t> {
 protected:
  static Result<bool> Write(Assembly& assembly, size_t piece, std::string_view file) {
    const format::ByteRange range = assembly.pieces()[piece];
    Assembly::Writer writer(assembly, piece);
    LACUNA_TRY(writer.Append(file.substr(range.offset, range.length / 3)));
    LACUNA_TRY(
        writer.Append(file.substr(range.offset + (range.length / 3), writer.bytes_to_come())));
    return std::move(writer).Finish();
  }

  // The last piece comes first.
  Status Put(std::string_view bytes) {
    Assembly assembly(file_.footer, GetParam());
    LACUNA_TRY(assembly.Begin(*store_));
    for (size_t piece = assembly.pieces().size(); piece-- > 0;) {
      LACUNA_ASSIGN(const bool is_whole, Write(assembly, piece, bytes));
      EXPECT_EQ(is_whole, piece == 0);
    }
    return store_->Install("ticks", std::array{&assembly}).front();
  }

  std::string Stored() {
    const auto open = store_->OpenBlob("ticks", blob_);
    return open ? *(*open)->file->ReadString(0, (*open)->size) : "";
  }

  ScratchDirectory scratch_;
  std::unique_ptr<BlobStore> store_ = *BlobStore::Open(PosixFileSystem(), scratch_.path());
  const format::TestFile file_ =
      format::SealTestFile(format::MakeUnsealedTestFile({}, {.gap = "an index"}));
  const BlobId blob_{BlobKind::kFile, file_.footer->id()};
};

TEST_P(AssemblyTest, PiecesInAnyOrderMakeTheFile) {
  ASSERT_OK(Put(file_.bytes));
  EXPECT_EQ(Stored(), file_.bytes);
  EXPECT_TRUE(store_->Hold("ticks", {&blob_, 1}).front());
  EXPECT_EQ(store_->usage().bytes, file_.bytes.size());
  EXPECT_FALSE(store_->is_receiving());
}

TEST_P(AssemblyTest, AnyWrongByteIsRefusedAndLeavesNothing) {
  for (size_t offset = 0; offset < file_.footer->footer_offset(); offset += 3) {
    std::string damaged = file_.bytes;
    damaged[offset] ^= 1;
    ASSERT_EQ(Put(damaged).error().code, Code::kCorrupt) << offset;
  }
  EXPECT_EQ(Stored(), "");
  EXPECT_TRUE(std::filesystem::is_empty(scratch_.path() / "uploads"));
  EXPECT_FALSE(store_->is_receiving());
}

TEST_P(AssemblyTest, APieceThatWasWrongOrCutShortCanComeAgain) {
  Assembly assembly(file_.footer, GetParam());
  ASSERT_OK(assembly.Begin(*store_));
  for (size_t piece = 0; piece < assembly.pieces().size(); ++piece) {
    EXPECT_FALSE(Write(assembly, piece, std::string(file_.bytes.size(), 'x')).ok());
    ASSERT_OK(Assembly::Writer(assembly, piece).Append("y"));
    ASSERT_OK(Write(assembly, piece, file_.bytes).status());
  }
  ASSERT_OK(store_->Install("ticks", std::array{&assembly}).front());
  EXPECT_EQ(Stored(), file_.bytes);
}

// Each chunk by itself, two in a piece, and all in one.
INSTANTIATE_TEST_SUITE_P(Assembly, AssemblyTest, testing::Values(1, 2000, 1 << 20));

}  // namespace
}  // namespace lacuna::origin
