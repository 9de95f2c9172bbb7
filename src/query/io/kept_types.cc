#include "query/io/kept_types.h"

#include "base/bytes.h"
#include "duckdb/common/arrow/schema_metadata.hpp"
#include "duckdb/common/serializer/binary_deserializer.hpp"
#include "duckdb/common/serializer/binary_serializer.hpp"
#include "duckdb/common/serializer/memory_stream.hpp"
#include "duckdb/common/type_visitor.hpp"

namespace lacuna::query {
namespace {

constexpr const char* kTypeKey = "lacuna.type";

}  // namespace

KeptMetadata RecordTypes(const duck::vector<duck::LogicalType>& types, ArrowSchema& schema) {
  KeptMetadata all;
  for (size_t i = 0; i < types.size(); ++i) {
    if (duck::TypeVisitor::Contains(types[i], duck::LogicalTypeId::VARIANT))
      throw duck::InvalidInputException("a VARIANT would be kept as text; cast it to JSON");
    duck::MemoryStream bytes;
    duck::BinarySerializer::Serialize(types[i], bytes);
    duck::ArrowSchemaMetadata metadata(schema.children[i]->metadata);
    metadata.AddOption(kTypeKey,
                       HexEncode(std::string_view(duck::const_char_ptr_cast(bytes.GetData()),
                                                  bytes.GetPosition())));
    schema.children[i]->metadata = all.emplace_back(metadata.SerializeMetadata()).get();
  }
  return all;
}

duck::vector<duck::LogicalType> RecordedTypes(const ArrowSchema& schema) {
  duck::vector<duck::LogicalType> types;
  for (int64_t i = 0; i < schema.n_children; ++i) {
    const duck::ArrowSchemaMetadata metadata(schema.children[i]->metadata);
    std::string bytes = HexDecode(metadata.GetOption(kTypeKey)).value_or("");
    duck::MemoryStream stream(duck::data_ptr_cast(bytes.data()), bytes.size());
    duck::BinaryDeserializer reader(stream);
    reader.Begin();
    types.push_back(duck::LogicalType::Deserialize(reader));
    reader.End();
  }
  return types;
}

duck::vector<duck::LogicalType> WithHugeIntegers(duck::vector<duck::LogicalType> types,
                                                 const ArrowSchema& schema) {
  for (size_t i = 0; i < types.size(); ++i) {
    const duck::ArrowSchemaMetadata metadata(schema.children[i]->metadata);
    if (types[i] == duck::LogicalType::DECIMAL(38, 0) && !metadata.GetOption("lacuna.int").empty())
      types[i] = duck::LogicalType::HUGEINT;
  }
  return types;
}

}  // namespace lacuna::query
