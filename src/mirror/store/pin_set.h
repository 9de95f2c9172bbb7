// A host's pins as a value, and their layout, which docs/node-formats.md gives.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/hash.h"
#include "base/result.h"
#include "mirror/types.h"

namespace lacuna::mirror {

// Beside a chunk's hash, a pin keeps a mark of each place where it read the chunk.
Digest MarkOfPlace(const Digest& file, uint32_t index);
// It has this for each file whose places it has marked, as releases up to 0.3.0 did not.
Digest MarkOfPlaces(const Digest& file);

struct StoredPin {
  ChunkCount counted;
  int64_t made_unix_us = 0;
  std::vector<PinRecord> records;  // The last written first.
  // Ascending. A prefix is enough, since a clash only keeps one more chunk from eviction.
  std::vector<uint64_t> hash_prefixes;

  bool Keeps(const Digest& hash) const;
  // Whether it may need that column of its files' footers.
  bool KeepsColumn(const std::string& table, std::string_view column) const;
  // Whether it read the chunk with that hash at that place, as far as it knows.
  bool Read(const Digest& hash, const Digest& file, uint32_t index) const;
  void Keep(std::vector<uint64_t> more_prefixes);
  // Makes it the last written, whether or not it is new.
  void Note(const PinRecord& record);
};

using PinSet = std::map<std::string, StoredPin>;

// Fails if `name` would be a new pin, which only its case tells from another.
Status CheckOneSpelling(const std::string& name, const PinSet& pins);

// A tag has one meaning on a host, and one record serves all pins. This removes any other, and
// keeps it with a pin that has one of its versions or its name, if any has. Returns whether that is
// a change.
bool NoteTag(const PinRecord& tag, PinSet& pins);

std::string EncodePins(const PinSet& pins);
// These are empty if the bytes are malformed.
std::optional<PinSet> DecodePins(std::string_view bytes);
std::optional<PinRecord> DecodePinRecord(std::string_view bytes);

// A pin that has the first has the second for each column that its queries asked of a footer.
Digest MarkOfColumns();
Digest MarkOfColumn(const std::string& table, std::string_view column);

}  // namespace lacuna::mirror
