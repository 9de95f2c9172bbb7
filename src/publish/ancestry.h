// What a version knows of where its files' rows came from, for an export to pass on.
#pragma once

#include <map>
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
  // Reads the whole name index.
  static Result<Ancestry> Load(const format::Root& root, format::PageSource& pages);

  // For a file of the version. The first is that file, as it is stored. Nothing in it depends
  // on the version's other files, so every export gives the same.
  Provenance Of(const format::FileEntry& file, const format::Footer& footer) const;

 private:
  Ancestry() = default;

  std::map<Published, Descent> descents_;
  std::map<Published, std::vector<Published>> parents_;
  std::map<std::string, Digest> published_ids_;  // by the names of the version's own files
};

}  // namespace lacuna::publish
