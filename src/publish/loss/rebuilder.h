// Making both trees of a version anew, from what is left of them and from the originals. Each file
// gets back the date, the order of rows and the record that it had, or the rebuilding fails.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "format/tree/page_rewrite.h"
#include "publish/loss/damage.h"
#include "publish/loss/originals.h"

namespace lacuna::publish {

inline constexpr const char* kMendOperation = "mend";

// Its arguments must outlive it. Its own failures are kMissing.
class Rebuilder {
 public:
  Rebuilder(Table& table, const format::Root& root, const Damage& damage, Originals& originals);

  // A gap that can't be filled is given up if all its files are among `removals`.
  Status CloseGaps(const std::set<std::string>& removals);
  // For a table that has only grown.
  Status CompleteIndex();
  Result<Draft> DraftOn(const Snapshot& head) const;

  const std::set<std::string>& given_up() const { return given_up_; }

 private:
  Status Fill(const Damage::Gap& gap);
  // 0 if the index does not say.
  uint64_t CameAt(const format::Page::Name& record) const;
  Result<Digest> PublishedIdOf(const format::FileEntry& file, const std::optional<Digest>& given);
  Status CompleteNames();
  Status CompleteNotes();
  Status MakeTrees(Draft& draft) const;
  Status CarryMoves(Draft& draft) const;

  Table& table_;
  const format::Root& root_;
  const Damage& damage_;
  Originals& originals_;
  format::Changes<format::Page::File> files_;
  format::Changes<format::Page::Name> names_;
  std::set<std::string> given_up_;
};

}  // namespace lacuna::publish
