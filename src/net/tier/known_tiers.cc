#include "net/tier/known_tiers.h"

#include <format>
#include <sstream>

#include "base/bytes.h"
#include "base/hash.h"

namespace lacuna::net {

KnownTiers ReadKnownTiers(const Path& path) {
  const Result<std::string> text = PosixFileSystem().ReadFile(path);
  KnownTiers known;
  std::istringstream lines(text ? *text : "");
  for (std::string line; std::getline(lines, line);) {
    const size_t space = line.find(' ');
    if (space == std::string::npos) continue;
    if (const auto name = TierName::Parse(line.substr(space + 1))) {
      known[line.substr(0, space)] = *name;
    }
  }
  return known;
}

Status AddKnownTier(const Path& path, const std::vector<std::string>& addresses,
                    const TierName& name) {
  const KnownTiers before = ReadKnownTiers(path);
  KnownTiers known = before;
  for (const std::string& address : addresses) {
    TierName& noted = known.try_emplace(address, name).first->second;
    if (noted.id == name.id) noted = name;
  }
  if (known == before) return {};
  std::string text;
  for (const auto& [address, tier] : known)
    text += std::format("{} {}\n", address, tier.ToString());
  FileSystem& disk = PosixFileSystem();
  LACUNA_TRY(disk.MakeDirectories(path.parent_path()));
  // WriteFile() allows one writer for a path, and several publishers may share this one.
  const Path own = path.string() + "." + HexEncode(RandomBytes(4));
  Status written = disk.WriteFile(own, text);
  if (written) written = disk.Rename(own, path);
  if (written) return disk.SyncDirectory(path.parent_path());
  std::ignore = disk.Remove(own);
  return written;
}

}  // namespace lacuna::net
