// Where a table's receipts (net/receipt_wire.h) are kept. journal/retries.md says why.
//
// That of a commit is its Record, and Retention says whether it is open. Any other is kept as a
// removed Tag, under a name that no user can give: like one, it names a version, keeps nothing from
// expiry, and must outlast the catalog. All runs of a command without an id share one such name.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "net/receipt_wire.h"
#include "origin/catalog/ledger.h"

namespace lacuna::origin {

// Receipts' names start with this, and so sort after those of all users' tags.
inline constexpr const char* kReceiptsFrom = "~";

// A receipt that is not a Record.
struct StoredReceipt {
  net::Receipt receipt;
  bool open = false;
  // If it was made from the stored one: that one's tag, as read before it. It replaces no other.
  std::optional<Tag> made_from = std::nullopt;
};

// Fails with kInvalid if it is too large to keep.
Status CheckReceipt(const net::Receipt& receipt);
std::string NameOfReceipt(const std::string& table, std::string_view verb, std::string_view id);
// With no revision yet.
Result<Tag> ReceiptAsTag(const History& history, const StoredReceipt& stored);
// The same for a table that the ledger does not have yet. `root` is that of the receipt's version.
Tag ReceiptAsTag(const std::string& table, const Digest& root, const StoredReceipt& stored);
// Empty if there is none with just this id.
Result<std::optional<StoredReceipt>> FindStoredReceipt(const Ledger& ledger, const History& history,
                                                       std::string_view verb, std::string_view id);
// Those that backups keep with the table, by name.
std::map<std::string, Tag> ReceiptsOf(const Ledger& ledger, const std::string& table);
bool IsReceiptOf(const std::string& table, const std::string& name, const Tag& tag);

// Answers the request's questions. Refresh the catalog first, and confirm what it finds.
Result<net::ReceiptsReply> FindReceipts(const Ledger& ledger, const History& history,
                                        const net::ReceiptsRequest& request);

// Whether the version's publisher has yet to say that its token was printed.
Result<bool> IsOpen(const History& history, uint64_t number);
// The retention once the publishers of these versions have said so. Every commit stores it, since
// it also lists the open commits now and then, so that a search need not read the others.
Result<Retention> WithSeen(const History& history, const std::vector<uint64_t>& numbers);

// Like History::Find, but it also finds an open commit to a table that has been dropped.
Result<std::optional<Record>> FindEvenIfDropped(const History& history, const std::string& id);

}  // namespace lacuna::origin
