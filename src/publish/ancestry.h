// What a version knows of where its files' rows came from, for an export to pass on.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "format/file_entry.h"
#include "format/root.h"
#include "publish/contents.h"
#include "publish/input/provenance.h"

namespace lacuna::publish {

// Thread-safe.
class Ancestry {
 public:
  // Reads the whole name index. `exported` are some or all of the version's files.
  static Result<Ancestry> Load(const format::Root& root, format::PageSource& pages,
                               std::span<const format::FileEntry> exported);

  // For one of those. The first is that file, as it is stored. Every export gives the same, unless
  // it lacks a file that was written by the same rewrite.
  Provenance Of(const format::FileEntry& file, const format::Footer& footer) const;

 private:
  Ancestry() = default;

  std::set<Published> WithAncestors(std::vector<Published> files) const;
  bool LinkUnlisted(const std::vector<Published>& exported);

  std::map<Published, Descent> descents_;
  std::map<Published, std::vector<Published>> parents_;
  std::set<std::string> families_in_part_;
  std::map<std::string, Digest> published_ids_;  // by the names of the version's own files
};

}  // namespace lacuna::publish
