// Making a lost file's entry again from the user's original, as the version that took it did.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "format/tree/page.h"
#include "publish/publish.h"
#include "publish/rows/sort_order.h"
#include "rules/record/contents.h"

namespace lacuna::publish {

struct Restaged {
  Digest published_id;
  format::FileEntry entry;       // With bounds for the head's columns.
  format::FileEntry as_written;  // With those for its own version's, if that is left.
  bool is_sorted = false;
  bool version_is_gone = false;
  rules::Place place;
};

// The files of a request. `table` and `workspace` must outlive it.
class Originals {
 public:
  // By name, the number of the version that took each of some files.
  using Dates = std::map<std::string, uint64_t>;
  // How a file may have been stored, where that differs from its version's settings, or from the
  // head's if that version is gone.
  struct Guess {
    std::optional<SortOrder> order;
    bool had_other_encoding = false;
    // It came before the drop, or from a release up to 0.5.0, which stored dropped columns.
    bool had_dropped_columns = false;
  };
  struct Orders {
    std::vector<SortOrder> known;
    bool are_all = true;
    uint64_t oldest_left = 0;  // The number of that version.
  };

  // If `head` has dropped a column, adds each guess again, for a file that stored that column.
  static void AddGuessesWithDropped(const format::Root& head, std::vector<Guess>& guesses);

  static Result<Originals> Find(Table& table, const PublishRequest& request, Snapshot head,
                                const Workspace& workspace);

  bool Has(const std::string& name) const { return inputs_.contains(name); }
  const std::map<std::string, InputFile>& inputs() const { return inputs_; }
  // Unless it `uploads`, the origins get only the files' filters.
  Result<std::map<std::string, Restaged>> Restage(const Dates& dates, const Guess& guess,
                                                  bool uploads);
  // What the name index would have, with its notes, if the table had no other files.
  Result<std::map<std::string, format::Page::Name>> Records(const Dates& dates);
  // The orders that the table has had. The first call reads every root that is left.
  Result<Orders> FindOrders();

 private:
  Originals(Table& table, Snapshot head, const Workspace& workspace)
      : table_(table), head_(std::move(head)), workspace_(workspace) {}

  // Empty if it has expired or is lost.
  Result<std::optional<format::Root>> RootOf(uint64_t number);
  std::map<uint64_t, std::vector<InputFile>> ByVersion(const Dates& dates) const;
  PublishRequest RequestOn(format::Root root, std::vector<InputFile> inputs) const;
  Result<std::vector<StagedFile>> Stage(PublishRequest request, bool uploads);

  Table& table_;
  Snapshot head_;
  const Workspace& workspace_;
  Path base_;
  std::map<std::string, InputFile> inputs_;
  std::optional<Orders> orders_;
};

}  // namespace lacuna::publish
