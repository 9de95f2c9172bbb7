// A map of any size that belongs to a table's name and to none of its versions.
//
// It is a binary tree of receipts of net::kMapVerb, in which a key's first bits choose its way. A
// key goes into the first receipt on that way that takes it, and none is ever dropped. So a reader
// stops at the first receipt that is absent.
#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "publish/head/table.h"

namespace lacuna::publish {

// It reads each receipt once. Not thread-safe, but any number of processes may write at once.
class ReceiptMap {
 public:
  // Every key starts with so many hex digits of a hash.
  static constexpr size_t kHashDigits = 12;
  using Entries = std::map<std::string, std::string>;

  ReceiptMap(Table& table, std::string name) : table_(table), name_(std::move(name)) {}

  // Those whose keys start with `hash`.
  Result<Entries> Find(const std::string& hash);
  // `version` is one of the table. A failure may leave some of them set.
  Status Set(const Entries& entries, uint64_t version);

 private:
  struct Node {
    std::string id;
    Entries entries;
    bool has_refused = false;
  };

  // From the top. The last is absent.
  Result<std::vector<Node*>> WayOf(const std::string& key);
  // Null if the map has the entry.
  Result<Node*> NodeFor(const Entries::value_type& entry);
  // Reads the node, after it has been offered those.
  Status Exchange(Node& node, const Entries& offered = {}, uint64_t version = 0);

  Table& table_;
  const std::string name_;
  std::map<std::string, Node> nodes_;
};

}  // namespace lacuna::publish
