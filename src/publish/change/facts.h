// Reading from a version what the rules need to know of a change's files.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "publish/change/change.h"
#include "publish/record/identity.h"
#include "rules/command.h"
#include "rules/record/contents.h"

namespace lacuna::publish {

// The terms of a change, by their places in rules::Command. What it is given must outlive it.
class Terms {
 public:
  Terms(const std::map<std::string, bool>& terms, rules::PlaceComparer& places);

  const std::vector<rules::Term>& all() const { return all_; }
  // The one that stands for a file of this name, however it spells its folders.
  std::optional<size_t> Of(const std::string& name) const;

 private:
  rules::PlaceComparer& places_;
  std::vector<rules::Term> all_;
  std::map<std::string, size_t> names_;
  std::vector<std::pair<std::string, size_t>> folders_;
};

// What messages and notes need besides.
struct FileFacts {
  const StagedFile* file = nullptr;
  rules::Place place;
  rules::Twin twin;
  // Under its name, or else another spelling of it.
  std::optional<std::pair<std::string, format::NamedFile>> namesake;
  bool has_other_values = false;  // from its folders, than that one
};

struct Facts {
  rules::Command command;
  std::vector<FileFacts> files;  // in the order of the command's, which is not the change's
};

// `leaving` are the names that the change takes out of `root`, as `contents` knows.
Result<Facts> GatherFacts(Table& table, const format::Root& root, const Change& change,
                          const std::set<std::string>& leaving, const Terms& terms,
                          rules::PlaceComparer& places, rules::Contents& contents);

}  // namespace lacuna::publish
