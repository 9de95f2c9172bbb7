// The RetentionService's part in receipts. origin/catalog/receipts.h says where they are kept.

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

#include "origin/catalog/messages.h"
#include "origin/catalog/versions.h"
#include "origin/retention_service.h"

namespace lacuna::origin {
namespace {

using MaybeReceipt = Result<std::optional<StoredReceipt>>;

void JoinLists(const std::vector<std::string>& earlier, std::vector<std::string>& lists) {
  const std::set<std::string> added(lists.begin(), lists.end());
  std::ranges::copy_if(earlier, std::back_inserter(lists),
                       [&](const std::string& list) { return !added.contains(list); });
  lists.resize(std::min(lists.size(), net::kReceiptListsMax));
}

std::vector<std::string> JoinMaps(const net::Receipt& earlier, const net::Receipt& later) {
  std::map<std::string, std::string> map = net::MapIn(earlier);
  for (const auto& [key, value] : net::MapIn(later)) {
    if (map.size() < net::kReceiptListsMax || map.contains(key)) map[key] = value;
  }
  return net::ListsOf(map);
}

}  // namespace

Status RetentionService::AddReceipt(const History& history, StoredReceipt stored, Change& change,
                                    Mark& mark) const {
  net::Receipt& receipt = stored.receipt;
  LACUNA_TRY(CheckReceipt(receipt));
  if (receipt.time_ms == 0) receipt.time_ms = peers_.NowMs();
  const std::string name = NameOfReceipt(history.table(), receipt.verb, receipt.id);
  const Tag from = stored.made_from ? *stored.made_from : ledger_.TagOf(name);
  LACUNA_ASSIGN(Tag to, ReceiptAsTag(history, stored));
  to.revision = from.revision;
  if (to != from) {
    to.revision = RevisionAfter(from.revision);
    change.Set(name, from, to);
  } else if (!mark.tag.empty()) {
    return {};  // The mark's own tag may have changed without it.
  }
  // A ledger takes a change whole, so this stands for any other tag in it.
  mark.tag = name;
  mark.tag_revision = to.revision;
  return {};
}

Status RetentionService::StoreReceipt(const std::string& table, const net::Receipt& receipt) {
  return ChangeTable(table, [&](const History& history, Retention& /*retention*/) -> MaybeReceipt {
    if (receipt.number == 0 || receipt.number > history.state().head)
      return CheckExists(history, receipt.number).error();
    const Tag from = ledger_.TagOf(NameOfReceipt(table, receipt.verb, receipt.id));
    LACUNA_ASSIGN(auto earlier, FindStoredReceipt(ledger_, history, receipt.verb, receipt.id));
    if (earlier) earlier->made_from = from;
    StoredReceipt stored{.receipt = receipt, .made_from = from};
    const net::Receipt known = earlier ? earlier->receipt : net::Receipt();
    if (receipt.verb == net::kMapVerb) {
      stored.receipt.lists = JoinMaps(known, receipt);
      // It must be in every history that the receipts after it are in.
      if (earlier) stored.receipt.number = known.number;
      return stored;
    }
    if (earlier && receipt.verb != net::kListsVerb) return earlier;
    JoinLists(known.lists, stored.receipt.lists);
    return stored;
  });
}

Status RetentionService::SettleReceipt(const std::string& table, const std::string& verb,
                                       const std::string& id) {
  return ChangeTable(table, [&](const History& history, Retention& /*retention*/) -> MaybeReceipt {
    const Tag from = ledger_.TagOf(NameOfReceipt(table, verb, id));
    LACUNA_ASSIGN(const auto stored, FindStoredReceipt(ledger_, history, verb, id));
    if (!stored) return std::nullopt;
    return StoredReceipt{.receipt = stored->receipt, .open = false, .made_from = from};
  });
}

Result<net::ReceiptsReply> RetentionService::Receipts(const std::string& table,
                                                      const net::ReceiptsRequest& request) {
  if (request.store) LACUNA_TRY(StoreReceipt(table, *request.store));
  for (const std::string& id : request.settle) LACUNA_TRY(SettleReceipt(table, request.verb, id));
  if (request.id.empty() && request.open_with.empty()) return net::ReceiptsReply();

  LACUNA_TRY(catalog_.Refresh());
  LACUNA_TRY(catalog_.CheckMember());
  const History history = ledger_.Of(table);
  LACUNA_TRY(CheckOneHistory(history));
  LACUNA_ASSIGN(net::ReceiptsReply reply, FindReceipts(ledger_, history, request));
  if (!reply.receipt && reply.open.empty()) return reply;
  // The run may have died before its change was confirmed.
  const net::Receipt& found = reply.receipt ? *reply.receipt : reply.open.back();
  Mark mark = Mark::Of(table, history.state());
  if (!found.made_version) {
    mark.tag = NameOfReceipt(table, found.verb, found.id);
    mark.tag_revision = ledger_.TagOf(mark.tag).revision;
  }
  LACUNA_TRY(Make(StoreSession::kNone, {}, mark, "table " + table));
  return reply;
}

}  // namespace lacuna::origin
