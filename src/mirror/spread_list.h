// The files that a mirror has only because they were fetched ahead of their commit. It outlasts a
// crash, so that they can be erased if the commit never comes.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "base/file.h"
#include "base/hash.h"
#include "base/result.h"
#include "mirror/mirror.h"

namespace lacuna::mirror {

// A file is listed on disk before any of it is stored, and until its erasure is durable. A list
// that is damaged counts as empty. Not thread-safe. `mirror` must outlive it.
class SpreadList {
 public:
  SpreadList(FileSystem& file_system, Path path, Mirror& mirror);

  // After a restart this may also have files that were committed, or never stored.
  std::set<Digest> Of(const std::string& table) const;

  // Lists those that the mirror lacks, and returns them. After a failure, store none of the files.
  Result<std::set<Digest>> Expect(const std::string& table, std::span<const Digest> files);
  // The disk learns of it with the next change, or Save().
  void Committed(const std::string& table, const Digest& file);
  // Evicts the files, but for what is pinned, in use, or was asked for since `spared`.
  Status Erase(const std::string& table, const std::set<Digest>& files,
               const AskLog::Since& spared);
  // Writes nothing if nothing has changed.
  Status Save();

 private:
  void Unlist(const std::string& table, const Digest& file);

  FileSystem& file_system_;
  const Path path_;
  Mirror& mirror_;
  std::map<std::string, std::set<Digest>> files_;  // by table, with no empty set
  bool changed_ = false;
};

}  // namespace lacuna::mirror
