// What is known about the values of one column in a row group, a file or a subtree.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <variant>
#include <vector>

namespace lacuna::format {

using Int128 = __int128;

// Int128: booleans, integers and unscaled decimals as they are, DATE in days, TIME and every
// timestamp in nanoseconds. double: FLOAT and DOUBLE, never NaN. string: text and blobs, ordered
// as unsigned bytes.
using Value = std::variant<Int128, double, std::string>;

// Every value other than null and NaN lies in [min, max]; an absent end is unbounded. The ends
// need not occur in the data: stored strings are cut short (and may then not be UTF-8), and the
// version tree rounds doubles outwards. The default value rules out nothing.
struct Bounds {
  std::optional<Value> min;
  std::optional<Value> max;
  bool may_have_null = true;
  bool may_have_nan = true;
  bool may_have_value = true;  // one that is neither null nor NaN
  // For the text of a whole file, perhaps a ValueSet. Only a BoundsSet stores it.
  std::string value_set;

  static Bounds NoRows() { return {{}, {}, false, false, false}; }
  static Bounds AllNull() { return {{}, {}, true, false, false}; }
  bool operator==(const Bounds&) const = default;
};

// Bounds that cover the rows of both. They have no value set.
Bounds Union(const Bounds& a, const Bounds& b);
// False only if one range ends below the other's start. Ends of different kinds rule out nothing.
bool MayOverlap(const Bounds& a, const Bounds& b);

// Bounds by column id, in the compact form that pages store. Decodes only what is asked for.
class BoundsSet {
 public:
  BoundsSet() = default;
  // Ids must be distinct, and below 2^31. Doubles and strings are rounded outwards, to keep pages
  // small.
  explicit BoundsSet(std::vector<std::pair<uint32_t, Bounds>> columns);
  // Bytes that can't be decoded read as unknown bounds.
  static BoundsSet FromBytes(std::string bytes);

  // Unknown bounds for an id that the set lacks.
  Bounds Get(uint32_t column_id) const;
  // In order of id.
  std::vector<std::pair<uint32_t, Bounds>> All() const;
  const std::string& bytes() const { return bytes_; }
  // A file's entry stores a hash after its bounds, under an id that 0.1.2 passes over.
  std::string BytesWithHash(std::string_view hash) const;
  // Takes that hash off, if there is one.
  std::string TakeHash();
  // Before the hash it stores its FilterFile, under an id that 0.3.0 passes over.
  BoundsSet WithFilterFile(std::string_view encoded) const;
  std::string TakeFilterFile();
  bool operator==(const BoundsSet&) const = default;

 private:
  std::string bytes_;
};

}  // namespace lacuna::format
