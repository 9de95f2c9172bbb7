#include "sync/rewrites.h"

#include <algorithm>
#include <memory>
#include <set>
#include <span>
#include <unordered_map>

namespace lacuna::sync {
namespace {

using Rows = format::Rewrite::Rows;

// Where the rows of a commit's outputs come from. No format says which input went to which.
struct Descent {
  std::set<std::string> held;  // names in the table
  bool has_others = false;
  bool is_rewritten = false;
};

using Kind = SourceCommit::Kind;
using Descents = std::unordered_map<std::string_view, std::shared_ptr<Descent>>;  // by stem

// What the other kinds of commit add counts as new.
Descents Descend(std::span<const SourceCommit> commits,
                 const std::map<std::string, Digest>& leaving) {
  Descents descents;
  for (const auto& [name, id] : leaving) {
    descents[StemOf(name)] = std::make_shared<Descent>(Descent{{name}});
  }
  for (const SourceCommit& commit : commits) {
    if (commit.kind != Kind::kRewrite) {
      for (const SourceCommit::File& file : commit.added) descents.erase(StemOf(file.name));
      continue;
    }
    if (commit.removed.empty()) continue;
    const auto outputs = std::make_shared<Descent>(Descent{.is_rewritten = true});
    std::set<const Descent*> seen;
    for (const SourceCommit::File& file : commit.removed) {
      const auto input = descents.find(StemOf(file.name));
      outputs->has_others |= input == descents.end() || input->second->has_others;
      if (input == descents.end() || !seen.insert(input->second.get()).second) continue;
      outputs->held.insert(input->second->held.begin(), input->second->held.end());
    }
    for (const SourceCommit::File& file : commit.added) descents[StemOf(file.name)] = outputs;
  }
  return descents;
}

}  // namespace

format::Rewrite TraceRewrites(const std::optional<std::vector<SourceCommit>>& commits,
                              const std::map<std::string, Digest>& leaving,
                              const std::map<std::string, Digest>& arriving) {
  if (!commits) return {leaving, arriving, Rows::kMixed};
  const Descents descents = Descend(*commits, leaving);
  format::Rewrite rewrite;
  if (std::ranges::count(*commits, Kind::kOther, &SourceCommit::kind) > 0)
    rewrite.rows = Rows::kFewer;
  std::set<const Descent*> seen;
  for (const auto& [name, id] : arriving) {
    const auto found = descents.find(StemOf(name));
    if (found == descents.end()) continue;
    const Descent& descent = *found->second;
    if (!descent.is_rewritten || descent.held.empty()) continue;
    rewrite.outputs[name] = id;
    if (!seen.insert(&descent).second) continue;
    for (const std::string& input : descent.held) rewrite.inputs[input] = leaving.at(input);
    if (descent.has_others) rewrite.rows = Rows::kMixed;
  }
  return rewrite;
}

}  // namespace lacuna::sync
