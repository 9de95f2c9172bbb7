#include "publish/input/input_files.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <set>
#include <unordered_map>
#include <utility>

#include "base/hash.h"
#include "base/text.h"
#include "format/columns/partition.h"

namespace lacuna::publish {
namespace {

constexpr std::array<std::string_view, 4> kParquetExtensions = {".parquet", ".parq", ".pq", ".pqt"};
// A hidden folder may be a whole file system's snapshots, and is searched only to write a note.
constexpr size_t kHiddenEntriesMax = 10'000;
constexpr int kListingsMax = 5;

int64_t Nanos(const timespec& time) { return (time.tv_sec * 1'000'000'000) + time.tv_nsec; }

FileStamp StampOf(const struct stat& info) {
  return {info.st_ino, static_cast<uint64_t>(info.st_size), Nanos(info.st_mtim),
          Nanos(info.st_ctim)};
}

Result<struct stat> StatOf(const Path& path) {
  struct stat info{};
  if (::stat(path.c_str(), &info) != 0) return SystemError(errno, "read", path);
  return info;
}

Result<bool> FileStartsAsParquet(const Path& path) {
  LACUNA_ASSIGN(const auto file, PosixFileSystem().Open(path, OpenMode::kRead));
  return StartsAsParquet(*file);
}

// Hive and Athena write files with no extension at all. One with another extension, such as
// "a.parquet.tmp" or "a.parquet.bak", is someone's working copy.
Result<bool> LooksLikeParquet(const Path& path, uint64_t size) {
  if (IsNamedAsParquet(path)) return true;
  return path.has_extension() || size < 4 ? false : FileStartsAsParquet(path);
}

// Whether it may have been such a copy, and has gone since its folder was listed. A link that leads
// nowhere has not gone, and may be a folder that is not mounted.
bool WasWorkingCopy(const Path& path, const Error& error) {
  std::error_code gone;
  return error.code == Code::kNotFound && !IsNamedAsParquet(path) &&
         !std::filesystem::is_symlink(path, gone);
}

// Summaries of other files' footers have no rows to miss. macOS's "._a.parquet" is not Parquet.
bool HasRowsToMiss(const Path& path) {
  std::error_code ignored;
  if (path.filename() == "_metadata" || path.filename() == "_common_metadata" ||
      (path.has_extension() && !IsNamedAsParquet(path)) ||
      !std::filesystem::is_regular_file(path, ignored)) {
    return false;
  }
  const Result<bool> parquet = FileStartsAsParquet(path);
  return parquet.ok() && *parquet;
}

struct Entry {
  enum class Kind : uint8_t { kFolder, kParquet, kHidden, kOther };
  Path path;
  Kind kind = Kind::kHidden;
  struct stat info{};
};

Result<Entry> Examine(const Path& path) {
  const std::string last = path.filename().string();
  if (IsHidden(last, true)) return Entry{path};
  LACUNA_ASSIGN(const struct stat info, StatOf(path));
  if (S_ISDIR(info.st_mode)) return Entry{path, Entry::Kind::kFolder, info};
  if (IsHidden(last, false) || !S_ISREG(info.st_mode)) return Entry{path};
  LACUNA_ASSIGN(const bool parquet, LooksLikeParquet(path, static_cast<uint64_t>(info.st_size)));
  return Entry{path, parquet ? Entry::Kind::kParquet : Entry::Kind::kOther, info};
}

// What goes meanwhile without an extension may be one of Hive's files, or a
// subfolder, that has got another name, so the folder is then listed again.
Result<std::vector<Entry>> ListEntries(const Path& folder) {
  std::vector<Entry> entries;
  bool is_whole = false;
  for (int count = 0; count < kListingsMax && !is_whole; ++count) {
    LACUNA_ASSIGN(std::vector<std::string> names, PosixFileSystem().List(folder));
    std::ranges::sort(names);
    entries.clear();
    is_whole = true;
    for (const std::string& name : names) {
      const Path path = folder / name;
      Result<Entry> entry = Examine(path);
      if (!entry.ok() && !WasWorkingCopy(path, entry.error())) return entry.error();
      is_whole = is_whole && (entry.ok() || path.has_extension());
      if (entry.ok()) entries.push_back(*std::move(entry));
    }
  }
  return entries;
}

class Finder {
 public:
  Finder(Path base, AfterPoint reading) : base_(std::move(base)), reading_(reading) {}

  Status AddPath(const Path& path) {
    LACUNA_ASSIGN(const struct stat info, StatOf(path));
    if (S_ISREG(info.st_mode))
      return AddFile({path, AbsolutePath(path), path.filename(), StampOf(info)});
    if (!S_ISDIR(info.st_mode)) {
      return Fail(Code::kInvalid, Reason::kNotAFile, "{} is neither a file nor a folder",
                  path.string());
    }
    listed_.clear();
    LACUNA_TRY(AddFolder(path, {}, info));
    PutInOrder(listed_, reading_);
    for (InputFile& file : listed_) LACUNA_TRY(AddFile(std::move(file)));
    if (!listed_.empty()) return {};
    return Fail(Code::kInvalid, Reason::kNoFiles,
                "there is no Parquet file in {}; name a file itself to publish it whatever it is "
                "called",
                path.string());
  }

  FoundFiles Take() { return std::move(found_); }

 private:
  Status AddFolder(const Path& folder, const Path& prefix, const struct stat& info) {
    const std::pair identity(info.st_dev, info.st_ino);
    if (std::ranges::find(ancestors_, identity) != ancestors_.end()) {
      return Fail(Code::kInvalid, Reason::kFolderLoop,
                  "{} links to a folder above it; remove the link", folder.string());
    }
    ancestors_.push_back(identity);
    LACUNA_ASSIGN(const std::vector<Entry> entries, ListEntries(folder));
    for (const Entry& entry : entries) LACUNA_TRY(AddEntry(entry, prefix / entry.path.filename()));
    ancestors_.pop_back();
    return {};
  }

  Status AddEntry(const Entry& entry, const Path& name) {
    switch (entry.kind) {
      case Entry::Kind::kFolder:
        return AddFolder(entry.path, name, entry.info);
      case Entry::Kind::kParquet:
        listed_.push_back({entry.path, AbsolutePath(entry.path), name, StampOf(entry.info)});
        listed_.back().from_folder = true;
        return {};
      case Entry::Kind::kHidden:
        return PassOver(entry.path);
      case Entry::Kind::kOther:
        found_.ignored.push_back(entry.path);
    }
    return {};
  }

  Status PassOver(const Path& path) {
    if (HasRowsToMiss(path)) found_.hidden.push_back(path);
    std::error_code error;
    std::filesystem::recursive_directory_iterator entry(
        path, std::filesystem::directory_options::skip_permission_denied, error);
    for (size_t count = 0; !error && entry != end(entry) && count < kHiddenEntriesMax; ++count) {
      if (HasRowsToMiss(entry->path())) found_.hidden.push_back(entry->path());
      entry.increment(error);
    }
    return {};
  }

  Status AddFile(InputFile file) {
    if (!base_.empty()) {
      const Path name = file.absolute_path.lexically_relative(AbsolutePath(base_));
      if (name.empty() || *name.begin() == "..") {
        return Fail(Code::kInvalid, Reason::kOutsideBase, "{} is not below --base {}",
                    file.path.string(), base_.string());
      }
      file.name = name;
    }
    const auto [place, added] = places_.emplace(file.name, found_.files.size());
    if (added) {
      found_.files.push_back(std::move(file));
      return {};
    }
    InputFile& first = found_.files[place->second];
    first.from_folder = first.from_folder && file.from_folder;
    if (first.stamp == file.stamp) return {};
    return Fail(Code::kInvalid, Reason::kDuplicateName,
                "{} and {} would both be named '{}'; publish the folder above them, or give it as "
                "--base",
                first.path.string(), file.path.string(), first.name);
  }

  const Path base_;
  const AfterPoint reading_;
  FoundFiles found_;
  std::vector<InputFile> listed_;  // in the folder that is being added
  std::unordered_map<std::string, size_t> places_;
  std::vector<std::pair<dev_t, ino_t>> ancestors_;
};

}  // namespace

Path AbsolutePath(const Path& path) {
  std::error_code ignored;
  Path whole;
  for (const Path& part : std::filesystem::absolute(path, ignored)) {
    // After a link, `..` is the folder above its target.
    if (part == ".." && std::filesystem::is_symlink(whole, ignored)) {
      const Path target = std::filesystem::canonical(whole, ignored);
      if (!target.empty()) whole = target;
    }
    if (part == "..") {
      whole = whole.parent_path();
    } else if (part != ".") {
      whole /= part;
    }
  }
  return whole;
}

Result<FoundFiles> FindInputFiles(std::span<const Path> paths, const Path& base,
                                  AfterPoint reading) {
  Finder finder(base, reading);
  for (const Path& path : paths) LACUNA_TRY(finder.AddPath(path));
  return finder.Take();
}

void PutInOrder(std::vector<InputFile>& files, AfterPoint reading) {
  // Without the user's word, the other names are no guide: 9.10 may follow 9.5, or be 9.1.
  const bool is_told = reading == AfterPoint::kCounter || reading == AfterPoint::kFraction;
  SortByName(files, &InputFile::name, is_told ? reading : AfterPoint::kCounter);
  if (is_told) return;
  std::vector<InputFile*> other;
  other.reserve(files.size());
  for (InputFile& file : files) other.push_back(&file);
  SortByName(other, &InputFile::name, AfterPoint::kFraction);
  if (std::ranges::is_sorted(other)) return;
  const uint64_t folder = FastHash(files.front().path.native());
  for (size_t i = 0; i < other.size(); ++i) other[i]->other_place = {folder, i};
}

Status CheckOneOrder(std::span<const InputFile* const> files) {
  const auto first = std::ranges::adjacent_find(files, [](const InputFile* a, const InputFile* b) {
    return a->other_place.first == b->other_place.first && a->other_place > b->other_place;
  });
  if (first == files.end()) return {};
  return Fail(
      Code::kConflict, Reason::kPlaceInDoubt,
      "the digits after a point may be a counter or a fraction. To put {} first, add "
      "`--after-point counter`. To put {} first, add `--after-point fraction` [place_in_doubt]",
      Printable(first[0]->path.native()), Printable(first[1]->path.native()));
}

std::vector<std::string> NotesOn(const FoundFiles& found) {
  std::vector<std::string> notes;
  if (!found.ignored.empty()) {
    notes.push_back(std::format("ignoring {} files that are not named as Parquet, such as {}",
                                found.ignored.size(), found.ignored.front().string()));
  }
  std::set<Path> taken;
  for (const InputFile& input : found.files) taken.insert(input.absolute_path);
  std::vector<Path> hidden = found.hidden;
  std::erase_if(hidden, [&](const Path& path) { return taken.contains(AbsolutePath(path)); });
  if (!hidden.empty()) {
    notes.push_back(
        std::format("leaving out {} Parquet files under lost+found or names that start with '.' or "
                    "'_', such as {}; name a "
                    "file itself to publish it",
                    hidden.size(), hidden.front().string()));
  }
  return notes;
}

bool IsHidden(std::string_view name, bool is_folder) {
  // The top of a volume has this folder for its repair, which only root may read.
  return name.starts_with('.') || name == "lost+found" ||
         (name.starts_with('_') && !(is_folder && format::ParsePartitionFolder(name)));
}

bool IsNamedAsParquet(const Path& path) {
  const std::string name = ToLower(path.filename().string());
  const auto ends_name = [&](std::string_view extension) { return name.ends_with(extension); };
  return std::ranges::any_of(kParquetExtensions, ends_name);
}

bool IsParquetMagic(std::string_view bytes) { return bytes == "PAR1" || bytes == "PARE"; }

Result<bool> StartsAsParquet(const File& file) {
  LACUNA_ASSIGN(const std::string magic, file.ReadString(0, 4));
  return IsParquetMagic(magic);
}

Status CheckUnchanged(const InputFile& input) {
  const Result<struct stat> now = StatOf(input.path);
  if (now.ok() && StampOf(*now) == input.stamp) return {};
  const bool went = !now.ok() && input.from_folder && WasWorkingCopy(input.path, now.error());
  return Fail(went ? Code::kConflict : Code::kInvalid, Reason::kFileChanged,
              "it changed while it was being published; publish it once its writer has finished");
}

bool WorkingFileWent(const Error& error) {
  return error.code == Code::kConflict && error.reason == Reason::kFileChanged;
}

Result<FetchedFile> Fetch(const InputFile& input) {
  if (input.fetch) return input.fetch();
  LACUNA_TRY(CheckUnchanged(input));
  Result<std::unique_ptr<File>> file = PosixFileSystem().Open(input.path, OpenMode::kRead);
  LACUNA_TRY(CheckUnchanged(input));
  if (!file.ok()) return file.error();
  return FetchedFile{nullptr, *std::move(file), [&input] { return CheckUnchanged(input); }};
}

}  // namespace lacuna::publish
