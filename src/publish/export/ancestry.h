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
#include "publish/input/provenance.h"
#include "rules/record/contents.h"

namespace lacuna::publish {

// Thread-safe.
class Ancestry {
 public:
  // Reads the whole name index. `exported` are some or all of the version's files.
  static Result<Ancestry> Load(const format::Root& root, format::PageSource& pages,
                               std::span<const format::FileEntry> exported);

  // For one of those. The first is that file, as it is stored. Every export of a version gives the
  // same, unless it lacks a file that this one corrects, or one of the same wide rewrite.
  Provenance Of(const format::FileEntry& file, const format::Footer& footer,
                bool has_other_rows = false) const;
  // For one that has given rows to others or taken some: it is the first of these, and has rows of
  // the rest.
  Provenance OfWoven(std::span<const format::FileEntry> files,
                     std::span<const format::FooterPtr> footers) const;

 private:
  struct Family {
    std::vector<rules::Published> inputs;
    std::map<std::string, uint32_t> places;  // by the names of the version's files with its rows
    uint64_t set = 0;                        // see Share
    bool in_part = false;                    // as in Descent
  };

  Ancestry() = default;

  void FindFamilies();
  Status FindCorrectedElsewhere(rules::Contents& contents,
                                const std::vector<rules::Published>& exported);
  void AddCorrectedElsewhere(Provenance& ancestors) const;
  void AddShares(const std::string& name, Provenance& ancestors) const;
  std::set<rules::Published> WithAncestors(std::vector<rules::Published> files) const;
  bool LinkUnlisted(const std::vector<rules::Published>& exported);

  std::map<rules::Published, rules::Descent> descents_;
  std::map<rules::Published, std::vector<rules::Published>> parents_;
  std::map<std::string, Family> families_;
  std::map<std::string, std::vector<std::string>> families_of_;  // by the names in their `places`
  std::map<std::string, Digest> published_ids_;  // by the names of the version's own files
  // By an exported correction: the files that it cut, if they stay and are not exported.
  std::map<rules::Published, std::set<rules::Published>> corrected_elsewhere_;
};

}  // namespace lacuna::publish
