// Keeps the marks of one table's dead chunks true, from the differences between its versions.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/result.h"
#include "format/root.h"
#include "mirror/store/file_set.h"
#include "mirror/store/page_store.h"
#include "mirror/store/presence.h"
#include "mirror/store/recorder.h"
#include "mirror/types.h"
#include "mirror/upkeep/tree_view.h"

namespace lacuna::mirror {

// A file that the newest version lacks is *retired*. Its *heirs* are the files of that version
// that have some of its chunks, and its other chunks are dead. Not thread-safe.
class TableSurvey {
 public:
  struct Stores {
    Presence& presence;
    FileSet& files;
    PageStore& pages;
    Recorder& recorder;
  };

  TableSurvey(const Stores& stores, std::string table)
      : stores_(stores), table_(std::move(table)) {}

  // Judges the held files that are new, and those that have come or gone, or whose heirs have. What
  // a failure leaves undone, the next call does.
  Status CatchUp(VersionSource& source);
  // Has the next CatchUp judge every held file.
  void DoubtAll();

 private:
  class Pass;

  Status JudgeChanged(Pass& pass, const std::vector<Digest>& changed);
  Status JudgeNew(Pass& pass, int64_t key_max);
  Status Judge(Pass& pass, const FileRow& row);
  Status ForgetEvicted();

  const Stores stores_;
  const std::string table_;
  TreeView view_{{}};
  bool has_view_ = false;
  int64_t last_key_ = 0;          // Held files up to this one have been judged.
  int64_t last_doubted_key_ = 0;  // when DoubtAll was last called
  // By the prefix of an heir's id. A link outlasts its heir, which a rollback may bring back.
  std::set<std::pair<uint64_t, Digest>> retired_by_heir_;
  size_t links_kept_ = 0;  // by the last ForgetEvicted
};

}  // namespace lacuna::mirror
