#include "sim/tree.h"

#include <utility>

namespace lacuna::sim {

void Folder::ApplyTo(const Change& change, Names& names) {
  for (const auto& [name, node] : change) {
    if (node) {
      names[name] = *node;
    } else {
      names.erase(name);
    }
  }
}

void Folder::Apply(Change change) {
  ApplyTo(change, names_);
  unsynced_.push_back(std::move(change));
}

void Folder::Sync() {
  durable_ = names_;
  unsynced_.clear();
}

Folder Folder::AfterCut(Random& random, uint64_t keep_percent) const {
  Folder left;
  left.names_ = durable_;
  for (const Change& change : unsynced_) {
    if (random.Percent(keep_percent)) ApplyTo(change, left.names_);
  }
  left.Sync();
  return left;
}

std::optional<NodeId> Tree::Find(const Path& path) const {
  NodeId id = kRoot;
  for (const Path& part : path.relative_path()) {
    const Folder::Names& names = nodes.at(id).folder.names();
    const auto found = names.find(part.native());
    if (found == names.end()) return std::nullopt;
    id = found->second;
  }
  return id;
}

uint64_t Tree::AllocatedBytes(NodeId below) const {
  const Node& node = nodes.at(below);
  uint64_t bytes = node.contents.allocated_bytes();
  for (const auto& [name, id] : node.folder.names()) bytes += AllocatedBytes(id);
  return bytes;
}

Tree Tree::AfterCut(Random& random, uint64_t keep_percent) const {
  Tree left{.nodes = {}, .next_id = next_id};
  for (std::vector<NodeId> reached = {kRoot}; !reached.empty();) {
    const NodeId id = reached.back();
    reached.pop_back();
    if (left.nodes.contains(id)) continue;
    const Node& node = nodes.at(id);
    const Node& survivor =
        left.nodes[id] = {node.is_folder, node.folder.AfterCut(random, keep_percent),
                          node.contents.AfterCut(random, keep_percent)};
    for (const auto& [name, child] : survivor.folder.names()) reached.push_back(child);
  }
  return left;
}

}  // namespace lacuna::sim
