#include "mirror/store/pin_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <tuple>
#include <utility>

#include "base/clock.h"

namespace lacuna::mirror {
namespace {

constexpr TwinFile::Kind kPinsFile = {"pins", "LCNPINS_"};

std::vector<format::Token> FetchedVersions(std::span<const PinRecord> records) {
  std::vector<format::Token> tokens;
  for (const PinRecord& record : records) {
    if (!record.tag.empty()) continue;
    for (const PinnedVersion& version : record.versions) {
      if (!version.is_dropped) tokens.push_back(version.token);
    }
  }
  std::ranges::sort(tokens, [](const format::Token& a, const format::Token& b) {
    return std::tie(a.table, b.number, a.root) < std::tie(b.table, a.number, b.root);
  });
  tokens.erase(std::ranges::unique(tokens).begin(), tokens.end());
  return tokens;
}

// Both have the pin after a crash in the middle of its move, or if an earlier release ran again.
void Adopt(StoredPin earlier, StoredPin& pin) {
  if (earlier.counted.bytes >= pin.counted.bytes) pin.counted = earlier.counted;
  pin.made_unix_us = std::max(pin.made_unix_us, earlier.made_unix_us);
  std::ranges::reverse(earlier.records);
  for (const PinRecord& record : earlier.records) pin.Note(record);
  pin.Keep(std::move(earlier.hash_prefixes));
}

}  // namespace

PinStore::PinStore(FileSystem& file_system, const Path& folder, Presence& presence)
    : presence_(presence), file_(file_system, folder, kPinsFile) {}

Result<std::unique_ptr<PinStore>> PinStore::Open(FileSystem& file_system, const Path& folder,
                                                 Presence& presence) {
  std::unique_ptr<PinStore> store(new PinStore(file_system, folder, presence));
  LACUNA_TRY(store->Load(folder));
  return store;
}

Status PinStore::Load(const Path& folder) {
  const MutexLock lock(change_mutex_);
  LACUNA_ASSIGN(const std::optional<TwinFile::Contents> contents, file_.Load());
  std::optional<PinSet> stored = contents ? DecodePins(contents->body) : std::nullopt;
  has_file_ = stored.has_value();
  if (!stored && file_.WasSaved()) {
    spdlog::error("both copies of the pins in {} are damaged; make them again with `lacuna fetch`",
                  folder.string());
  }
  PinSet pins = std::move(stored).value_or(PinSet());
  PinSet earlier;
  Status read = presence_.ReadEarlierPins(earlier);
  if (!read.ok() && !presence_.damaged()) return read;
  also_in_presence_ = !earlier.empty();
  for (auto& [name, pin] : earlier) Adopt(std::move(pin), pins[name]);
  MakeCurrent(pins);
  if (!has_file_ && !also_in_presence_) return {};
  // It mends a damaged copy. On a full disk it may fail, and the next change does the same.
  if (const Status saved = SaveLocked(std::move(pins)); !saved.ok()) {
    spdlog::warn("{}", saved.error().message);
  }
  return {};
}

std::shared_ptr<const PinSet> PinStore::Current() const {
  const MutexLock lock(mutex_);
  return pins_;
}

void PinStore::MakeCurrent(PinSet pins) {
  const MutexLock lock(mutex_);
  pins_ = std::make_shared<const PinSet>(std::move(pins));
}

Status PinStore::SaveLocked(PinSet pins) {
  const TwinFile::Contents contents{.body = EncodePins(pins)};
  has_file_ = true;
  LACUNA_TRY(file_.Save(contents));
  disk_bytes_ = 2 * contents.body.size();
  // A crash here leaves the earlier pins in both places. They must leave the database before a
  // removal is confirmed, or the next start would bring that pin back.
  if (also_in_presence_) {
    const Status dropped = presence_.DropEarlierPins();
    if (!dropped.ok() && !presence_.damaged()) return dropped;
    also_in_presence_ = !dropped.ok();
  }
  MakeCurrent(std::move(pins));
  return {};
}

Status PinStore::Add(const std::string& name, const std::map<Digest, uint64_t>& lengths,
                     std::span<const PinRecord> records, const std::stop_token& stop) {
  const MutexLock lock(change_mutex_);
  PinSet pins = *Current();
  LACUNA_TRY(CheckOneSpelling(name, pins));
  StoredPin& pin = pins[name];
  std::vector<uint64_t> prefixes;
  for (const auto& [hash, length] : lengths) {
    if (length > 0 && !pin.Keeps(hash)) pin.counted.Add(length);
    prefixes.push_back(hash.Prefix());
  }
  pin.Keep(std::move(prefixes));
  for (const PinRecord& record : records) {
    if (record.tag.empty()) pin.Note(record);
  }
  for (const PinRecord& record : records) {
    if (!record.tag.empty()) NoteTag(record, pins);
  }
  pin.made_unix_us = WallMicros();
  const std::shared_ptr<const PinSet> before = Current();
  LACUNA_TRY(SaveLocked(std::move(pins)));
  if (!stop.stop_requested()) return {};
  // The disk may have hung for so long that the user was told of a failure.
  LACUNA_TRY(SaveLocked(*before));
  return Fail(Code::kCancelled, Reason::kCancelled, "the fetch was cancelled");
}

Status PinStore::Note(const std::string& name, std::span<const PinRecord> records) {
  const MutexLock lock(change_mutex_);
  PinSet pins = *Current();
  if (!pins.contains(name)) return {};
  for (const PinRecord& record : records) pins[name].Note(record);
  return SaveLocked(std::move(pins));
}

Status PinStore::NoteTags(std::span<const PinRecord> tags) {
  const MutexLock lock(change_mutex_);
  PinSet pins = *Current();
  bool changed = false;
  for (const PinRecord& tag : tags) changed = NoteTag(tag, pins) || changed;
  return changed ? SaveLocked(std::move(pins)) : Status();
}

Result<bool> PinStore::Remove(const std::string& name) {
  const MutexLock lock(change_mutex_);
  PinSet pins = *Current();
  const auto removed = pins.extract(name);
  if (!removed) return false;
  for (const PinRecord& record : removed.mapped().records) {
    const auto knows_tag = [&](const auto& pin) {
      return std::ranges::count(pin.second.records, record.tag, &PinRecord::tag) > 0;
    };
    if (!record.tag.empty() && std::ranges::none_of(pins, knows_tag)) NoteTag(record, pins);
  }
  LACUNA_TRY(SaveLocked(std::move(pins)));
  return true;
}

Status PinStore::Rewrite() {
  const MutexLock lock(change_mutex_);
  return has_file_ ? SaveLocked(*Current()) : Status();
}

std::vector<PinInfo> PinStore::List() const {
  const std::shared_ptr<const PinSet> pins = Current();
  std::vector<PinInfo> list;
  for (const auto& [name, pin] : *pins) {
    list.push_back(
        {name, pin.counted, pin.made_unix_us, FetchedVersions(pin.records), pin.records});
  }
  return list;
}

bool PinStore::Keeps(const std::string& name, const Digest& hash) const {
  const std::shared_ptr<const PinSet> pins = Current();
  const auto pin = pins->find(name);
  return pin != pins->end() && pin->second.Keeps(hash);
}

bool PinStore::Keeps(const Digest& hash) const {
  const std::shared_ptr<const PinSet> pins = Current();
  return std::ranges::any_of(*pins, [&](const auto& pin) { return pin.second.Keeps(hash); });
}

}  // namespace lacuna::mirror
