#include "publish/head/receipt_map.h"

#include <algorithm>
#include <bitset>
#include <cstdlib>
#include <format>

#include "net/receipt_wire.h"

namespace lacuna::publish {

Status ReceiptMap::Exchange(Node& node, const Entries& offered, uint64_t version) {
  net::ReceiptsRequest request{.verb = net::kMapVerb, .id = node.id};
  if (!offered.empty()) {
    request.store = net::Receipt{
        .verb = net::kMapVerb, .id = node.id, .number = version, .lists = net::ListsOf(offered)};
  }
  LACUNA_ASSIGN(const net::ReceiptsReply reply, table_.tier().Receipts(table_.name(), request));
  node.entries = reply.receipt ? net::MapIn(*reply.receipt) : Entries();
  node.has_refused = !std::ranges::includes(node.entries, offered);
  if (!node.has_refused || !node.entries.empty()) return {};
  return Fail(Code::kUnavailable, Reason::kOutcomeUnknown, "the receipt '{}' was not kept",
              node.id);
}

Result<std::vector<ReceiptMap::Node*>> ReceiptMap::WayOf(const std::string& key) {
  const uint64_t hash = std::strtoull(key.substr(0, kHashDigits).c_str(), nullptr, 16);
  const std::string bits = std::bitset<4 * kHashDigits>(hash).to_string();
  std::vector<Node*> way;
  for (size_t depth = 0; depth <= bits.size(); ++depth) {
    const std::string id = std::format("{}/{}", name_, bits.substr(0, depth));
    if (!nodes_.contains(id)) {
      Node node{id};
      LACUNA_TRY(Exchange(node));
      nodes_.emplace(id, std::move(node));
    }
    if (way.emplace_back(&nodes_.at(id))->entries.empty()) break;
  }
  return way;
}

Result<ReceiptMap::Entries> ReceiptMap::Find(const std::string& hash) {
  LACUNA_ASSIGN(const std::vector<Node*> way, WayOf(hash));
  Entries found;
  for (const Node* node : way) {
    for (auto entry = node->entries.lower_bound(hash);
         entry != node->entries.end() && entry->first.starts_with(hash); ++entry)
      found[entry->first] = entry->second;
  }
  return found;
}

// An origin of 0.4.0 never changes a receipt, so a key may come again below, where it then counts.
Result<ReceiptMap::Node*> ReceiptMap::NodeFor(const Entries::value_type& entry) {
  LACUNA_ASSIGN(const std::vector<Node*> way, WayOf(entry.first));
  Node* chosen = nullptr;
  bool is_set = false;
  for (Node* node : way) {
    if (const auto known = node->entries.find(entry.first); known != node->entries.end()) {
      is_set = *known == entry;
      chosen = node->has_refused ? nullptr : node;
    } else if (chosen == nullptr && !node->has_refused &&
               node->entries.size() < net::kReceiptListsMax) {
      chosen = node;
    }
  }
  if (is_set || chosen != nullptr) return is_set ? nullptr : chosen;
  return Fail(Code::kInvalid, Reason::kBadMessage, "the receipt '{}' is full", way.back()->id);
}

Status ReceiptMap::Set(const Entries& entries, uint64_t version) {
  // Each round sets entries, or finds a node that takes no more.
  while (true) {
    std::map<Node*, Entries> offers;
    for (const auto& entry : entries) {
      LACUNA_ASSIGN(Node* const node, NodeFor(entry));
      if (node != nullptr && offers[node].size() < net::kReceiptListsMax)
        offers[node].insert(entry);
    }
    if (offers.empty()) return {};
    for (const auto& [node, offered] : offers) LACUNA_TRY(Exchange(*node, offered, version));
  }
}

}  // namespace lacuna::publish
