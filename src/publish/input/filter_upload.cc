#include "publish/input/filter_upload.h"

#include <algorithm>
#include <functional>
#include <memory>
#include <utility>

#include "base/mutex.h"
#include "base/temporary.h"
#include "format/file_check.h"
#include "format/filter_writer.h"
#include "publish/input/upload.h"

namespace lacuna::publish {
namespace {

// Bytes one after another: the first few megabytes in memory, and the rest in a file. Thread-safe.
class Spool {
 public:
  explicit Spool(Path folder) : folder_(std::move(folder)) {}

  format::KeepBytes Keeper() { return std::bind_front(&Spool::Add, this); }
  format::ByteSource Part(uint64_t start, uint64_t size) {
    return {size, [this, start](uint64_t at, std::span<char> to) { return Read(start + at, to); }};
  }

 private:
  static constexpr size_t kMemoryBytesMax = size_t{4} << 20;

  Result<format::ByteSource> Add(std::string_view bytes) {
    const MutexLock lock(mutex_);
    if (!rest_ && first_.size() + bytes.size() <= kMemoryBytesMax) {
      first_ += bytes;
    } else {
      if (!rest_) {
        LACUNA_ASSIGN(rest_, OpenTemporary(folder_));
      }
      LACUNA_TRY(rest_->Write(size_ - first_.size(), bytes));
    }
    return Part(std::exchange(size_, size_ + bytes.size()), bytes.size());
  }

  Status Read(uint64_t offset, std::span<char> to) {
    const MutexLock lock(mutex_);
    const size_t copied = offset < first_.size() ? first_.copy(to.data(), to.size(), offset) : 0;
    if (copied == to.size()) return {};
    return rest_->Read(offset + copied - first_.size(), to.subspan(copied));
  }

  const Path folder_;
  Mutex mutex_;
  std::string first_ LACUNA_GUARDED_BY(mutex_);
  std::unique_ptr<File> rest_ LACUNA_GUARDED_BY(mutex_);
  uint64_t size_ LACUNA_GUARDED_BY(mutex_) = 0;
};

// Its footer is null if no column is worth it.
Result<format::WrittenFilters> Make(const format::SealedFile& file, size_t threads_max,
                                    const Workspace& workspace, Spool& out) {
  Spool blooms(workspace.temp_dir);
  LACUNA_ASSIGN(const auto columns, workspace.make_blooms(file, threads_max, blooms.Keeper()));
  if (columns.empty()) return format::WrittenFilters();
  return format::WriteFilterFile(*file.footer, columns, out.Keeper());
}

}  // namespace

Result<std::optional<format::FilterFile>> UploadFilters(Table& table,
                                                        const format::SealedFile& file,
                                                        size_t threads_max,
                                                        const Workspace& workspace) {
  return UploadFilters(table, MakeFilters(file, threads_max, workspace));
}

std::optional<MadeFilters> MakeFilters(const format::SealedFile& file, size_t threads_max,
                                       const Workspace& workspace) {
  if (!workspace.make_blooms) return std::nullopt;
  const auto bytes = std::make_shared<Spool>(workspace.temp_dir);
  const Result<format::WrittenFilters> written = Make(file, threads_max, workspace, *bytes);
  if (!written.ok()) workspace.note("a file gets no Bloom filters: " + written.error().message);
  if (!written.ok() || !written->footer) return std::nullopt;
  const uint64_t size = written->footer->footer_offset();
  const auto read = [bytes, size](uint64_t offset, std::span<char> to) {
    return bytes->Part(0, size).read(offset, to);
  };
  return MadeFilters{{{size, read}, written->footer}, written->described};
}

Result<std::optional<format::FilterFile>> UploadFilters(Table& table,
                                                        const std::optional<MadeFilters>& filters) {
  if (!filters) return std::nullopt;
  LACUNA_TRY(Upload(table, filters->file.bytes, *filters->file.footer));
  return filters->described;
}

Result<StoredFile> UploadWithFilters(Table& table, const format::SealedFile& file,
                                     size_t threads_max, const Workspace& workspace) {
  LACUNA_TRY(Upload(table, file.bytes, *file.footer));
  StoredFile stored{file.footer};
  LACUNA_ASSIGN(stored.filters, UploadFilters(table, file, threads_max, workspace));
  return stored;
}

Result<std::string> RemakeFilterFile(const Digest& filters, const File& file, const Digest& id,
                                     const Workspace& workspace) {
  LACUNA_ASSIGN(const format::ByteSource bytes, format::ByteSource::Of(file));
  LACUNA_ASSIGN(const format::FooterPtr footer, format::ReadFooter(bytes, id));
  Spool out(workspace.temp_dir);
  LACUNA_ASSIGN(const format::WrittenFilters written, Make({bytes, footer}, 1, workspace, out));
  if (written.footer && written.footer->id() == filters) {
    const uint64_t size = written.footer->footer_offset();
    LACUNA_ASSIGN(const std::string data, out.Part(0, size).ReadString(0, size));
    return data + written.footer->bytes();
  }
  return Fail(Code::kCorrupt, Reason::kHashMismatch,
              "file {} does not give its filter file {} again", id.Hex(), filters.Hex());
}

}  // namespace lacuna::publish
