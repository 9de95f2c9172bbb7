#include "publish/input/table_formats.h"

#include <algorithm>
#include <optional>
#include <string_view>

namespace lacuna::publish {
namespace {

struct Sign {
  std::string_view format;
  std::string seen;
};

// "v3.metadata.json" or "00003-UUID.metadata.json", either of which may be compressed.
bool IsIcebergMetadata(std::string_view name) {
  if (name.ends_with(".gz")) name.remove_suffix(3);
  if (name.starts_with('v')) name.remove_prefix(1);
  return name.ends_with(".metadata.json") && name.front() >= '0' && name.front() <= '9';
}

std::optional<Sign> SignIn(const Path& folder) {
  const auto has = [&](const char* name) {
    std::error_code ignored;
    return std::filesystem::exists(folder / name, ignored);
  };
  if (has("_delta_log")) return Sign{"a Delta", "_delta_log"};
  if (has(".hoodie")) return Sign{"a Hudi", ".hoodie"};
  if (has("schema/schema-0") && has("snapshot")) return Sign{"a Paimon", "schema/schema-0"};
  if (const auto names = PosixFileSystem().List(folder / "metadata"); names.ok()) {
    const auto found = std::ranges::find_if(*names, IsIcebergMetadata);
    if (found != names->end()) return Sign{"an Iceberg", "metadata/" + *found};
  }
  return std::nullopt;
}

Error Refusal(const Path& folder, const Sign& sign) {
  return Fail(Code::kInvalid, Reason::kTableFormat,
              "{} holds {} table (it has {}), whose files keep rows that were deleted or replaced. "
              "Copy a Delta or Iceberg table with `lacuna sync`, or write its current rows out as "
              "Parquet. To take files as they are, add --plain-files",
              folder.string(), sign.format, sign.seen);
}

}  // namespace

Status RefuseSignOfTableFormat(std::string_view url) {
  const std::string_view name = url.substr(url.rfind('/') + 1);
  const std::string metadata = IsIcebergMetadata(name) ? "metadata/" + std::string(name) : "";
  const std::string ducklake(name.starts_with("ducklake-") ? name : "");
  for (const Sign& sign : {Sign{"a Delta", "_delta_log/"}, Sign{"a Hudi", ".hoodie/"},
                           Sign{"a Paimon", "schema/schema-0"}, Sign{"an Iceberg", metadata},
                           Sign{"a DuckLake", ducklake}}) {
    const size_t place = sign.seen.empty() ? url.npos : url.find("/" + sign.seen);
    if (place != url.npos) return Refusal(url.substr(0, place), sign);
  }
  return {};
}

Status TableFormatGuard::Check(const Path& file) {
  // DuckLake's log is a database that may be anywhere, so only the files' names give it away.
  if (const std::string name = file.filename(); name.starts_with("ducklake-")) {
    return Refusal(file.parent_path(), {"a DuckLake", name});
  }
  LACUNA_TRY(CheckFoldersAbove(file));
  std::error_code error;
  const Path target = std::filesystem::canonical(file, error);
  return error ? Status() : CheckFoldersAbove(target);
}

Status TableFormatGuard::CheckFoldersAbove(const Path& file) {
  for (Path folder = file.parent_path(); !plain_folders_.contains(folder.native());
       folder = folder.parent_path()) {
    if (const std::optional<Sign> sign = SignIn(folder)) return Refusal(folder, *sign);
    plain_folders_.insert(folder.native());
  }
  return {};
}

}  // namespace lacuna::publish
