#include "query/inspect/output_files.h"

#include <format>
#include <string_view>
#include <utility>

#include "duckdb/common/file_system.hpp"

namespace lacuna::query {
namespace {

constexpr std::string_view kPrefix = "lacuna-output-";

struct OutputHandle : duckdb::FileHandle {
  using FileHandle::FileHandle;
  void Close() override {}

  File* file = duckdb::cast_uint64_to_pointer<File>(std::stoull(path.substr(kPrefix.size())));
  uint64_t size = 0;
};

class OutputFileSystem : public duckdb::FileSystem {
 public:
  using Opener = duckdb::optional_ptr<duckdb::FileOpener>;

  std::string GetName() const override { return std::string(kPrefix); }
  bool CanHandleFile(const std::string& path) override { return path.starts_with(kPrefix); }
  bool FileExists(const std::string& /*path*/, Opener /*opener*/) override { return false; }
  duckdb::unique_ptr<duckdb::FileHandle> OpenFile(const std::string& path,
                                                  duckdb::FileOpenFlags flags,
                                                  Opener /*opener*/) override {
    return duckdb::make_uniq<OutputHandle>(*this, path, flags);
  }
  int64_t GetFileSize(duckdb::FileHandle& handle) override {
    return static_cast<int64_t>(handle.Cast<OutputHandle>().size);
  }
  using FileSystem::Write;
  int64_t Write(duckdb::FileHandle& handle, void* buffer, int64_t count) override {
    auto& output = handle.Cast<OutputHandle>();
    const std::string_view bytes(static_cast<const char*>(buffer), count);
    const Status status =
        output.file->Write(std::exchange(output.size, output.size + count), bytes);
    if (!status.ok()) throw duckdb::IOException("%s", status.error().message);
    return count;
  }
  void FileSync(duckdb::FileHandle& /*handle*/) override {}  // That is for the file's owner.
};

}  // namespace

void RegisterOutputFiles(duckdb::DatabaseInstance& database) {
  database.GetFileSystem().RegisterSubSystem(duckdb::make_uniq<OutputFileSystem>());
}

std::string PathForEngine(File& file) {
  return std::format("{}{}", kPrefix, duckdb::cast_pointer_to_uint64(&file));
}

}  // namespace lacuna::query
