#include "mirror/store/pin_set.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/text.h"

namespace lacuna::mirror {
namespace {

constexpr std::string_view kMagic = "LPR1";
// A version's flags. 0.2.0 expects a list of partners after any but 0.
constexpr uint8_t kKnowsPartners = 1;
constexpr uint8_t kIsAside = 2;
constexpr uint8_t kIsDropped = 4;
constexpr uint8_t kIsChosen = 8;

std::string EncodePinRecord(const PinRecord& record) {
  ByteWriter out;
  out.Raw(kMagic);
  out.String(record.tag);
  out.Varint(record.versions.size());
  for (const PinnedVersion& version : record.versions) {
    out.String(version.token.table);
    out.U64(version.token.number);
    out.Hash(version.token.root);
    const uint8_t flags =
        (version.partners ? kKnowsPartners : 0U) | (version.is_aside ? kIsAside : 0U) |
        (version.is_dropped ? kIsDropped : 0U) | (version.is_chosen ? kIsChosen : 0U);
    out.U8(flags);
    if (flags == 0) continue;
    const auto partners = version.partners.value_or(std::map<std::string, uint64_t>());
    out.Varint(partners.size());
    for (const auto& [table, number] : partners) {
      out.String(table);
      out.U64(number);
    }
  }
  return out.Take();
}

bool HasFetched(const StoredPin& pin, const format::Token& version) {
  return std::ranges::any_of(pin.records, [&](const PinRecord& record) {
    return record.tag.empty() &&
           std::ranges::count(record.versions, version, &PinnedVersion::token) > 0;
  });
}

}  // namespace

Digest MarkOfPlace(const Digest& file, uint32_t index) {
  ByteWriter place;
  place.Hash(file);
  place.U32(index);
  return Sha256(place.view());
}

Digest MarkOfPlaces(const Digest& file) { return Sha256(file.view()); }

bool StoredPin::Read(const Digest& hash, const Digest& file, uint32_t index) const {
  return Keeps(hash) && Keeps(file) &&
         (Keeps(MarkOfPlace(file, index)) || !Keeps(MarkOfPlaces(file)));
}

bool StoredPin::Keeps(const Digest& hash) const {
  return std::ranges::binary_search(hash_prefixes, hash.Prefix());
}

void StoredPin::Keep(std::vector<uint64_t> more_prefixes) {
  std::ranges::sort(more_prefixes);
  const auto middle =
      hash_prefixes.insert(hash_prefixes.end(), more_prefixes.begin(), more_prefixes.end());
  std::ranges::inplace_merge(hash_prefixes, middle);
  hash_prefixes.erase(std::ranges::unique(hash_prefixes).begin(), hash_prefixes.end());
}

void StoredPin::Note(const PinRecord& record) {
  std::erase(records, record);
  records.insert(records.begin(), record);
}

Status CheckOneSpelling(const std::string& name, const PinSet& pins) {
  if (pins.contains(name)) return {};
  for (const auto& [other, pin] : pins) {
    if (format::FoldCase(other) != format::FoldCase(name)) continue;
    return Fail(Code::kInvalid, Reason::kNameConflict,
                "there is a pin '{}', and --at could not tell '{}' from it; spell it so to add to "
                "it, or choose another name",
                Printable(other), Printable(name));
  }
  return {};
}

bool NoteTag(const PinRecord& tag, PinSet& pins) {
  bool changed = false;
  bool kept = false;
  const auto outdated = [&](const PinRecord& other) {
    return other.tag == tag.tag && other != tag;
  };
  for (auto& [name, pin] : pins) {
    changed = std::erase_if(pin.records, outdated) > 0 || changed;
    kept = kept || std::ranges::count(pin.records, tag) > 0;
  }
  if (kept) return changed;
  for (auto& [name, pin] : pins) {
    const bool named = format::FoldCase(name) == tag.tag;
    const auto concerns = [&](const PinnedVersion& version) {
      return named || HasFetched(pin, version.token);
    };
    if (std::ranges::none_of(tag.versions, concerns)) continue;
    pin.Note(tag);
    return true;
  }
  return changed;
}

std::string EncodePins(const PinSet& pins) {
  ByteWriter out;
  out.Varint(pins.size());
  for (const auto& [name, pin] : pins) {
    out.String(name);
    out.U64(pin.counted.chunks);
    out.U64(pin.counted.bytes);
    out.U64(static_cast<uint64_t>(pin.made_unix_us));
    out.Varint(pin.records.size());
    for (const PinRecord& record : pin.records) out.String(EncodePinRecord(record));
    out.Varint(pin.hash_prefixes.size());
    for (const uint64_t prefix : pin.hash_prefixes) out.U64(prefix);
  }
  return out.Take();
}

std::optional<PinSet> DecodePins(std::string_view bytes) {
  ByteReader in(bytes);
  PinSet pins;
  for (size_t left = in.Count(); left > 0; --left) {
    const std::string name(in.String());
    StoredPin pin{.counted = {in.U64(), in.U64()}, .made_unix_us = static_cast<int64_t>(in.U64())};
    for (size_t records = in.Count(); records > 0; --records) {
      std::optional<PinRecord> record = DecodePinRecord(in.String());
      if (!record) return std::nullopt;
      pin.records.push_back(*std::move(record));
    }
    pin.hash_prefixes.resize(in.Count(sizeof(uint64_t)));
    for (uint64_t& prefix : pin.hash_prefixes) prefix = in.U64();
    if (!std::ranges::is_sorted(pin.hash_prefixes)) return std::nullopt;
    pins.emplace(name, std::move(pin));
  }
  return in.done() ? std::optional(std::move(pins)) : std::nullopt;
}

std::optional<PinRecord> DecodePinRecord(std::string_view bytes) {
  ByteReader in(bytes);
  if (in.Raw(kMagic.size()) != kMagic) return std::nullopt;
  PinRecord record{.tag = std::string(in.String())};
  record.versions.resize(in.Count());
  for (PinnedVersion& version : record.versions) {
    version.token = {std::string(in.String()), in.U64(), in.Hash()};
    const uint8_t flags = in.U8();
    if (flags == 0) continue;
    version.is_aside = (flags & kIsAside) != 0;
    version.is_dropped = (flags & kIsDropped) != 0;
    version.is_chosen = (flags & kIsChosen) != 0;
    version.partners.emplace();
    for (size_t left = in.Count(); left > 0; --left) {
      const std::string table(in.String());
      version.partners->emplace(table, in.U64());
    }
    if ((flags & kKnowsPartners) == 0) version.partners.reset();
  }
  return in.done() ? std::optional(std::move(record)) : std::nullopt;
}

Digest MarkOfColumns() {
  static const Digest mark = Sha256("columns");
  return mark;
}

Digest MarkOfColumn(const std::string& table, std::string_view column) {
  return Sha256(std::format("column {} {}", table, format::FoldCase(column)));
}

bool StoredPin::KeepsColumn(const std::string& table, std::string_view column) const {
  return !Keeps(MarkOfColumns()) || Keeps(MarkOfColumn(table, column));
}

}  // namespace lacuna::mirror
