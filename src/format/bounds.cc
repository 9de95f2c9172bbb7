#include "format/bounds.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/result.h"
#include "format/codec.h"
#include "format/loosen.h"

namespace lacuna::format {
namespace {

// A value set is filed under its column's id plus this, where older readers never look.
constexpr uint32_t kValueSetIds = uint32_t{1} << 31;

constexpr uint32_t kHashId = UINT32_MAX;
constexpr uint32_t kFilterFileId = kHashId - 1;
constexpr size_t kHashBytes = 32;

bool Comparable(const std::optional<Value>& a, const std::optional<Value>& b) {
  return a && b && a->index() == b->index();
}

// Calls `visit` with each id and its encoded bounds, for as long as it returns true.
template <typename Visit>
void ForEachEncoded(std::string_view bytes, const Visit& visit) {
  ByteReader in(bytes);
  for (uint32_t id = 0; !in.rest().empty(); ++id) {
    id += ReadVarint32(in);
    const std::string_view encoded = in.String();
    if (!in.ok() || !visit(id, encoded)) return;
  }
}

Bounds Decode(std::string_view encoded) {
  ByteReader in(encoded);
  return ReadBounds(in);
}

std::string Appended(std::string_view bytes, uint32_t last_id, std::string_view value) {
  uint32_t next_id = 0;
  ForEachEncoded(bytes, [&](uint32_t id, std::string_view /*encoded*/) {
    next_id = id + 1;
    return true;
  });
  ByteWriter out;
  out.Raw(bytes);
  out.Varint(last_id - next_id);
  out.String(value);
  return out.Take();
}

// Undoes Appended: the size of the bytes, and the value, which is empty if there is none.
std::pair<size_t, std::string> FindLast(std::string_view bytes, uint32_t last_id) {
  size_t end = 0;
  std::string value;
  ForEachEncoded(bytes, [&](uint32_t id, std::string_view encoded) {
    if (id == last_id) {
      value = encoded;
    } else {
      end = encoded.data() + encoded.size() - bytes.data();
    }
    return id != last_id;
  });
  if (value.empty() || Appended(bytes.substr(0, end), last_id, value) != bytes) return {};
  return {end, std::move(value)};
}

}  // namespace

bool MayOverlap(const Bounds& a, const Bounds& b) {
  const auto below = [](const Bounds& low, const Bounds& high) {
    return Comparable(low.max, high.min) && *low.max < *high.min;
  };
  return !below(a, b) && !below(b, a);
}

Bounds Union(const Bounds& a, const Bounds& b) {
  Bounds both;
  if (!a.may_have_value) {
    both = b;
  } else if (!b.may_have_value) {
    both = a;
  } else {
    if (Comparable(a.min, b.min)) both.min = std::min(a.min, b.min);
    if (Comparable(a.max, b.max)) both.max = std::max(a.max, b.max);
  }
  both.value_set.clear();
  both.may_have_null = a.may_have_null || b.may_have_null;
  both.may_have_nan = a.may_have_nan || b.may_have_nan;
  return both;
}

BoundsSet::BoundsSet(std::vector<std::pair<uint32_t, Bounds>> columns) {
  std::ranges::sort(columns, {}, &std::pair<uint32_t, Bounds>::first);
  ByteWriter out;
  uint64_t next_id = 0;
  const auto write = [&](uint32_t id, std::string_view encoded) {
    LACUNA_CHECK(id >= next_id);
    out.Varint(id - next_id);
    out.String(encoded);
    next_id = uint64_t{id} + 1;
  };
  std::vector<std::pair<uint32_t, std::string>> value_sets;
  for (auto& [id, bounds] : columns) {
    if (id >= kValueSetIds || bounds == Bounds{}) continue;
    if (!bounds.value_set.empty()) value_sets.emplace_back(id, std::move(bounds.value_set));
    ByteWriter encoded;
    WriteBounds(RoundOutwards(std::move(bounds)), encoded);
    write(id, encoded.view());
  }
  for (const auto& [id, set] : value_sets) write(id + kValueSetIds, set);
  bytes_ = out.Take();
}

BoundsSet BoundsSet::FromBytes(std::string bytes) {
  BoundsSet set;
  set.bytes_ = std::move(bytes);
  return set;
}

std::string BoundsSet::BytesWithHash(std::string_view hash) const {
  return Appended(bytes_, kHashId, hash);
}

std::string BoundsSet::TakeHash() {
  if (bytes_.size() <= kHashBytes || bytes_[bytes_.size() - kHashBytes - 1] != kHashBytes)
    return {};
  const auto [end, hash] = FindLast(bytes_, kHashId);
  if (hash.size() != kHashBytes) return {};
  bytes_.resize(end);
  return hash;
}

BoundsSet BoundsSet::WithFilterFile(std::string_view encoded) const {
  return FromBytes(Appended(bytes_, kFilterFileId, encoded));
}

std::string BoundsSet::TakeFilterFile() {
  const auto [end, encoded] = FindLast(bytes_, kFilterFileId);
  if (!encoded.empty()) bytes_.resize(end);
  return encoded;
}

Bounds BoundsSet::Get(uint32_t column_id) const {
  Bounds found;
  ForEachEncoded(bytes_, [&](uint32_t id, std::string_view encoded) {
    if (id == column_id && id < kValueSetIds) found = Decode(encoded);
    if (id >= kValueSetIds && id - kValueSetIds == column_id) found.value_set = encoded;
    return id < column_id || (found.min && std::holds_alternative<std::string>(*found.min));
  });
  return found;
}

std::vector<std::pair<uint32_t, Bounds>> BoundsSet::All() const {
  std::vector<std::pair<uint32_t, Bounds>> columns;
  ForEachEncoded(bytes_, [&](uint32_t id, std::string_view encoded) {
    if (id < kValueSetIds) {
      columns.emplace_back(id, Decode(encoded));
      return true;
    }
    const auto column =
        std::ranges::find(columns, id - kValueSetIds, &std::pair<uint32_t, Bounds>::first);
    if (column != columns.end()) column->second.value_set = encoded;
    return true;
  });
  return columns;
}

}  // namespace lacuna::format
