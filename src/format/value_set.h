// Which texts a column of one file may have: the first bits of a hash of each. Bounds can't rule
// out a symbol that lies between others, and this can.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace lacuna::format {

// A set is kept only while it is far smaller than the column that it saves fetching.
inline constexpr size_t kValueSetValuesMax = 12'000;
inline constexpr size_t kValueSetRowsPerValueMin = 16;
inline constexpr size_t kValueSetBytesMax = size_t{20} << 10;  // for all of a file's columns

uint32_t HashForValueSet(std::string_view text);

// Of hashes in any order, with repeats. At most about 1 in 256 other texts passes for a member.
std::string EncodeValueSet(std::vector<uint32_t> hashes);

// A set of both sets' texts. Empty, which rules out nothing, if either is or it would be too large.
std::string UniteValueSets(std::string_view a, std::string_view b);

class ValueSet {
 public:
  // Bytes that are empty or malformed rule out nothing.
  explicit ValueSet(std::string_view bytes);

  bool known() const { return bits_ != 0; }
  size_t size() const { return prefixes_.size(); }
  bool MayHaveAny(std::span<const uint32_t> hashes) const;

 private:
  friend std::string UniteValueSets(std::string_view a, std::string_view b);

  unsigned bits_ = 0;
  std::vector<uint32_t> prefixes_;  // ascending
};

}  // namespace lacuna::format
