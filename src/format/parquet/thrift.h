// Thrift's compact protocol, one level at a time. Values stay as their encoded bytes, so a
// rewrite keeps the fields that it does not know.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace lacuna::format::thrift {

enum class Type : uint8_t {
  kStop = 0,
  kTrue = 1,  // a boolean field's value is in its type
  kFalse = 2,
  kByte = 3,
  kI16 = 4,
  kI32 = 5,
  kI64 = 6,
  kDouble = 7,
  kBinary = 8,
  kList = 9,
  kSet = 10,
  kMap = 11,
  kStruct = 12,
  kUuid = 13,
};

struct Field {
  int16_t id = 0;
  Type type = Type::kStop;
  std::string_view value;  // encoded; a struct's includes its stop byte
};

// Reads untrusted bytes, which must outlive it. After the first malformed value every read gives
// zero or nothing and ok() is false, so callers check once, at the end.
//
//   for (Field field; reader.NextField(field);) { /* read or Skip exactly one value */ }
class Reader {
 public:
  explicit Reader(std::string_view bytes) : at_(bytes.data()), end_(bytes.data() + bytes.size()) {}

  // Reads a field's id and type, or the end of the struct (false). `field` must hold the struct's
  // previous field, since ids are stored as differences.
  bool NextField(Field& field);
  // NextField, then Skip into `field.value`.
  bool NextWholeField(Field& field);

  // These fail unless `type`, the type that the bytes claim, is the right kind.
  int64_t Integer(Type type);
  std::string_view Binary(Type type);
  // Reads the head of a list of structs, and returns their number.
  size_t StructList(Type type);

  // Passes over a field's value, or a struct in a list, and returns its bytes.
  std::string_view Skip(Type type);

  bool ok() const { return ok_; }
  const char* position() const { return at_; }

 private:
  uint64_t Varint();
  uint8_t Byte();
  void Advance(uint64_t count);
  void SkipValue(Type type, int depth);
  void SkipStruct(int depth);
  void SkipElement(Type type, int depth);
  size_t ListHead(Type& element);
  void Invalidate();

  const char* at_;
  const char* end_;
  bool ok_ = true;
};

// For bytes that a Reader has already accepted, such as those that a Footer gives.
std::vector<Field> Fields(std::string_view encoded_struct);
std::vector<std::string_view> Structs(const Field& list);
int64_t Integer(const Field& field);
std::string_view Binary(const Field& field);

// Appends one struct to `out`. Finish it with End().
class Writer {
 public:
  explicit Writer(std::string& out) : out_(out) {}

  void I32(int16_t id, int32_t value);
  void I64(int16_t id, int64_t value);
  void Binary(int16_t id, std::string_view value);
  void Copy(const Field& field);
  // End the nested struct before using this writer again.
  Writer Struct(int16_t id);
  // The caller then appends `count` structs to `out`.
  void StructList(int16_t id, size_t count);
  void End();

 private:
  void Head(int16_t id, Type type);

  std::string& out_;
  int16_t last_id_ = 0;
};

}  // namespace lacuna::format::thrift
