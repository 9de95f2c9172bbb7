// Which definitions one query is offered, through all its runs, and the hash of those that it used.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "host/define/store.h"
#include "host/define/table_check.h"
#include "host/freshness/named_versions.h"

namespace lacuna::host {

// For one thread. Its arguments must outlive it.
class DefinitionChoice {
 public:
  struct Query {
    std::string_view sql;
    const NamedVersions& named;
    User user;
    std::stop_token stop;
  };
  // Indexes of offered().
  using Used = std::set<size_t>;

  DefinitionChoice(DefinitionStore& store, Heads& heads, Query query);

  // From the user's present files, or else from the text that is kept under `hash`. SQL that
  // mentions no known name costs no file and no question.
  Status Choose(const std::string& hash);
  const std::vector<query::Definition>& offered() const { return offered_; }

  // Before an answer leaves. Keeps the text of those that were used, and returns its hash, or
  // nothing if none was. Refuses as overtaken if a table has the name of one. If `needs_origins`,
  // it also refuses if none says whether that is so.
  Result<std::string> Confirm(const Used& used, bool needs_origins);

  // After Confirm(). The last known version of each dropped table whose name a used view has.
  std::vector<format::Token> DroppedTables(const Used& used) const;

  // After a run has failed: looks at the files and the tables again. Returns whether it now offers
  // others.
  bool Reconsider(const Error& error);
  // Adds what the user can't see in the SQL: which were used, and which files are broken.
  Error Explain(Error error, const Used& used) const;

 private:
  void Select();
  bool MayBeOfUnknownName(const Error& error) const;

  DefinitionStore& store_;
  Heads& heads_;
  const Query query_;
  bool is_repeat_ = false;
  bool hidden_ = false;  // Confirm has found a table.
  std::string missed_;   // Errors, which may have a name that the SQL only computes.
  std::shared_ptr<const Library> library_;
  std::optional<TableCheck> check_;
  std::vector<query::Definition> offered_;
};

}  // namespace lacuna::host
