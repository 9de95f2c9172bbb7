// Everything on a simulated disk, as a value.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/file.h"
#include "sim/contents.h"
#include "sim/random.h"

namespace lacuna::sim {

using NodeId = uint64_t;

// Each change to a folder survives a cut or not, whatever their order, until the folder is synced.
// Syncing a file does nothing for its name.
class Folder {
 public:
  using Names = std::map<std::string, NodeId>;
  // Applies as one step. A name with no node is removed.
  using Change = std::map<std::string, std::optional<NodeId>>;

  const Names& names() const { return names_; }
  void Apply(Change change);
  void Sync();
  Folder AfterCut(Random& random, uint64_t keep_percent) const;

 private:
  static void ApplyTo(const Change& change, Names& names);

  Names names_;
  Names durable_;
  std::vector<Change> unsynced_;
};

struct Node {
  bool is_folder = false;
  Folder folder;
  Contents contents;
};

struct Tree {
  static constexpr NodeId kRoot = 0;

  std::map<NodeId, Node> nodes = {{kRoot, {.is_folder = true}}};
  NodeId next_id = 1;

  std::optional<NodeId> Find(const Path& path) const;
  // The bytes of the files that have names.
  uint64_t AllocatedBytes(NodeId below = kRoot) const;
  Tree AfterCut(Random& random, uint64_t keep_percent) const;
};

}  // namespace lacuna::sim
