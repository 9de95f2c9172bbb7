// The binary parts of a seal, which base64 hides from the footer's fuzzer.
#include "base/bytes.h"
#include "format/format_testing.h"
#include "format/parquet/fields.h"
#include "format/parquet/layout.h"
#include "format/parquet/seal_record.h"
#include "format/parquet/thrift.h"
#include "fuzzer.h"
#include "use_footer.h"

namespace lacuna::format {
namespace {

std::string FooterWithSeal(std::string_view seal) {
  static const TestFile file = MakeTestFile();
  std::string out;
  thrift::Writer writer(out);
  for (const thrift::Field& field : thrift::Fields(file.footer->file_metadata_thrift())) {
    if (field.id != file_metadata::kKeyValues) writer.Copy(field);
  }
  writer.StructList(file_metadata::kKeyValues, 1);
  out += EncodeKeyValue(kSealKey, seal);
  writer.End();
  AppendFooterEnd(out);
  return out;
}

}  // namespace
}  // namespace lacuna::format

void lacuna::Fuzz(std::string_view input) {
  ByteReader in(input);
  std::string seal = "1";
  for (int part = 0; part < 3; ++part) seal += ":" + Base64Encode(in.String());
  const auto footer = format::Footer::Parse(format::FooterWithSeal(seal));
  if (footer.ok()) format::UseFooter(*footer);
}
