#include "format/codec.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "format/loosen.h"
#include "format/token.h"

namespace lacuna::format {
namespace {

using Uint128 = unsigned __int128;

constexpr unsigned kMayHaveNull = 1U << 0U;
constexpr unsigned kMayHaveNan = 1U << 1U;
constexpr unsigned kMayHaveValue = 1U << 2U;
constexpr unsigned kHasMin = 1U << 3U;
constexpr unsigned kHasMax = 1U << 4U;
constexpr unsigned kKindShift = 5;  // the index of the alternative in Value

void WriteVarint128(Uint128 value, ByteWriter& out) {
  for (; value >= 0x80; value >>= 7U) out.U8(static_cast<uint8_t>(value | 0x80U));
  out.U8(static_cast<uint8_t>(value));
}

Uint128 ReadVarint128(ByteReader& in) {
  Uint128 value = 0;
  for (unsigned shift = 0; shift < 128; shift += 7) {
    const Uint128 byte = in.U8();
    value |= (byte & 0x7fU) << shift;
    if (byte < 0x80) return value;
  }
  in.Reject();
  return 0;
}

// Each end is written against a base: the minimum against zero or nothing, the maximum against
// the minimum.
void WriteEnd(Int128 value, Int128 base, ByteWriter& out) {
  WriteSigned(static_cast<Int128>(static_cast<Uint128>(value) - static_cast<Uint128>(base)), out);
}

Int128 ReadEnd(Int128 base, ByteReader& in) {
  return static_cast<Int128>(static_cast<Uint128>(base) + static_cast<Uint128>(ReadSigned(in)));
}

// A round double ends in zero bytes, which a varint of the reversed bytes leaves out.
void WriteEnd(double value, double base, ByteWriter& out) {
  out.Varint(__builtin_bswap64(std::bit_cast<uint64_t>(value) ^ std::bit_cast<uint64_t>(base)));
}

double ReadEnd(double base, ByteReader& in) {
  return std::bit_cast<double>(__builtin_bswap64(in.Varint()) ^ std::bit_cast<uint64_t>(base));
}

void WriteEnd(const std::string& value, const std::string& base, ByteWriter& out) {
  const size_t shared = SharedPrefixLength(value, base);
  if (!base.empty()) out.Varint(shared);
  out.String(std::string_view(value).substr(shared));
}

std::string ReadEnd(const std::string& base, ByteReader& in) {
  const uint64_t shared = base.empty() ? 0 : in.Varint();
  if (shared > base.size()) in.Reject();
  return base.substr(0, shared).append(in.String());
}

template <typename T>
void WriteEnds(const Bounds& bounds, ByteWriter& out) {
  if (bounds.min) WriteEnd(std::get<T>(*bounds.min), T{}, out);
  if (bounds.max)
    WriteEnd(std::get<T>(*bounds.max), bounds.min ? std::get<T>(*bounds.min) : T{}, out);
}

template <typename T>
void ReadEnds(unsigned flags, ByteReader& in, Bounds& bounds) {
  T base{};
  if ((flags & kHasMin) != 0) bounds.min = base = ReadEnd(base, in);
  if ((flags & kHasMax) != 0) bounds.max = ReadEnd(base, in);
}

bool ReadFlag(ByteReader& in) {
  const uint8_t flag = in.U8();
  if (flag > 1) in.Reject();
  return flag == 1;
}

}  // namespace

void WriteSigned(Int128 value, ByteWriter& out) {
  const Uint128 doubled = static_cast<Uint128>(value) << 1U;
  WriteVarint128(value < 0 ? ~doubled : doubled, out);
}

Int128 ReadSigned(ByteReader& in) {
  const Uint128 zigzag = ReadVarint128(in);
  return static_cast<Int128>((zigzag & 1U) != 0 ? ~(zigzag >> 1U) : zigzag >> 1U);
}

uint32_t ReadVarint32(ByteReader& in) {
  const uint64_t value = in.Varint();
  if (value > std::numeric_limits<uint32_t>::max()) in.Reject();
  return in.ok() ? static_cast<uint32_t>(value) : 0;
}

void WriteOptionalHash(const std::optional<Digest>& digest, ByteWriter& out) {
  out.U8(digest ? 1 : 0);
  if (digest) out.Hash(*digest);
}

std::optional<Digest> ReadOptionalHash(ByteReader& in) {
  if (!ReadFlag(in)) return std::nullopt;
  return in.Hash();
}

void WriteBounds(const Bounds& bounds, ByteWriter& out) {
  const Bounds stored = MakeStorable(bounds);
  const std::optional<Value>& either = stored.min ? stored.min : stored.max;
  const size_t kind = either ? either->index() : 0;
  out.U8(static_cast<uint8_t>(
      (stored.may_have_null ? kMayHaveNull : 0) | (stored.may_have_nan ? kMayHaveNan : 0) |
      (stored.may_have_value ? kMayHaveValue : 0) | (stored.min ? kHasMin : 0) |
      (stored.max ? kHasMax : 0) | (kind << kKindShift)));
  if (either) std::visit([&]<typename T>(const T&) { WriteEnds<T>(stored, out); }, *either);
}

Bounds ReadBounds(ByteReader& in) {
  const unsigned flags = in.U8();
  Bounds bounds;
  bounds.may_have_null = (flags & kMayHaveNull) != 0;
  bounds.may_have_nan = (flags & kMayHaveNan) != 0;
  bounds.may_have_value = (flags & kMayHaveValue) != 0;
  switch (flags >> kKindShift) {
    case 0:
      ReadEnds<Int128>(flags, in, bounds);
      break;
    case 1:
      ReadEnds<double>(flags, in, bounds);
      break;
    case 2:
      ReadEnds<std::string>(flags, in, bounds);
      break;
    default:
      in.Reject();
  }
  if (!HasSoundEnds(bounds)) in.Reject();
  return in.ok() ? bounds : Bounds{};
}

void WriteFileEntry(const FileEntry& entry, ByteWriter& out) {
  if (!entry.marks.empty()) {
    out.String({});  // No file has that name.
    out.String(entry.marks.Encode());
  }
  out.String(entry.name);
  out.Hash(entry.id);
  for (const uint64_t number :
       {entry.size, entry.footer_size, entry.stored_rows, entry.row_groups, entry.written_at}) {
    out.Varint(number);
  }
  out.Varint(entry.partition.size());
  for (const PartitionValue& value : entry.partition) {
    out.String(value.column);
    out.U8(value.text ? 1 : 0);
    if (value.text) out.String(*value.text);
  }
  const BoundsSet bounds =
      entry.filters ? entry.bounds.WithFilterFile(entry.filters->Encode()) : entry.bounds;
  out.String(entry.outline ? bounds.BytesWithHash(entry.outline->view()) : bounds.bytes());
}

FileEntry ReadFileEntry(ByteReader& in) {
  FileEntry entry;
  entry.name = in.String();
  if (entry.name.empty()) {
    entry.marks = Marks::Decode(in.String()).value_or(Marks());
    if (entry.marks.empty()) in.Reject();
    entry.name = in.String();
  }
  entry.id = in.Hash();
  for (uint64_t* number : {&entry.size, &entry.footer_size, &entry.stored_rows, &entry.row_groups,
                           &entry.written_at}) {
    *number = in.Varint();
  }
  if (!CheckFileName(entry.name).ok() || entry.marks.end() > entry.stored_rows ||
      entry.footer_size > std::min(entry.size, kFooterBytesMax)) {
    in.Reject();
  }
  for (size_t left = in.Count(2); left > 0 && in.ok(); --left) {
    PartitionValue& value = entry.partition.emplace_back();
    value.column = in.String();
    if (ReadFlag(in)) value.text = in.String();
  }
  entry.bounds = BoundsSet::FromBytes(std::string(in.String()));
  entry.outline = Digest::FromBytes(entry.bounds.TakeHash());
  entry.filters = FilterFile::Decode(entry.bounds.TakeFilterFile());
  return entry;
}

void WriteSummary(const Summary& summary, bool counts_marks, ByteWriter& out) {
  for (const uint64_t number :
       {summary.files, summary.bytes, summary.rows, summary.row_groups, summary.written_at_max}) {
    out.Varint(number);
  }
  out.String(summary.bounds.bytes());
  LACUNA_CHECK(counts_marks || summary.marked_rows == 0);
  if (counts_marks) out.Varint(summary.marked_rows);
}

Summary ReadSummary(ByteReader& in, bool counts_marks) {
  Summary summary;
  for (uint64_t* number : {&summary.files, &summary.bytes, &summary.rows, &summary.row_groups,
                           &summary.written_at_max}) {
    *number = in.Varint();
  }
  summary.bounds = BoundsSet::FromBytes(std::string(in.String()));
  if (counts_marks) summary.marked_rows = in.Varint();
  return summary;
}

}  // namespace lacuna::format
