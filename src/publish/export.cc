#include "publish/export.h"

#include <arrow/buffer.h>
#include <arrow/io/memory.h>
#include <arrow/ipc/dictionary.h>
#include <arrow/ipc/reader.h>
#include <arrow/type.h>
#include <arrow/util/key_value_metadata.h>
#include <fcntl.h>
#include <parquet/arrow/schema.h>
#include <parquet/metadata.h>
#include <parquet/properties.h>
#include <parquet/statistics.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <fstream>
#include <map>
#include <set>
#include <vector>

#include "base/bytes.h"
#include "base/parallel.h"
#include "format/parquet/fields.h"
#include "format/parquet/thrift.h"
#include "mend/reencode.h"
#include "mend/without_columns.h"
#include "publish/export/export_paths.h"
#include "publish/export/export_stamp.h"
#include "publish/export/live_files.h"
#include "publish/export/wide_differences.h"
#include "publish/input/input_files.h"
#include "publish/merge/export_metadata.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;

constexpr std::string_view kUnfinishedFolder = ".lacuna-export";
// It is there from before the first file until after the last, so that readers fail on a part of
// them.
constexpr std::string_view kWarningFile = "0-unfinished-export.parquet";
// A new volume has it.
constexpr std::string_view kFileSystemsFolder = "lost+found";
// In the footer of a file that is written again, and so has no seal to show that it was exported.
constexpr std::string_view kExportMark = "export";
constexpr std::string_view kEmptyFile = "empty.parquet";

// Polars takes a date64 for a time, and the milliseconds that stand for seconds for seconds. It
// fails on a list view, and on a zone that is no whole number of hours.
bool DeclaresWhatPolarsMisreads(const parquet::FileMetaData& metadata) {
  const auto& notes = metadata.key_value_metadata();
  if (!notes || !notes->Contains("ARROW:schema")) return false;
  arrow::io::BufferReader declared(
      arrow::Buffer::FromString(Base64Decode(*notes->Get("ARROW:schema")).value_or("")));
  arrow::ipc::DictionaryMemo dictionaries;
  const auto schema = arrow::ipc::ReadSchema(&declared, &dictionaries);
  if (!schema.ok()) return false;
  const std::string types = (*schema)->ToString();
  constexpr std::array kMarks = {"date64[ms]", "time32[s]", "list_view<", ":30]", ":45]"};
  return std::ranges::any_of(
      kMarks, [&](const char* mark) { return types.find(mark) != std::string::npos; });
}

// Arrow's readers take INT96 as nanoseconds, which end in 2262. Nested columns have no bounds.
bool MayHaveFarInt96(const format::Footer& footer) {
  const auto is_near = [](const std::optional<format::Value>& end) {
    const auto* nanos = end ? std::get_if<format::Int128>(&*end) : nullptr;
    return nanos != nullptr && *nanos > INT64_MIN && *nanos < INT64_MAX;
  };
  const auto is_int96 = [](std::string_view element) {
    return std::ranges::any_of(format::thrift::Fields(element), [](const auto& field) {
      return field.id == format::schema_element::kType &&
             format::thrift::Integer(field) == parquet::Type::INT96;
    });
  };
  for (uint32_t column = 0; column < footer.columns().size(); ++column) {
    if (std::ranges::none_of(footer.column_schema_thrift(column), is_int96)) continue;
    for (const format::Bounds& bounds : footer.bounds(column)) {
      if (bounds.may_have_value && (!is_near(bounds.min) || !is_near(bounds.max))) return true;
    }
  }
  return false;
}

bool IsCode(parquet::Encoding::type encoding) {
  return encoding == parquet::Encoding::RLE_DICTIONARY ||
         encoding == parquet::Encoding::PLAIN_DICTIONARY;
}

bool HasOnlyDictionaryCodes(const parquet::FileMetaData& metadata, int leaf) {
  const auto is_plain = [](const parquet::PageEncodingStats& pages) {
    return pages.page_type != parquet::PageType::DICTIONARY_PAGE && !IsCode(pages.encoding);
  };
  for (int i = 0; i < metadata.num_row_groups(); ++i) {
    const auto group = metadata.RowGroup(i);
    const auto chunk = group->ColumnChunk(leaf);
    if (std::ranges::none_of(chunk->encodings(), IsCode) ||
        std::ranges::any_of(chunk->encoding_stats(), is_plain)) {
      return false;
    }
  }
  return true;
}

// Polars takes JSON for text if the file declares Arrow's types, and else for bytes. It notes its
// own categories on their field, and then reads only a dictionary's codes: nothing if there are
// other pages.
std::optional<std::string> TypesOnlyPolarsSees(const parquet::FileMetaData& metadata) {
  const auto& notes = metadata.key_value_metadata();
  if (!notes || !notes->Contains("ARROW:schema")) return "";
  parquet::arrow::SchemaManifest manifest;
  const arrow::Status read = parquet::arrow::SchemaManifest::Make(
      metadata.schema(), notes, parquet::ArrowReaderProperties(), &manifest);
  if (!read.ok()) return "";
  std::string types;
  for (int leaf = 0; leaf < metadata.num_columns(); ++leaf) {
    if (metadata.schema()->Column(leaf)->logical_type()->is_JSON()) types += "\nJSON as text";
    const parquet::arrow::SchemaField* own = nullptr;
    if (!manifest.GetColumnField(leaf, &own).ok() || !own->field->metadata()) continue;
    for (const auto& [key, value] : own->field->metadata()->sorted_pairs()) {
      if (!key.starts_with("_PL_CATEGORICAL") && !key.starts_with("_PL_ENUM")) continue;
      if (!HasOnlyDictionaryCodes(metadata, leaf)) return std::nullopt;
      types += std::format("\n{} {}", leaf, value);
    }
  }
  return types;
}

// The columns' types as Arrow's readers see them. They tell apart what Lacuna's types don't, such
// as units of time, and they take one file's types for all. Empty if they can't read the footer,
// and nothing if one of them may get other values from the file.
std::optional<std::string> TypesForOthers(std::string_view file_metadata) {
  try {
    auto length = static_cast<uint32_t>(file_metadata.size());
    const auto metadata = parquet::FileMetaData::Make(file_metadata.data(), &length);
    if (DeclaresWhatPolarsMisreads(*metadata)) return std::nullopt;
    std::shared_ptr<arrow::Schema> schema;
    const arrow::Status read =
        parquet::arrow::FromParquetSchema(metadata->schema(), parquet::ArrowReaderProperties(),
                                          metadata->key_value_metadata(), &schema);
    std::string types = read.ok() ? schema->ToString() : "";
    // Readers mix these layouts of one type, as pyarrow and Polars write them.
    for (const std::string_view layout : {"large_", "_view"}) {
      for (size_t at = 0; (at = types.find(layout, at)) != std::string::npos;)
        types.erase(at, layout.size());
    }
    const std::optional<std::string> more = TypesOnlyPolarsSees(*metadata);
    return more ? std::optional(types + *more) : std::nullopt;
  } catch (const std::exception&) {
    return "";
  }
}

class Exporter {
 public:
  Exporter(Table& table, const format::Root& root, std::span<const FileEntry> files,
           const ExportTarget& target, const Rewriter& rewrite, const Workspace& workspace)
      : root_(root),
        files_(files),
        folder_(target.folder),
        rewrite_(rewrite),
        workspace_(workspace),
        keep_folders_(!target.values_in_files && FoldersSuffice(root, files) &&
                      !ReadersMistakeFolders(root, files)),
        metadata_(workspace),
        live_(table, files, folder_, workspace) {}

  Status WriteAll() {
    if (files_.empty()) return WriteEmpty();
    LACUNA_TRY(live_.Prepare(root_, keep_folders_, rewrite_));
    files_ = live_.files();
    const std::vector<std::string> paths = ExportPaths(files_, keep_folders_);
    LACUNA_ASSIGN(const std::vector<bool> copied, ChooseCopies());
    uint64_t total_bytes = 0;
    for (const FileEntry& file : files_) total_bytes += file.size;
    std::atomic<uint64_t> done_bytes = 0;
    LACUNA_TRY(ParallelFor(files_.size(), workspace_.jobs, [&](size_t i) -> Status {
      if (const Status written = Write(i, paths[i], copied[i]); !written.ok())
        return WithContext(files_[i].name, written.error());
      workspace_.progress(done_bytes += files_[i].size, total_bytes);
      return {};
    }));
    std::set<Path> folders;
    const auto [seconds, nanos] = std::ldiv(NewExportStamp(), std::nano::den);
    const std::array<timespec, 2> stamp = {{{0, UTIME_OMIT}, {seconds, nanos}}};
    for (const Path path : paths) {
      // Where a file system refuses this, a publish of these files only has more to ask.
      std::ignore = ::utimensat(AT_FDCWD, (folder_ / path).c_str(), stamp.data(), 0);
      for (Path folder = path.parent_path(); !folder.empty(); folder = folder.parent_path())
        folders.insert(folder_ / folder);
    }
    for (const Path& folder : folders) LACUNA_TRY(PosixFileSystem().SyncDirectory(folder));
    return {};
  }

 private:
  // A version with no files still has columns.
  Status WriteEmpty() {
    const FileEntry none;
    LACUNA_ASSIGN(const auto output, Create(folder_ / kEmptyFile));
    LACUNA_TRY(
        rewrite_(nullptr, ColumnsOf(files_.empty() ? none : files_.front(), nullptr), *output, ""));
    return metadata_.Carry(nullptr, {}, *output);
  }

  // Every file must end up with the same types: their own if they all agree, or else the
  // rewriter's.
  Result<std::vector<bool>> ChooseCopies() {
    std::vector<std::optional<Digest>> types(files_.size());
    LACUNA_TRY(ParallelFor(files_.size(), workspace_.jobs, [&](size_t i) -> Status {
      LACUNA_ASSIGN(const format::FooterPtr live, live_.FooterOf(i));
      const format::Footer& footer = *live;
      const std::vector<format::ExportColumn> columns = ColumnsOf(live_.EntryOf(i), &footer);
      metadata_.Survey(footer, columns);
      if (!AreTheFilesOwn(columns, footer) || MayHaveFarInt96(footer)) return {};
      // A copy would pass, in any table, for its original, which has the dropped columns too.
      if (!mend::LeftOutOf(footer).empty() && mend::SourceOf(footer) != footer.id()) return {};
      LACUNA_ASSIGN(const bool is_wide, HasWideDifferences(live, i));
      if (is_wide) return {};
      if (const auto seen = TypesForOthers(footer.file_metadata_thrift())) types[i] = Sha256(*seen);
      return {};
    }));
    std::optional<Digest> common = types.front();
    if (!common || std::ranges::count(types, common) != std::ssize(types)) {
      LACUNA_ASSIGN(common, RewrittenTypes());
    }
    std::vector<bool> copied(files_.size());
    for (size_t i = 0; i < types.size(); ++i) copied[i] = types[i] == common;
    return copied;
  }

  Result<bool> HasWideDifferences(const format::FooterPtr& footer, size_t index) const {
    const WideDifferences known = WideDifferencesOf(*footer);
    if (known != WideDifferences::kUnknown) return known == WideDifferences::kLikely;
    const Path path = folder_ / std::format(".{}.tried", index);
    LACUNA_ASSIGN(const auto copy, Create(path));
    LACUNA_TRY(live_.Copy(index, footer, *copy));
    const bool is_wide = !ArrowReadsDifferences(path);
    LACUNA_TRY(PosixFileSystem().Remove(path));
    return is_wide;
  }

  Result<Digest> RewrittenTypes() {
    LACUNA_TRY(WriteEmpty());
    LACUNA_ASSIGN(const auto file, PosixFileSystem().Open(folder_ / kEmptyFile, OpenMode::kRead));
    LACUNA_ASSIGN(const FileInfo info, file->Stat());
    LACUNA_ASSIGN(const std::string bytes, file->ReadString(0, info.size));
    LACUNA_TRY(PosixFileSystem().Remove(folder_ / kEmptyFile));
    const std::string_view whole = bytes;
    const uint32_t length = ByteReader(whole.substr(whole.size() - 8)).U32();
    return Sha256(TypesForOthers(whole.substr(whole.size() - 8 - length, length)).value_or(""));
  }

  Status Write(size_t index, const std::string& name, bool as_it_is) {
    LACUNA_ASSIGN(const format::FooterPtr live, live_.FooterOf(index));
    const format::Footer& footer = *live;
    const Path path = folder_ / name;
    LACUNA_ASSIGN(std::unique_ptr<File> copy, Create(path));
    LACUNA_TRY(live_.Copy(index, live, *copy));
    LACUNA_TRY(live_.Release(index));
    if (!as_it_is) {
      LACUNA_TRY(PosixFileSystem().Remove(path));
      LACUNA_ASSIGN(const format::ByteSource input, format::ByteSource::Of(*copy));
      const std::vector<format::ExportColumn> columns = ColumnsOf(live_.EntryOf(index), &footer);
      LACUNA_ASSIGN(const auto output, Create(path));
      LACUNA_TRY(rewrite_(&input, columns, *output, kExportMark));
      return metadata_.Carry(&footer, columns, *output);
    }
    LACUNA_TRY(Unsplit(live, path, copy));
    return copy->Sync();
  }

  // Replaces `copy`, which is at `path`, if it has split floats.
  static Status Unsplit(const format::FooterPtr& footer, const Path& path,
                        std::unique_ptr<File>& copy) {
    const auto replace = [&]() -> Result<std::unique_ptr<File>> {
      LACUNA_TRY(PosixFileSystem().Remove(path));
      return Create(path);
    };
    LACUNA_ASSIGN(const format::ByteSource stored, format::ByteSource::Of(*copy));
    LACUNA_ASSIGN(const auto plain, mend::WithoutSplits(stored, *footer, replace));
    if (!plain) return {};
    LACUNA_ASSIGN(std::unique_ptr<File> file, replace());
    LACUNA_TRY(WriteSealed({plain->bytes, plain->footer}, *file));
    copy = std::move(file);
    return {};
  }

  // These are the user's own files, so their modes follow the umask.
  static Result<std::unique_ptr<File>> Create(const Path& path) {
    std::error_code error;
    std::filesystem::create_directories(path.parent_path(), error);
    if (error) return SystemError(error.value(), "create", path.parent_path());
    if (!std::ofstream(path)) return SystemError(errno, "create", path);
    return PosixFileSystem().Open(path, OpenMode::kWrite);
  }

  std::vector<format::ExportColumn> ColumnsOf(const FileEntry& file,
                                              const format::Footer* footer) const {
    std::vector<format::ExportColumn> columns = format::ColumnsOfFile(root_.columns, file, footer);
    // Folders are kept only if none is null.
    if (keep_folders_)
      std::erase_if(columns, [](const auto& column) { return column.constant.has_value(); });
    return columns;
  }

  static bool AreTheFilesOwn(std::span<const format::ExportColumn> columns,
                             const format::Footer& footer) {
    if (columns.size() != footer.columns().size()) return false;
    for (uint32_t i = 0; i < columns.size(); ++i) {
      const format::FileColumn& own = footer.columns()[i];
      if (columns[i].source != i || columns[i].name != own.name || columns[i].type != own.type)
        return false;
    }
    return true;
  }

  const format::Root& root_;
  std::span<const FileEntry> files_;
  const Path folder_;
  const Rewriter& rewrite_;
  const Workspace& workspace_;
  const bool keep_folders_;
  ExportMetadata metadata_;
  LiveFiles live_;
};

}  // namespace

Status Export(Table& table, const format::Root& root, std::span<const FileEntry> files,
              const ExportTarget& target, const Rewriter& rewrite, const Workspace& workspace) {
  const Path& folder = target.folder;
  FileSystem& disk = PosixFileSystem();
  const Path unfinished = AbsolutePath(folder) / kUnfinishedFolder;
  std::error_code error;
  std::vector<Path> new_folders;
  for (Path one = unfinished.parent_path(); !std::filesystem::exists(one, error) && !error;
       one = one.parent_path()) {
    new_folders.push_back(one);
  }
  std::filesystem::create_directories(folder, error);
  if (error) return SystemError(error.value(), "create", folder);
  LACUNA_ASSIGN(const auto lock, disk.Open(folder, OpenMode::kRead));
  // Some network file systems can't lock a folder.
  if (const Status locked = lock->Lock(); !locked.ok() && locked.error().code == Code::kConflict) {
    return Fail(Code::kConflict, Reason::kFolderNotEmpty,
                "another export is writing to {}; wait for it, or use another folder",
                folder.string());
  }
  if (const auto names = disk.List(folder); names.ok()) {
    const bool has_files = std::ranges::any_of(*names, [](const auto& name) {
      return name != kUnfinishedFolder && name != kFileSystemsFolder && name != kWarningFile;
    });
    if (has_files && std::ranges::find(*names, kWarningFile) != names->end()) {
      return Fail(Code::kInvalid, Reason::kFolderNotEmpty,
                  "{} has part of an export that was cut short; delete it, and export again",
                  folder.string());
    }
    if (has_files) {
      return Fail(Code::kInvalid, Reason::kFolderNotEmpty,
                  "{} is not empty; export to a new folder, so that no other rows mix with the "
                  "version's",
                  folder.string());
    }
  }
  std::filesystem::remove_all(unfinished, error);  // What a killed export left.
  std::filesystem::create_directories(unfinished, error);
  if (error) return SystemError(error.value(), "create", folder);
  LACUNA_TRY(disk.WriteFile(unfinished / kWarningFile, "This export was cut short.\n"));
  LACUNA_TRY(disk.Rename(unfinished / kWarningFile, folder / kWarningFile));
  LACUNA_TRY(disk.SyncDirectory(folder));

  Status written =
      Exporter(table, root, files, {unfinished, target.values_in_files}, rewrite, workspace)
          .WriteAll();
  if (!written.ok()) {
    std::filesystem::remove_all(unfinished, error);
    if (!error) std::ignore = disk.Remove(folder / kWarningFile);
    return written;
  }
  LACUNA_ASSIGN(const std::vector<std::string> names, disk.List(unfinished));
  for (const std::string& name : names) LACUNA_TRY(disk.Rename(unfinished / name, folder / name));
  LACUNA_TRY(disk.SyncDirectory(folder));
  if (std::ranges::count(names, kWarningFile) == 0) LACUNA_TRY(disk.Remove(folder / kWarningFile));
  LACUNA_TRY(disk.Remove(unfinished));
  LACUNA_TRY(disk.SyncDirectory(folder));
  for (const Path& made : new_folders) LACUNA_TRY(disk.SyncDirectory(made.parent_path()));
  return {};
}

}  // namespace lacuna::publish
