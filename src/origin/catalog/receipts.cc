#include "origin/catalog/receipts.h"

#include <algorithm>
#include <functional>
#include <set>
#include <utility>

#include "format/request.h"
#include "format/rollback.h"
#include "net/receipt_json.h"

namespace lacuna::origin {

LACUNA_GROWN_JSON(StoredReceipt, (receipt), open)

namespace {

constexpr size_t kNameDigits = 32;
constexpr size_t kListIdBytesMax = 64;
constexpr uint64_t kUnlistedCommitsMax = 64;

std::string PrefixOf(const std::string& table) { return kReceiptsFrom + table + "/"; }

bool AwaitsUser(const Record& record) { return !net::SeriesOf(record.commit_id).empty(); }

// Visits the open commits, in order.
Status ForEachOpen(const History& history, const std::function<void(const Record&)>& visit) {
  const Retention& retention = history.state().retention;
  const uint64_t last = history.state().head;
  const auto visit_if_open = [&](const Record& record) {
    if (AwaitsUser(record)) visit(record);
  };
  for (const uint64_t number : retention.unseen) {
    if (number > history.state().head) break;
    LACUNA_ASSIGN(const Record record, history.At(number));
    visit_if_open(record);
  }
  for (uint64_t first = retention.seen_through + 1; first <= last; first += Ledger::kPageRecords) {
    LACUNA_ASSIGN(const auto records,
                  history.Range(first, std::min(last, first + Ledger::kPageRecords - 1)));
    std::ranges::for_each(records, visit_if_open);
  }
  return {};
}

net::Receipt ReceiptOf(const Record& record) {
  // A rollback's operation says all that was asked.
  const bool is_rollback = format::RollbackTarget(record.operation).has_value();
  return {.verb = net::kCommitVerb,
          .id = record.commit_id,
          .request = is_rollback ? record.operation : record.request,
          .number = record.number,
          .made_version = true,
          .time_ms = record.time_ms};
}

// The one under that id's name, which may be of another run.
Result<std::optional<StoredReceipt>> ReadStored(const Ledger& ledger, const History& history,
                                                std::string_view verb, std::string_view id) {
  const Tag tag = ledger.TagOf(NameOfReceipt(history.table(), verb, id));
  if (tag.revision == 0) return std::nullopt;
  // An operator may have chosen a history without its version.
  LACUNA_ASSIGN(const bool in_history, history.Contains(tag.versions.begin()->second));
  if (!in_history) return std::nullopt;
  LACUNA_ASSIGN(StoredReceipt stored, net::FromJson<StoredReceipt>(tag.id));
  if (verb == net::kCommitVerb && history.state().retention.Dropped(stored.receipt.number))
    return std::nullopt;
  return std::optional(std::move(stored));
}

}  // namespace

Status CheckReceipt(const net::Receipt& receipt) {
  const auto fits = [](const std::string& list) { return list.size() <= kListIdBytesMax; };
  if (receipt.id.empty() || receipt.id.size() > net::kCommitIdBytesMax) {
    return Fail(Code::kInvalid, Reason::kBadCommitId, "an id must have 1 to {} bytes, not {}",
                net::kCommitIdBytesMax, receipt.id.size());
  }
  if (receipt.verb.size() <= kNameDigits && receipt.request.size() <= format::kRequestDigits &&
      std::ranges::all_of(receipt.lists, fits)) {
    return {};
  }
  return Fail(Code::kInvalid, Reason::kBadMessage, "the receipt of '{}' is too large", receipt.id);
}

std::string NameOfReceipt(const std::string& table, std::string_view verb, std::string_view id) {
  const bool is_shared = verb != net::kCommitVerb && !net::SeriesOf(id).empty();
  const std::string key = std::format("{} {}", verb, is_shared ? net::SeriesOf(id) : id);
  return PrefixOf(table) + Sha256(key).Hex().substr(0, kNameDigits);
}

Result<Tag> ReceiptAsTag(const History& history, const StoredReceipt& stored) {
  LACUNA_ASSIGN(const Record record, history.At(stored.receipt.number));
  return ReceiptAsTag(history.table(), record.root, stored);
}

Tag ReceiptAsTag(const std::string& table, const Digest& root, const StoredReceipt& stored) {
  return Tag{.versions = {{table, {stored.receipt.number, root}}},
             .time_ms = stored.receipt.time_ms,
             .id = net::ToJson(stored),
             .removed = true};
}

Result<std::optional<StoredReceipt>> FindStoredReceipt(const Ledger& ledger, const History& history,
                                                       std::string_view verb, std::string_view id) {
  LACUNA_ASSIGN(std::optional<StoredReceipt> stored, ReadStored(ledger, history, verb, id));
  if (stored && stored->receipt.id != id) stored.reset();
  return stored;
}

std::map<std::string, Tag> ReceiptsOf(const Ledger& ledger, const std::string& table) {
  return ledger.tags(PrefixOf(table), PrefixOf(table) + kReceiptsFrom);
}

bool IsReceiptOf(const std::string& table, const std::string& name, const Tag& tag) {
  return name.starts_with(PrefixOf(table)) && tag.removed && tag.versions.size() == 1 &&
         tag.versions.contains(table);
}

Result<net::ReceiptsReply> FindReceipts(const Ledger& ledger, const History& history,
                                        const net::ReceiptsRequest& request) {
  net::ReceiptsReply reply;
  const TableState& state = history.state();
  if (state.head == 0) return reply;
  const bool of_commits = request.verb == net::kCommitVerb;
  if (of_commits && !request.id.empty()) {
    LACUNA_ASSIGN(const std::optional<Record> record, request.with_dropped
                                                          ? FindEvenIfDropped(history, request.id)
                                                          : history.Find(request.id));
    if (record) reply.receipt = ReceiptOf(*record);
  }
  if (!request.id.empty()) {
    LACUNA_ASSIGN(auto stored, FindStoredReceipt(ledger, history, request.verb, request.id));
    // Of two tables of the name that both had the id, the later counts.
    if (stored && (!reply.receipt || reply.receipt->number < stored->receipt.number))
      reply.receipt = std::move(stored->receipt);
  }
  if (request.open_with.empty()) return reply;
  if (of_commits) {
    LACUNA_TRY(ForEachOpen(history, [&](const Record& record) {
      const bool matches = record.commit_id.find(request.open_with) != std::string::npos;
      if (matches && (request.with_dropped || !state.retention.Dropped(record.number)))
        reply.open.push_back(ReceiptOf(record));
    }));
    return reply;
  }
  LACUNA_ASSIGN(auto last, ReadStored(ledger, history, request.verb, request.open_with));
  if (last && last->open) reply.open.push_back(std::move(last->receipt));
  return reply;
}

Result<std::optional<Record>> FindEvenIfDropped(const History& history, const std::string& id) {
  LACUNA_ASSIGN(std::optional<Record> found, history.Find(id));
  if (found || net::SeriesOf(id).empty()) return found;
  LACUNA_TRY(ForEachOpen(history, [&](const Record& record) {
    if (record.commit_id == id) found = record;
  }));
  return found;
}

Result<bool> IsOpen(const History& history, uint64_t number) {
  const Retention& retention = history.state().retention;
  LACUNA_ASSIGN(const Record record, history.At(number));
  return AwaitsUser(record) &&
         (number > retention.seen_through || retention.unseen.contains(number));
}

Result<Retention> WithSeen(const History& history, const std::vector<uint64_t>& numbers) {
  const uint64_t head = history.state().head;
  const Retention& from = history.state().retention;
  if (numbers.empty() && head <= from.seen_through + kUnlistedCommitsMax) return from;
  Retention to = from;
  to.unseen.clear();
  LACUNA_TRY(ForEachOpen(history, [&](const Record& record) { to.unseen.insert(record.number); }));
  for (const uint64_t number : numbers) to.unseen.erase(number);
  to.seen_through = std::max(from.seen_through, head);
  // By one, so that it outranks no decision on what stays.
  if (to != from) ++to.revision;
  return to;
}

}  // namespace lacuna::origin
