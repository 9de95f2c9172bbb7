// Making a lost file's entry again from the user's original, as the version that took it did.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "format/tree/page.h"
#include "publish/publish.h"

namespace lacuna::publish {

// What a tree would say of some files if it had no others.
struct Restaged {
  std::map<std::string, format::FileEntry> entries;
  std::map<std::string, format::Page::Name> records;  // With the notes.
  // Some file's version is gone, so its order and encoding are only a guess.
  bool guessed = false;
};

// The files of a request. `table` and `workspace` must outlive it.
class Originals {
 public:
  // How the table may have differed from its head, in a version that is gone.
  struct Guess {
    bool had_no_order = false;
    bool had_other_encoding = false;
  };

  static Result<Originals> Find(Table& table, const PublishRequest& request, Snapshot head,
                                const Workspace& workspace);

  bool Has(const std::string& name) const { return inputs_.contains(name); }
  // `written_at` gives the number of a version for some of those names.
  Result<Restaged> Restage(const std::map<std::string, uint64_t>& written_at, Guess guess,
                           bool uploads);

 private:
  Originals(Table& table, Snapshot head, const Workspace& workspace)
      : table_(table), head_(std::move(head)), workspace_(workspace) {}

  // Empty if it has expired or is lost.
  Result<std::optional<format::Root>> RootOf(uint64_t number);

  Table& table_;
  Snapshot head_;
  const Workspace& workspace_;
  Path base_;
  std::map<std::string, InputFile> inputs_;
};

}  // namespace lacuna::publish
