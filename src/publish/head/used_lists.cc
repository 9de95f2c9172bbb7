#include "publish/head/used_lists.h"

#include <algorithm>
#include <chrono>
#include <cstdlib>

#include "base/bytes.h"
#include "base/clock.h"
#include "format/tree/name_prefix.h"
#include "format/tree/notes.h"

namespace lacuna::publish {
namespace {

constexpr size_t kRandomBytes = 12;
// Well past the time for which origins keep what a list names.
constexpr std::chrono::microseconds kCarriedFor = std::chrono::days(30);

// Ids start with their time, so that a commit's notes go into one page.
std::string IdAt(int64_t micros, std::string_view rest) {
  return std::format("{:014x}{}", micros, HexEncode(rest));
}

std::string KeyOf(std::string_view id) { return "u" + std::string(id); }

constexpr const char* kReceiptId = "lists";

// Shorter than the id, since a receipt has many.
std::string InReceipt(const GivenList& list) { return Sha256(list.id).Hex().substr(0, 16); }

Result<std::vector<std::string>> RecordedLists(Table& table) {
  const net::ReceiptsRequest request{.verb = net::kListsVerb, .id = kReceiptId};
  LACUNA_ASSIGN(net::ReceiptsReply reply, table.tier().Receipts(table.name(), request));
  return reply.receipt ? std::move(reply.receipt->lists) : std::vector<std::string>();
}

}  // namespace

std::string NewListId() { return IdAt(WallMicros(), RandomBytes(kRandomBytes)); }

std::string ListIdOf(std::string_view bytes) {
  return IdAt(0, Sha256(bytes).view().substr(0, kRandomBytes));
}

Status CheckListsAgree(Table& table, const format::Tree& tree, std::span<const GivenList> lists) {
  if (lists.size() < 2) return {};
  std::vector<std::string> keys;
  for (const GivenList& list : lists) keys.push_back(KeyOf(list.id));
  LACUNA_ASSIGN(auto users, format::FindNotes(tree, table, keys));
  LACUNA_ASSIGN(const std::vector<std::string> quiet, RecordedLists(table));
  for (size_t i = 0; i < lists.size(); ++i) {
    if (!users[i].empty()) {
      users[i] = std::format("the commit that made {}@{}", table.name(), users[i]);
    } else if (std::ranges::count(quiet, InReceipt(lists[i])) > 0) {
      users[i] = "a commit that changed nothing";
    }
  }
  const auto fresh = std::ranges::find_if(users, &std::string::empty);
  const auto used = std::ranges::find_if_not(users, &std::string::empty);
  if (fresh == users.end() || used == users.end()) return {};
  return Fail(Code::kConflict, Reason::kListUsed,
              "nothing was committed: {} has already used {}, but not {}. "
              "If the command that was to write it again has failed, run that first; otherwise "
              "leave it out [list_used]",
              *used, lists[used - users.begin()].path.string(),
              lists[fresh - users.begin()].path.string());
}

Result<uint64_t> VersionThatUsed(Table& table, const format::Tree& tree,
                                 std::span<const GivenList> lists) {
  if (lists.empty()) return uint64_t{0};
  const std::string key = KeyOf(lists.front().id);
  LACUNA_ASSIGN(const auto users, format::FindNotes(tree, table, {&key, 1}));
  return uint64_t{std::strtoull(users.front().c_str(), nullptr, 10)};
}

Status RecordLists(Table& table, std::span<const GivenList> lists, uint64_t number) {
  if (lists.empty()) return {};
  net::Receipt receipt{.verb = net::kListsVerb, .id = kReceiptId, .number = number};
  std::ranges::transform(lists, std::back_inserter(receipt.lists), InReceipt);
  return table.tier().Receipts(table.name(), {.store = std::move(receipt)}).status();
}

std::map<std::string, std::string> NotesOnLists(std::span<const GivenList> lists, uint64_t number) {
  std::map<std::string, std::string> notes;
  for (const GivenList& list : lists) notes[KeyOf(list.id)] = std::to_string(number);
  return notes;
}

Result<std::map<std::string, std::string>> RecentNotesOnLists(Table& table,
                                                              const format::Tree& old) {
  LACUNA_ASSIGN(const auto records,
                format::RecordsWithPrefix(old, table, format::NoteName(KeyOf(""))));
  const std::string oldest = KeyOf(IdAt(WallMicros() - kCarriedFor.count(), ""));
  std::map<std::string, std::string> notes;
  for (const format::Page::Name& record : records) {
    std::string key = record.name.substr(format::NoteName("").size());
    if (key >= oldest) notes[std::move(key)] = record.absorber_name;
  }
  return notes;
}

}  // namespace lacuna::publish
