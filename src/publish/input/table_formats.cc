#include "publish/input/table_formats.h"

#include <algorithm>
#include <span>
#include <string>
#include <unordered_set>
#include <vector>

#include "base/text.h"
#include "format/columns/uuid.h"

namespace lacuna::publish {
namespace {

// In a pattern, '#' is a digit, '+' any further digits, '^' any byte, '*' any bytes and '@' a UUID.
struct Sign {
  std::string_view format;
  std::string_view pattern;
};

constexpr std::string_view kIceberg = "an Iceberg table";
constexpr std::string_view kDelta = "a Delta table";
constexpr std::string_view kHudi = "a Hudi table";
constexpr std::string_view kHive = "a transactional Hive table";
constexpr std::string_view kMarked = "a table with commit markers";

// Parts of a path.
constexpr auto kLogs = std::to_array<Sign>({{kDelta, "_delta_log/"},
                                            {kDelta, "_symlink_format_manifest/"},
                                            {"a Spark stream's table", "_spark_metadata/"},
                                            {kHudi, ".hoodie/"},
                                            {"a Paimon table", "schema/schema-0"}});
// Names that tell in any folder.
constexpr auto kMarks = std::to_array<Sign>({{kMarked, "_committed_#+"},
                                             {kMarked, "_committed_vacuum#+"},
                                             {kMarked, "_started_#+"},
                                             {kHudi, ".hoodie_partition_metadata*"},
                                             {kDelta, "deletion_vector_@.bin"}});
constexpr auto kIcebergNames = std::to_array<Sign>({{kIceberg, "#####+-@*.metadata.json*"},
                                                    {kIceberg, "snap-#+-*.avro"},
                                                    {kIceberg, "@-m#+.avro"}});
// Of Iceberg's writers, the first form is Spark's, Flink's and PyIceberg's, and the second Trino's.
constexpr auto kDataFiles =
    std::to_array<Sign>({{kIceberg, "#####-#+-@*.parquet"},
                         {kIceberg, "########_######_#####_^^^^^-@.parquet"},
                         {kHudi, "@*_#+-#+-#+_##############+.parquet"},
                         {"a DuckLake table", "ducklake-*"}});
constexpr auto kDataFolders = std::to_array<Sign>({{kHive, "base_0######"},
                                                   {kHive, "base_#######_v#+"},
                                                   {kHive, "delta_#######_#######"},
                                                   {kHive, "delta_#######_#######_*"},
                                                   {kHive, "delete_delta_#######_*"}});

bool IsDigit(char letter) { return letter >= '0' && letter <= '9'; }

bool Matches(std::string_view name, std::string_view pattern) {
  constexpr size_t kUuidBytes = format::kUuidShape.size();
  for (; !pattern.empty(); pattern.remove_prefix(1)) {
    const char want = pattern.front();
    if (want == '*') {
      while (!name.empty() && !Matches(name, pattern.substr(1))) name.remove_prefix(1);
      return Matches(name, pattern.substr(1));
    }
    if (want == '+') {
      while (!name.empty() && IsDigit(name.front())) name.remove_prefix(1);
    } else if (want == '@' && format::IsUuidText(name.substr(0, kUuidBytes))) {
      name.remove_prefix(kUuidBytes);
    } else if (!name.empty() && (want == '#' ? IsDigit(name[0]) : want == '^' || want == name[0])) {
      name.remove_prefix(1);
    } else {
      return false;
    }
  }
  return name.empty();
}

Error Refusal(std::string_view folder, std::string_view format, std::string_view seen) {
  return Fail(Code::kInvalid, Reason::kTableFormat,
              "{} holds {} (it has {}), whose files keep rows that were deleted, replaced or never "
              "committed. Copy a whole Delta or Iceberg table or Spark stream with `lacuna sync`, "
              "or write its current rows out as Parquet. To take files as they are, add "
              "--plain-files",
              Printable(folder), format, Printable(seen));
}

// By the last part of `url`.
Status RefuseNamed(std::string_view url, std::span<const Sign> signs) {
  const size_t slash = url.rfind('/');
  const std::string_view name = url.substr(slash + 1);
  for (const Sign& sign : signs) {
    if (Matches(name, sign.pattern)) return Refusal(url.substr(0, slash), sign.format, name);
  }
  return {};
}

Error CannotTell(const Path& path, const std::error_code& error) {
  return Fail(Code::kIo, Reason::kDiskError,
              "can't examine {} ({}), which would show whether these files belong to a Delta, "
              "Iceberg or other table; mend that, or add --plain-files to take them as they are",
              Printable(path.native()), error.message());
}

bool MeansAbsent(const std::error_code& error) {
  return error == std::errc::no_such_file_or_directory || error == std::errc::not_a_directory;
}

Result<std::vector<std::string>> NamesIn(const Path& folder,
                                         std::filesystem::directory_options options = {}) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder, options, error);
       !error && entry != end(entry); entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error && !MeansAbsent(error)) return CannotTell(folder, error);
  return names;
}

Status RefuseLogIn(const Path& folder) {
  for (const Sign& log : kLogs) {
    std::error_code error;
    if (std::filesystem::exists(folder / log.pattern, error)) {
      return Refusal(folder.native(), log.format, log.pattern);
    }
    if (error) return CannotTell(folder / log.pattern, error);
  }
  LACUNA_ASSIGN(const std::vector<std::string> names, NamesIn(folder / "metadata"));
  for (const std::string& name : names) {
    if (IsIcebergSign(name)) return Refusal(folder.native(), kIceberg, "metadata/" + name);
  }
  return {};
}

// Looks in each folder once.
class Guard {
 public:
  Status Check(const Path& file) {
    const Path own = file.parent_path();
    for (Path folder = own; searched_.insert(folder).second; folder = folder.parent_path()) {
      LACUNA_TRY(RefuseLogIn(folder));
    }
    if (listed_.insert(own).second) {
      // A file may be handed over in a folder that its reader may enter and not list.
      LACUNA_ASSIGN(const std::vector<std::string> names,
                    NamesIn(own, std::filesystem::directory_options::skip_permission_denied));
      for (const std::string& name : names) {
        LACUNA_TRY(RefuseNamed((own / name).native(), kMarks));
      }
    }
    return RefuseFileOfTableFormat(file.native());
  }

 private:
  std::unordered_set<std::string> searched_;  // for a log
  std::unordered_set<std::string> listed_;    // for marks
};

}  // namespace

bool IsIcebergSign(std::string_view name) {
  return name == "version-hint.text" || Matches(name, "#*.metadata.json*") ||
         Matches(name, "v#*.metadata.json*") || !RefuseNamed(name, kIcebergNames).ok();
}

Status RefuseSignOfTableFormat(std::string_view url) {
  for (const Sign& log : kLogs) {
    const size_t place = url.find(std::string("/") += log.pattern);
    if (place != url.npos) return Refusal(url.substr(0, place), log.format, log.pattern);
  }
  const size_t place = url.rfind("/metadata/");
  if (place != url.npos && IsIcebergSign(url.substr(url.find('/', place + 1) + 1))) {
    return Refusal(url.substr(0, place), kIceberg, url.substr(place + 1));
  }
  LACUNA_TRY(RefuseNamed(url, kIcebergNames));
  return RefuseNamed(url, kMarks);
}

bool IsNamedByTableFormat(std::string_view name) {
  const auto matches = [&](const Sign& sign) { return Matches(name, sign.pattern); };
  return std::ranges::any_of(kDataFiles, matches) || std::ranges::any_of(kDataFolders, matches);
}

Status RefuseFileOfTableFormat(std::string_view url) {
  LACUNA_TRY(RefuseNamed(url, kDataFiles));
  return RefuseNamed(url.substr(0, url.rfind('/')), kDataFolders);
}

Status RefuseTableFormats(const FoundFiles& found) {
  Guard guard;
  for (const InputFile& file : found.files) {
    LACUNA_TRY(guard.Check(file.absolute_path));
    std::error_code error;
    const Path target = std::filesystem::canonical(file.absolute_path, error);
    if (const Status same = error ? CheckUnchanged(file) : Status(); !same.ok())
      return WithContext(file.path.native(), same.error());
    if (error) return SystemError(error.value(), "follow", file.absolute_path);
    LACUNA_TRY(guard.Check(target));
  }
  for (const Path& other : found.ignored) {
    LACUNA_TRY(RefuseSignOfTableFormat(other.native()));
  }
  return {};
}

}  // namespace lacuna::publish
