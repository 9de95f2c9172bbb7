#include "sync/iceberg/avro.h"

#include <arrow/util/compression.h>
#include <arrow/util/crc32.h>
#include <parquet/exception.h>

#include <bit>
#include <map>
#include <nlohmann/json.hpp>
#include <vector>

#include "base/bytes.h"
#include "sync/metadata_json.h"
#include "sync/require.h"

namespace lacuna::sync {
namespace {

using Json = nlohmann::json;

constexpr int kDepthMax = 100;
constexpr size_t kInflatedBytesMax = size_t{1} << 30;
constexpr size_t kSnappyRatioMax = 22;  // Its longest copy gives 64 bytes for 3.
constexpr size_t kCodecBytesMax = 40;
constexpr size_t kSyncBytes = 16;
constexpr int kFirstPartitionId = 1000;

void RequireWhole(bool sound) { Require(sound, "it is not whole Avro"); }

const uint8_t* Raw(std::string_view bytes) {
  return reinterpret_cast<const uint8_t*>(bytes.data());
}

std::string Inflate(std::string_view bytes, arrow::Compression::type kind,
                    const arrow::util::CodecOptions& options = arrow::util::CodecOptions()) {
  PARQUET_ASSIGN_OR_THROW(const auto codec, arrow::util::Codec::Create(kind, options));
  PARQUET_ASSIGN_OR_THROW(const auto stream, codec->MakeDecompressor());
  std::string out((bytes.size() * 4) + 64, '\0');
  size_t size = 0;
  while (!stream->IsFinished()) {
    Require(size < kInflatedBytesMax, "it is too large");
    if (size == out.size()) out.resize(size * 2);
    PARQUET_ASSIGN_OR_THROW(const auto step,
                            stream->Decompress(std::ssize(bytes), Raw(bytes),
                                               std::ssize(out) - static_cast<int64_t>(size),
                                               reinterpret_cast<uint8_t*>(out.data()) + size));
    Require(step.bytes_read + step.bytes_written > 0 || stream->IsFinished(), "it is cut short");
    bytes.remove_prefix(step.bytes_read);
    size += step.bytes_written;
  }
  out.resize(size);
  return out;
}

std::string DecompressBlock(std::string_view block, const std::string& codec) {
  if (codec.empty() || codec == "null") return std::string(block);
  if (codec == "zstandard") return Inflate(block, arrow::Compression::ZSTD);
  if (codec == "bzip2") return Inflate(block, arrow::Compression::BZ2);
  if (codec == "deflate") {
    arrow::util::GZipCodecOptions options;
    options.gzip_format = arrow::util::GZipFormat::DEFLATE;
    return Inflate(block, arrow::Compression::GZIP, options);
  }
  if (codec != "snappy") throw UnknownCodec(codec.substr(0, kCodecBytesMax));
  const uint64_t size = ByteReader(block).Varint();
  RequireWhole(block.size() > 4 && size <= block.size() * kSnappyRatioMax);
  std::string out(size, '\0');
  PARQUET_ASSIGN_OR_THROW(const auto snappy,
                          arrow::util::Codec::Create(arrow::Compression::SNAPPY));
  PARQUET_THROW_NOT_OK(snappy
                           ->Decompress(std::ssize(block) - 4, Raw(block), std::ssize(out),
                                        reinterpret_cast<uint8_t*>(out.data()))
                           .status());
  const uint32_t checksum = __builtin_bswap32(ByteReader(block.substr(block.size() - 4)).U32());
  Require(checksum == arrow::internal::crc32(0, out.data(), out.size()),
          "it differs from its checksum");
  return out;
}

struct Type {
  enum class Kind : uint8_t {
    kNull,
    kBoolean,
    kInteger,
    kFloat,
    kDouble,
    kBytes,
    kString,
    kFixed,
    kRecord,
    kArray,
    kMap,
    kUnion
  };
  Kind kind = Kind::kNull;
  std::vector<Type> parts;
  size_t size = 0;     // of kFixed
  std::string name;    // as a record's field
  bool wanted = true;  // likewise
};
using Kind = Type::Kind;

class SchemaParser {
 public:
  explicit SchemaParser(const std::set<std::string>& unwanted) : unwanted_(unwanted) {}

  Type Parse(const Json& json, int depth) {
    RequireWhole(depth < kDepthMax);
    if (json.is_string()) return named_.at(json);
    Type type{Kind::kUnion};
    if (json.is_array()) {
      for (const Json& part : json) type.parts.push_back(Parse(part, depth + 1));
      return type;
    }
    const Json& kind = json.at("type");
    if (kind == "array") return {Kind::kArray, {Parse(json.at("items"), depth + 1)}};
    if (kind == "map") return {Kind::kMap, {Parse(json.at("values"), depth + 1)}};
    // Manifests name only such types again. Records named again could grow without bound.
    if (kind == "fixed") return named_[json.at("name")] = {Kind::kFixed, {}, json.at("size")};
    if (kind != "record") return Parse(kind, depth + 1);
    type.kind = Kind::kRecord;
    for (const Json& field : json.at("fields")) {
      Type& part = type.parts.emplace_back(Parse(field.at("type"), depth + 1));
      const int id = field.value("field-id", 0);
      part.name =
          id >= kFirstPartitionId ? std::to_string(id) : field.at("name").get<std::string>();
      part.wanted = !unwanted_.contains(part.name);
    }
    return type;
  }

 private:
  const std::set<std::string>& unwanted_;
  std::map<std::string, Type> named_ = {{"null", {Kind::kNull}},   {"boolean", {Kind::kBoolean}},
                                        {"int", {Kind::kInteger}}, {"long", {Kind::kInteger}},
                                        {"float", {Kind::kFloat}}, {"double", {Kind::kDouble}},
                                        {"bytes", {Kind::kBytes}}, {"string", {Kind::kString}}};
};

class Decoder {
 public:
  explicit Decoder(std::string_view bytes) : in_(bytes) {}

  ByteReader& in() { return in_; }

  int64_t Integer() {
    const uint64_t zigzag = in_.Varint();
    return static_cast<int64_t>((zigzag >> 1) ^ (0 - (zigzag & 1)));
  }

  std::string_view Bytes() { return in_.Raw(static_cast<size_t>(Integer())); }

  // With a null `out`, it only passes the value.
  void Read(const Type& type, Json* out) {
    const auto give = [out](auto value) {
      if (out != nullptr) *out = value;
    };
    switch (type.kind) {
      case Kind::kNull:
        return;
      case Kind::kBoolean:
        return give(in_.U8() != 0);
      case Kind::kInteger:
        return give(Integer());
      case Kind::kFloat:
        return give(std::bit_cast<float>(in_.U32()));
      case Kind::kDouble:
        return give(std::bit_cast<double>(in_.U64()));
      case Kind::kString:
        return give(Bytes());
      case Kind::kBytes:
      case Kind::kFixed: {
        const std::string_view bytes = type.kind == Kind::kFixed ? in_.Raw(type.size) : Bytes();
        if (out != nullptr) *out = Json::binary({bytes.begin(), bytes.end()});
        return;
      }
      case Kind::kUnion:
        return Read(type.parts.at(static_cast<size_t>(Integer())), out);
      case Kind::kRecord:
        for (const Type& field : type.parts) {
          Read(field, out != nullptr && field.wanted ? &(*out)[field.name] : nullptr);
        }
        return;
      default:
        return ReadItems(type, out);
    }
  }

 private:
  void ReadItems(const Type& type, Json* out) {
    for (int64_t count = Integer(); count != 0; count = Integer()) {
      if (count < 0) Integer();  // The block's size.
      const uint64_t items = count < 0 ? 0 - static_cast<uint64_t>(count) : count;
      RequireWhole(items <= in_.rest().size());
      for (uint64_t i = 0; i < items; ++i) {
        const std::string_view key = type.kind == Kind::kMap ? Bytes() : "";
        Json* item = out;
        if (out != nullptr) item = type.kind == Kind::kMap ? &(*out)[key] : &out->emplace_back();
        Read(type.parts.front(), item);
      }
    }
  }

  ByteReader in_;
};

}  // namespace

void ForEachAvroRecord(std::string_view file, const std::set<std::string>& unwanted,
                       const std::function<void(Json)>& visit) {
  Decoder outer(file);
  Require(outer.in().Raw(4) == "Obj\1", "it is not Avro");
  Json header;
  outer.Read({Kind::kMap, {{Kind::kString}}}, &header);
  const std::string_view marker = outer.in().Raw(kSyncBytes);
  RequireWhole(outer.in().ok());
  const Type type =
      SchemaParser(unwanted).Parse(ParseMetadata(header.at("avro.schema").get<std::string>()), 0);
  while (!outer.in().done()) {
    const int64_t count = outer.Integer();
    const std::string_view stored = outer.Bytes();
    RequireWhole(outer.in().Raw(kSyncBytes) == marker);
    const std::string block = DecompressBlock(stored, header.value("avro.codec", ""));
    RequireWhole(count <= std::ssize(block));
    Decoder records(block);
    for (int64_t i = 0; i < count; ++i) {
      Json record;
      records.Read(type, &record);
      RequireWhole(records.in().ok());
      visit(std::move(record));
    }
    RequireWhole(records.in().done());
  }
}

std::string Gunzip(std::string_view bytes) { return Inflate(bytes, arrow::Compression::GZIP); }

}  // namespace lacuna::sync
