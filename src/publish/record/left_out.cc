#include "publish/record/left_out.h"

#include <algorithm>
#include <ranges>

#include "net/receipt_wire.h"

namespace lacuna::publish {
namespace {

constexpr const char* kReceiptId = "left-out";
// An entry has so much of the hash of a name, and then of an id.
constexpr size_t kDigits = 12;

std::string StartOf(const std::string& name) { return Sha256(name).Hex().substr(0, kDigits); }

std::string EntryOf(const rules::Published& file) {
  return StartOf(file.name) + file.id.Hex().substr(0, kDigits);
}

}  // namespace

Result<const std::set<std::string>*> LeftOut::Entries() {
  if (entries_) return &*entries_;
  LACUNA_ASSIGN(const net::ReceiptsReply reply,
                table_.tier().Receipts(table_.name(), {.verb = net::kListsVerb, .id = kReceiptId}));
  const std::vector<std::string> entries = reply.receipt.value_or(net::Receipt()).lists;
  return &entries_.emplace(entries.begin(), entries.end());
}

Result<bool> LeftOut::Has(const rules::Published& file) {
  LACUNA_ASSIGN(const auto* entries, Entries());
  return entries->contains(EntryOf(file));
}

Result<std::vector<rules::Published>> LeftOut::TwinsOf(const std::string& name,
                                                       rules::Contents& contents) {
  LACUNA_ASSIGN(const auto* entries, Entries());
  const std::string start = StartOf(name);
  std::vector<rules::Published> twins;
  for (auto entry = entries->lower_bound(start);
       entry != entries->end() && entry->starts_with(start); ++entry) {
    std::string digits = entry->substr(kDigits);
    digits.resize(2 * Digest::kSize, '0');
    const Digest padded = Digest::FromHex(digits).value_or(Digest());
    LACUNA_ASSIGN(const auto ids, contents.IdsStartingWith(padded.view().substr(0, kDigits / 2)));
    LACUNA_TRY(contents.Load(ids));
    for (const Digest& id : ids) {
      for (std::string& other : contents.NamesOf(id)) twins.push_back({std::move(other), id});
    }
  }
  return twins;
}

Status LeftOut::Record(const format::Root& root, std::span<const StagedFile> files) {
  std::vector<std::string> names;
  names.reserve(files.size());
  for (const StagedFile& file : files) names.push_back(file.entry.name);
  format::PageSearch search(table_);
  LACUNA_ASSIGN(const auto records, search.Find<format::Page::Name>(root.tree.names, names));
  net::Receipt receipt{.verb = net::kListsVerb, .id = kReceiptId, .number = root.number};
  std::vector<rules::Published> absent;
  std::vector<Digest> ids;
  for (size_t i = 0; i < files.size(); ++i) {
    if (records[i] != nullptr || files[i].entry.live_rows() == 0) continue;
    absent.push_back({names[i], ids.emplace_back(files[i].published_id())});
  }
  if (absent.empty()) return {};
  LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(root, table_));
  LACUNA_TRY(contents.Load(ids));
  for (const rules::Published& file : std::views::reverse(absent)) {
    const std::vector<std::string> known = contents.NamesOf(file.id);
    if (!known.empty() && std::ranges::count(known, file.name) == 0 &&
        receipt.lists.size() < net::kReceiptListsMax)
      receipt.lists.push_back(EntryOf(file));
  }
  if (receipt.lists.empty()) return {};
  LACUNA_ASSIGN(const auto* entries, Entries());
  const auto is_known = [&](const std::string& entry) { return entries->contains(entry); };
  if (std::ranges::all_of(receipt.lists, is_known)) return {};
  entries_.reset();
  return table_.tier().Receipts(table_.name(), {.store = std::move(receipt)}).status();
}

}  // namespace lacuna::publish
