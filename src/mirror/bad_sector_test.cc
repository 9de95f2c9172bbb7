#include <gtest/gtest.h>

#include <cerrno>
#include <utility>

#include "mirror/fixture_testing.h"

namespace lacuna::mirror {
namespace {

// The real disk, on which the last byte of one file can't be read until that file is removed.
class DiskWithBadSector final : public FileSystem {
 public:
  explicit DiskWithBadSector(Path bad) : bad_(std::move(bad)) {}

  Result<std::unique_ptr<File>> Open(const Path& path, OpenMode mode) override {
    LACUNA_ASSIGN(std::unique_ptr<File> file, real_.Open(path, mode));
    if (path != bad_ || removed_) return file;
    return std::unique_ptr<File>(std::make_unique<BadFile>(std::move(file)));
  }
  Status Remove(const Path& path) override {
    if (path == bad_) removed_ = true;
    return real_.Remove(path);
  }
  Result<FileInfo> Stat(const Path& path) override { return real_.Stat(path); }
  Result<std::vector<std::string>> List(const Path& path) override { return real_.List(path); }
  Status MakeDirectory(const Path& path) override { return real_.MakeDirectory(path); }
  Status Rename(const Path& from, const Path& to) override { return real_.Rename(from, to); }
  Status SyncDirectory(const Path& path) override { return real_.SyncDirectory(path); }
  Result<DiskSpace> Space(const Path& path) override { return real_.Space(path); }
  const char* SqliteVfs() override { return nullptr; }

 private:
  class BadFile final : public File {
   public:
    explicit BadFile(std::unique_ptr<File> file) : file_(std::move(file)) {}
    Status Read(uint64_t offset, std::span<char> buffer) const override {
      if (offset + buffer.size() < file_->Stat().value().size) return file_->Read(offset, buffer);
      return SystemError(EIO, "read", "the file");
    }
    Status Write(uint64_t at, std::string_view bytes) override { return file_->Write(at, bytes); }
    Status Resize(uint64_t size) override { return file_->Resize(size); }
    Status PunchHole(uint64_t at, uint64_t length) override { return file_->PunchHole(at, length); }
    void StartWriteBack(uint64_t /*at*/, uint64_t /*length*/) override {}
    Status Sync() override { return file_->Sync(); }
    Status Lock() override { return file_->Lock(); }
    Result<FileInfo> Stat() const override { return file_->Stat(); }

   private:
    const std::unique_ptr<File> file_;
  };

  FileSystem& real_ = PosixFileSystem();
  const Path bad_;
  std::atomic<bool> removed_ = false;
};

using BadSectorTest = MirrorFixture;

TEST_F(BadSectorTest, AtTheEndOfAFileCostsOneFetchOfIt) {
  const format::TestFile file = File(0);
  Fetches(file);
  mirror_.reset();
  DiskWithBadSector disk(PathOf(file));
  mirror_ = Mirror::Open(disk, options_).value();
  const Result<VerifyReport> report = mirror_->Verify();
  EXPECT_TRUE(report.ok() && report->damaged_files == 1);
  EXPECT_EQ(Fetches(file), kChunks);
  EXPECT_EQ(Fetches(file), 0);
  mirror_.reset();
}

}  // namespace
}  // namespace lacuna::mirror
