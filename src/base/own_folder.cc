#include "base/own_folder.h"

#include <fnmatch.h>

#include <algorithm>

#include "base/text.h"
#include "base/working_name.h"

namespace lacuna {

Status CheckFolderIsOwnOrFree(FileSystem& file_system, const Path& folder,
                              const FolderLayout& layout) {
  Result<std::vector<std::string>> entries = file_system.List(folder);
  if (!entries) return entries.error().code == Code::kNotFound ? Status() : entries.status();
  const auto exists = [&](const std::string& path) { return file_system.Stat(folder / path).ok(); };
  for (const std::vector<std::string>& proof : layout.proofs) {
    if (std::ranges::all_of(proof, exists)) return {};
  }
  std::ranges::sort(*entries);
  for (const std::string& entry : *entries) {
    const auto matches = [&](const std::string& name) {
      return ::fnmatch(name.c_str(), entry.c_str(), 0) == 0;
    };
    if (std::ranges::none_of(layout.names, matches)) continue;
    if (auto inside = file_system.List(folder / entry)) {
      std::erase(*inside, "lost+found");  // A new disk that is mounted there has one.
      if (inside->empty()) continue;
    }
    return Fail(Code::kInvalid, Reason::kFolderNotEmpty,
                "{0} was not made by a Lacuna {1}, which would overwrite or empty it; give the {1} "
                "a folder of its own, such as {2}, or move that away [folder_not_empty]",
                Printable((folder / entry).string()), layout.node,
                Printable((folder / ("lacuna-" + layout.node)).string()));
  }
  return {};
}

bool IsWorkingName(std::string_view name) {
  return name.starts_with(kWorkingNamePrefix) && name.size() > kWorkingNamePrefix.size() &&
         name.find_first_not_of("0123456789", kWorkingNamePrefix.size()) == std::string_view::npos;
}

Status RemoveWorkingFiles(const Path& folder) {
  const Result<std::vector<std::string>> names = PosixFileSystem().List(folder);
  if (!names) return names.error().code == Code::kNotFound ? Status() : names.status();
  std::error_code error;
  for (const std::string& name : *names) {
    if (IsWorkingName(name)) std::filesystem::remove_all(folder / name, error);
    if (error) return SystemError(error.value(), "remove", folder / name);
  }
  return {};
}

}  // namespace lacuna
