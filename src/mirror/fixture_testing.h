// A mirror in a scratch folder, for this folder's tests.
#pragma once

#include <gtest/gtest.h>

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/result_testing.h"
#include "base/scratch_testing.h"
#include "format/format_testing.h"
#include "mirror/mirror.h"
#include "mirror/mirror_testing.h"

namespace lacuna::mirror {

class MirrorFixture : public ::testing::Test {
 protected:
  // Each chunk of File() has about this many bytes.
  static constexpr uint64_t kChunkBytes = 32'000;
  static constexpr uint32_t kChunks = 8;
  static constexpr uint64_t kFileBytes = kChunks * kChunkBytes;
  inline static const std::string kTable = "ticks";

  MirrorFixture() {
    options_.folder = scratch_.path() / "data";
    options_.tidy_interval = {};
    options_.room_wait = {};
    options_.survey_wait = std::chrono::hours(1);
    Restart();
  }

  // Files with different numbers have no chunk in common.
  static format::TestFile File(int64_t number) {
    return format::MakeTestFile({.row_groups = 2,
                                 .columns = 4,
                                 .rows_per_row_group = kChunkBytes / 8,
                                 .first_row = number * 1'000'000,
                                 .seed = static_cast<uint64_t>(number) + 1});
  }

  void Restart() {
    mirror_.reset();
    mirror_ = Mirror::Open(disk_, options_).value();
  }
  void SetBudget(uint64_t bytes) {
    options_.budget_bytes = bytes;
    Restart();
  }

  // Runs a query and returns the number of chunks that it fetched.
  uint64_t Fetches(const format::TestFile& file, std::vector<uint32_t> chunks = {}) {
    const Wish wish{&file, std::move(chunks)};
    return RunQuery(*mirror_, kTable, {&wish, 1}).value().chunks;
  }
  Result<std::unique_ptr<Admission>> Begin(const format::TestFile& file) {
    return mirror_->Begin({file.AllChunks(kTable)});
  }
  uint64_t Lacking(const format::TestFile& file) {
    const format::FileChunks all = file.AllChunks(kTable);
    return mirror_->Examine({&all, 1}).lacking.chunks;
  }
  uint64_t HeldChunks() { return mirror_->usage().held.chunks; }

  Path PathOf(const format::TestFile& file) const {
    return options_.folder / "mirror" / (kTable + "." + file.footer->id().Hex());
  }
  uint64_t SparseBytes() { return AllocatedBytes(disk_, options_.folder / "mirror"); }
  uint64_t FolderBytes() { return AllocatedBytes(disk_, options_.folder); }
  void Overwrite(const Path& path, uint64_t offset, const std::string& bytes) {
    ASSERT_OK(disk_.Open(path, OpenMode::kWrite).value()->Write(offset, bytes));
  }

  FileSystem& disk_ = PosixFileSystem();
  ScratchDirectory scratch_;
  Options options_;
  std::unique_ptr<Mirror> mirror_;
};

}  // namespace lacuna::mirror
