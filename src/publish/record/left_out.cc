#include "publish/record/left_out.h"

#include <algorithm>
#include <charconv>
#include <format>
#include <ranges>
#include <utility>

#include "publish/record/identity.h"

namespace lacuna::publish {
namespace {

// An entry has so much of the hash of a name or a path, and of an id.
constexpr size_t kDigits = ReceiptMap::kHashDigits;
// After a name, so much of the hash of its path keeps apart the namesakes of several folders.
constexpr size_t kPathDigits = 3;

std::string HashOf(const std::string& text) { return Sha256(text).Hex().substr(0, kDigits); }

std::string StartOf(const Digest& id) { return id.Hex().substr(0, kDigits); }

// No name or path has a zero.
std::string KeyOfIdentity(const StagedFile& file) {
  return HashOf('\0' + std::to_string(IdentityOf(file)));
}

}  // namespace

Result<bool> LeftOut::Has(const rules::Published& file) {
  LACUNA_ASSIGN(const ReceiptMap::Entries entries, map_.Find(HashOf(file.name)));
  return std::ranges::count(std::views::values(entries), StartOf(file.id)) > 0;
}

Result<LeftOut::Passed> LeftOut::PassedOverFor(const StagedFile& file) {
  const std::string key = HashOf(file.source);
  LACUNA_ASSIGN(ReceiptMap::Entries entries, map_.Find(key));
  const std::string_view value = entries[key];
  if (!value.starts_with(StartOf(file.published_id())) || value.size() < 2 * kDigits)
    return Passed();
  Passed passed{.is_untouched =
                    value.substr(kDigits, kDigits) == HashOf(std::to_string(IdentityOf(file)))};
  std::from_chars(value.begin() + (2 * kDigits), value.end(), passed.applied_in);
  return passed;
}

void LeftOut::PassOver(const StagedFile& file, uint64_t applied_in) {
  unrecorded_[HashOf(file.source)] = std::format(
      "{}{}{}", StartOf(file.published_id()), HashOf(std::to_string(IdentityOf(file))), applied_in);
}

Result<bool> LeftOut::Remembers(const StagedFile& file) {
  const std::string key = KeyOfIdentity(file);
  LACUNA_ASSIGN(ReceiptMap::Entries entries, map_.Find(key));
  return entries[key] == StartOf(file.published_id());
}

void LeftOut::Remember(const StagedFile& file) {
  unrecorded_[KeyOfIdentity(file)] = StartOf(file.published_id());
}

Result<std::vector<rules::Published>> LeftOut::TwinsOf(const std::string& name,
                                                       rules::Contents& contents) {
  LACUNA_ASSIGN(const ReceiptMap::Entries entries, map_.Find(HashOf(name)));
  std::vector<rules::Published> twins;
  for (std::string digits : std::views::values(entries)) {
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
  std::vector<const StagedFile*> absent;
  std::vector<Digest> ids;
  for (size_t i = 0; i < files.size(); ++i) {
    if (records[i] != nullptr || files[i].entry.live_rows() == 0) continue;
    ids.push_back(absent.emplace_back(&files[i])->published_id());
  }
  if (absent.empty() && unrecorded_.empty()) return {};
  LACUNA_ASSIGN(rules::Contents contents, rules::Contents::Open(root, table_));
  LACUNA_TRY(contents.Load(ids));
  for (const StagedFile* file : absent) {
    const std::string& name = file->entry.name;
    const std::vector<std::string> known = contents.NamesOf(file->published_id());
    if (known.empty() || std::ranges::count(known, name) > 0) continue;
    LACUNA_ASSIGN(const bool is_recorded, Has({name, file->published_id()}));
    if (is_recorded) continue;
    unrecorded_[HashOf(name) + HashOf(file->source).substr(0, kPathDigits)] =
        StartOf(file->published_id());
  }
  return map_.Set(std::exchange(unrecorded_, {}), root.number);
}

}  // namespace lacuna::publish
