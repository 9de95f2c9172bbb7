#include "format/parquet/thrift.h"

namespace lacuna::format::thrift {
namespace {

// Parquet's own structs nest 8 deep.
constexpr int kDepthMax = 64;
constexpr unsigned kLongListSize = 15;
constexpr int kIdDeltaMax = 15;

Type LowType(unsigned byte) { return static_cast<Type>(byte & 0x0fU); }
bool IsInteger(Type type) { return type >= Type::kI16 && type <= Type::kI64; }

int64_t FromZigzag(uint64_t value) { return static_cast<int64_t>((value >> 1U) ^ -(value & 1U)); }

void AppendVarint(uint64_t value, std::string& out) {
  for (; value >= 0x80; value >>= 7U) out.push_back(static_cast<char>(value | 0x80U));
  out.push_back(static_cast<char>(value));
}

void AppendZigzag(int64_t value, std::string& out) {
  const uint64_t doubled = static_cast<uint64_t>(value) << 1U;
  AppendVarint(value < 0 ? ~doubled : doubled, out);
}

void AppendNibbles(size_t high, Type low, std::string& out) {
  out.push_back(static_cast<char>((high << 4U) | static_cast<size_t>(low)));
}

}  // namespace

inline void Reader::Invalidate() {
  ok_ = false;
  at_ = end_;
}

inline uint8_t Reader::Byte() {
  if (at_ != end_) return static_cast<uint8_t>(*at_++);
  ok_ = false;
  return 0;
}

inline uint64_t Reader::Varint() {
  uint64_t value = 0;
  for (unsigned shift = 0; shift < 64; shift += 7) {
    const uint64_t byte = Byte();
    value |= (byte & 0x7fU) << shift;
    if (byte < 0x80) return ok_ ? value : 0;
  }
  Invalidate();
  return 0;
}

inline void Reader::Advance(uint64_t count) {
  if (count > static_cast<uint64_t>(end_ - at_)) {
    Invalidate();
  } else {
    at_ += count;
  }
}

inline size_t Reader::ListHead(Type& element) {
  const unsigned head = Byte();
  element = LowType(head);
  const uint64_t count = (head >> 4U) == kLongListSize ? Varint() : head >> 4U;
  // Every element takes a byte or more.
  if (count > static_cast<uint64_t>(end_ - at_)) Invalidate();
  return ok_ ? count : 0;
}

bool Reader::NextField(Field& field) {
  const unsigned head = Byte();
  if (LowType(head) == Type::kStop) return false;
  const int delta = static_cast<int>(head >> 4U);
  field.id = static_cast<int16_t>(delta != 0 ? field.id + delta : FromZigzag(Varint()));
  field.type = LowType(head);
  return ok_;
}

bool Reader::NextWholeField(Field& field) {
  if (!NextField(field)) return false;
  field.value = Skip(field.type);
  return ok_;
}

int64_t Reader::Integer(Type type) {
  if (!IsInteger(type)) Invalidate();
  return FromZigzag(Varint());
}

std::string_view Reader::Binary(Type type) {
  if (type != Type::kBinary) Invalidate();
  const uint64_t length = Varint();
  const char* const start = at_;
  Advance(length);
  return ok_ ? std::string_view(start, at_) : std::string_view();
}

size_t Reader::StructList(Type type) {
  if (type != Type::kList) Invalidate();
  Type element = Type::kStop;
  const size_t count = ListHead(element);
  if (count > 0 && element != Type::kStruct) Invalidate();
  return ok_ ? count : 0;
}

std::string_view Reader::Skip(Type type) {
  const char* const start = at_;
  SkipValue(type, 0);
  return ok_ ? std::string_view(start, at_) : std::string_view();
}

// NOLINTBEGIN(misc-no-recursion): kDepthMax bounds it.

// Parsing a footer is almost all this loop, so the common types stay out of SkipValue.
void Reader::SkipStruct(int depth) {
  for (unsigned head = Byte(); LowType(head) != Type::kStop; head = Byte()) {
    if ((head >> 4U) == 0) Varint();
    const Type type = LowType(head);
    if (IsInteger(type)) {
      Varint();
    } else if (type == Type::kBinary) {
      Advance(Varint());
    } else if (type > Type::kFalse) {
      SkipValue(type, depth + 1);
    }
  }
}

void Reader::SkipElement(Type type, int depth) {
  // In a container, unlike in a struct, a boolean takes a byte of its own.
  SkipValue(type == Type::kTrue || type == Type::kFalse ? Type::kByte : type, depth + 1);
}

void Reader::SkipValue(Type type, int depth) {
  switch (depth > kDepthMax ? Type::kStop : type) {
    case Type::kTrue:
    case Type::kFalse:
      break;
    case Type::kByte:
      Advance(1);
      break;
    case Type::kI16:
    case Type::kI32:
    case Type::kI64:
      Varint();
      break;
    case Type::kDouble:
      Advance(sizeof(double));
      break;
    case Type::kUuid:
      Advance(16);
      break;
    case Type::kBinary:
      Advance(Varint());
      break;
    case Type::kList:
    case Type::kSet: {
      Type element = Type::kStop;
      for (size_t left = ListHead(element); left > 0 && ok_; --left) SkipElement(element, depth);
      break;
    }
    case Type::kMap: {
      uint64_t left = Varint();
      const unsigned types = left > 0 ? Byte() : 0;
      for (; left > 0 && ok_; --left) {
        SkipElement(LowType(types >> 4U), depth);
        SkipElement(LowType(types), depth);
      }
      break;
    }
    case Type::kStruct:
      SkipStruct(depth);
      break;
    default:
      Invalidate();
  }
}

// NOLINTEND(misc-no-recursion)

std::vector<Field> Fields(std::string_view encoded_struct) {
  std::vector<Field> fields;
  Reader reader(encoded_struct);
  for (Field field; reader.NextWholeField(field);) fields.push_back(field);
  return fields;
}

std::vector<std::string_view> Structs(const Field& list) {
  Reader reader(list.value);
  std::vector<std::string_view> structs(reader.StructList(list.type));
  for (std::string_view& encoded : structs) encoded = reader.Skip(Type::kStruct);
  return structs;
}

int64_t Integer(const Field& field) { return Reader(field.value).Integer(field.type); }

std::string_view Binary(const Field& field) { return Reader(field.value).Binary(field.type); }

void Writer::Head(int16_t id, Type type) {
  const int delta = id - last_id_;
  const bool is_short = delta > 0 && delta <= kIdDeltaMax;
  AppendNibbles(is_short ? static_cast<size_t>(delta) : 0, type, out_);
  if (!is_short) AppendZigzag(id, out_);
  last_id_ = id;
}

void Writer::I32(int16_t id, int32_t value) {
  Head(id, Type::kI32);
  AppendZigzag(value, out_);
}

void Writer::I64(int16_t id, int64_t value) {
  Head(id, Type::kI64);
  AppendZigzag(value, out_);
}

void Writer::Binary(int16_t id, std::string_view value) {
  Head(id, Type::kBinary);
  AppendVarint(value.size(), out_);
  out_.append(value);
}

void Writer::Copy(const Field& field) {
  Head(field.id, field.type);
  out_.append(field.value);
}

Writer Writer::Struct(int16_t id) {
  Head(id, Type::kStruct);
  return Writer(out_);
}

void Writer::StructList(int16_t id, size_t count) {
  Head(id, Type::kList);
  AppendNibbles(count < kLongListSize ? count : kLongListSize, Type::kStruct, out_);
  if (count >= kLongListSize) AppendVarint(count, out_);
}

void Writer::End() { out_.push_back('\0'); }

}  // namespace lacuna::format::thrift
