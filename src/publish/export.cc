#include "publish/export.h"

#include <algorithm>
#include <atomic>
#include <fstream>
#include <set>
#include <vector>

#include "base/parallel.h"
#include "base/text.h"
#include "publish/columns/partition.h"
#include "publish/head/download.h"
#include "publish/input/input_files.h"

namespace lacuna::publish {
namespace {

using format::Column;
using format::FileEntry;

constexpr std::string_view kUnfinishedFolder = ".lacuna-export";

// Whether readers that understand `column=value` folders would get just the version's values from
// the files' names. That takes the same folders for every file, and types that they would infer.
// Readers disagree on how a null or a timestamp is spelt, and on whether 97.5 is a number.
bool FoldersSuffice(const format::Root& root, std::span<const FileEntry> files) {
  if (files.empty()) return false;
  const std::vector<format::PartitionValue>& first = files.front().partition;
  for (const FileEntry& file : files) {
    const auto named = PartitionOf(file.name);
    const auto column = &format::PartitionValue::column;
    if (!named.ok() || *named != file.partition ||
        !std::ranges::equal(file.partition, first, {}, column, column)) {
      return false;
    }
  }
  for (size_t i = 0; i < first.size(); ++i) {
    const Column* column = format::FindColumn(root.columns, first[i].column);
    std::vector<std::string_view> texts;
    for (const FileEntry& file : files) {
      if (column == nullptr || file.PartitionValueOf(*column) != &file.partition[i]) return false;
      const std::optional<std::string>& text = file.partition[i].text;
      if (!text || text->empty() || ToLower(*text) == "null") return false;
      texts.emplace_back(*text);
    }
    const bool agreed =
        column->type == "BIGINT" || column->type == "DATE" || column->type == "VARCHAR";
    if (!agreed || InferPartitionType(texts) != column->type) return false;
  }
  return true;
}

class Exporter {
 public:
  Exporter(Table& table, const format::Root& root, std::span<const FileEntry> files, Path folder,
           const Rewriter& rewrite)
      : table_(table),
        root_(root),
        folder_(std::move(folder)),
        rewrite_(rewrite),
        keep_folders_(FoldersSuffice(root, files)) {}

  // Without this a reader would take a folder for a column that the file has, or should not have.
  Path PathOf(const FileEntry& file) const {
    std::string folders = file.name.substr(0, file.name.rfind('/') + 1);
    if (!keep_folders_) std::ranges::replace(folders, '=', '-');
    return folder_ / folders / Path(file.name).filename();
  }

  Status Write(const FileEntry& file) const {
    LACUNA_ASSIGN(const std::vector<format::FooterPtr> footers, table_.Footers({&file, 1}));
    const Path path = PathOf(file);
    LACUNA_ASSIGN(const auto copy, Create(path));
    LACUNA_TRY(Download(table_, footers.front(), *copy));
    const std::vector<ExportColumn> columns = ColumnsOf(file, footers.front().get());
    if (AreTheFilesOwn(columns, *footers.front())) return copy->Sync();
    LACUNA_TRY(PosixFileSystem().Remove(path));
    LACUNA_ASSIGN(const format::ByteSource input, format::ByteSource::Of(*copy));
    return rewrite_(&input, columns, path);
  }

  // A version with no files still has columns.
  Status WriteEmpty() const {
    return rewrite_(nullptr, ColumnsOf({}, nullptr), folder_ / "empty.parquet");
  }

 private:
  // These are the user's own files, so their modes follow the umask.
  static Result<std::unique_ptr<File>> Create(const Path& path) {
    std::error_code error;
    std::filesystem::create_directories(path.parent_path(), error);
    if (error) return SystemError(error.value(), "create", path.parent_path());
    if (!std::ofstream(path)) return SystemError(errno, "create", path);
    return PosixFileSystem().Open(path, OpenMode::kWrite);
  }

  std::vector<ExportColumn> ColumnsOf(const FileEntry& file, const format::Footer* footer) const {
    std::vector<ExportColumn> columns = ColumnsOfFile(root_.columns, file, footer);
    // Folders are kept only if none is null.
    if (keep_folders_)
      std::erase_if(columns, [](const auto& column) { return column.constant.has_value(); });
    return columns;
  }

  static bool AreTheFilesOwn(std::span<const ExportColumn> columns, const format::Footer& footer) {
    return std::ranges::equal(
        columns, footer.columns(), [](const ExportColumn& wanted, const format::FileColumn& own) {
          return wanted.source && wanted.name == own.name && wanted.type == own.type;
        });
  }

  Table& table_;
  const format::Root& root_;
  const Path folder_;
  const Rewriter& rewrite_;
  const bool keep_folders_;
};

Status WriteAll(const Exporter& exporter, std::span<const FileEntry> files,
                const Workspace& workspace) {
  if (files.empty()) return exporter.WriteEmpty();
  uint64_t total_bytes = 0;
  std::set<Path> paths;
  std::set<Path> folders;
  for (const FileEntry& file : files) {
    total_bytes += file.size;
    const Path path = exporter.PathOf(file);
    folders.insert(path.parent_path());
    if (!paths.insert(path).second) {
      return Fail(Code::kConflict, Reason::kNameInUse,
                  "'{}' would overwrite another file; export them apart with --prefix", file.name);
    }
  }
  std::atomic<uint64_t> done_bytes = 0;
  LACUNA_TRY(ParallelFor(files.size(), workspace.jobs, [&](size_t i) -> Status {
    if (const Status written = exporter.Write(files[i]); !written.ok()) {
      return WithContext(files[i].name, written.error());
    }
    workspace.progress(done_bytes += files[i].size, total_bytes);
    return {};
  }));
  for (const Path& folder : folders) LACUNA_TRY(PosixFileSystem().SyncDirectory(folder));
  return {};
}

}  // namespace

std::vector<ExportColumn> ColumnsOfFile(std::span<const Column> columns, const FileEntry& file,
                                        const format::Footer* footer) {
  std::vector<ExportColumn> found;
  for (const Column& column : columns) {
    ExportColumn& own = found.emplace_back(column.name, column.type);
    if (const format::PartitionValue* value = file.PartitionValueOf(column))
      own.constant = value->text;
    if (footer != nullptr) own.source = format::SupplyingColumn(file, *footer, column);
    if (own.source) own.source_type = footer->columns()[*own.source].type;
  }
  return found;
}

Status Export(Table& table, const format::Root& root, std::span<const FileEntry> files,
              const Path& folder, const Rewriter& rewrite, const Workspace& workspace) {
  FileSystem& disk = PosixFileSystem();
  const Path unfinished = AbsolutePath(folder) / kUnfinishedFolder;
  if (const auto names = disk.List(folder); names.ok()) {
    if (std::ranges::any_of(*names, [](const auto& name) { return name != kUnfinishedFolder; })) {
      return Fail(Code::kInvalid, Reason::kFolderNotEmpty,
                  "{} is not empty; export to a new folder, so that no other rows mix with the "
                  "version's",
                  folder.string());
    }
  }
  std::error_code error;
  std::filesystem::remove_all(unfinished, error);  // What a killed export left.
  std::filesystem::create_directories(unfinished, error);
  if (error) return SystemError(error.value(), "create", folder);

  Status written = WriteAll({table, root, files, unfinished, rewrite}, files, workspace);
  if (!written.ok()) {
    std::filesystem::remove_all(unfinished, error);
    return written;
  }
  LACUNA_ASSIGN(const std::vector<std::string> names, disk.List(unfinished));
  for (const std::string& name : names) LACUNA_TRY(disk.Rename(unfinished / name, folder / name));
  LACUNA_TRY(disk.Remove(unfinished));
  return disk.SyncDirectory(folder);
}

}  // namespace lacuna::publish
