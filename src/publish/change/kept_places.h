// Where corrected rows stand once they, or the rows around them, have been replaced. The keys of
// their upserts tell.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "format/moves/succession.h"
#include "publish/change/moved_keys.h"

namespace lacuna::publish {

// The new files among whose rows places are sought, in order. Old rows are by index in `before`.
struct Newcomers {
  const format::Tree& before;
  const format::Root& draft;
  const ListedRows& listed;
  const format::Marks& leaving;
  std::span<const format::FileEntry* const> files;
  const std::map<std::string, uint64_t>& first_index;  // by name
  bool rewrites = false;                               // They have no rows but old ones.
};

// Some moved rows whose places the keys don't tell.
struct Doubt {
  format::Marks rows;
  Error cause;
};

// A moved row's twin is the first new row with its key. That is in doubt if another row with the
// key leaves, since the new one may be that row.
struct Twins {
  struct Pair {
    uint64_t old_index = 0;
    uint64_t new_index = 0;
    std::string_view file;
  };
  std::vector<Pair> pairs;  // No row is in two.
  std::vector<Doubt> doubts;
};
Result<Twins> FindTwins(Table& table, const Newcomers& coming, const format::Marks& rows,
                        const Workspace& workspace);

// Each of the `hosted` rows, which stay while their homes leave, follows its twin, or else stays
// beside its neighbours. That is in doubt if those come in another order, or not at all.
struct NewAnchors {
  std::vector<format::NewAnchor> anchors;  // by old index
  std::vector<Doubt> doubts;
};
Result<NewAnchors> FindNewAnchors(Table& table, const Newcomers& coming,
                                  const format::Marks& hosted, const Workspace& workspace);

// Moved rows that are neighbours in the table's order form a block, between two unmoved rows.
struct Blocks {
  format::Marks beside_staying;  // Some row of the block, or one of those two, stays.
  format::Marks beside_leaving;  // One of those two leaves.
};
Blocks SortBlocks(const format::Moves& moves, uint64_t rows, const format::Marks& leaving);

}  // namespace lacuna::publish
