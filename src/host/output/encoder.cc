#include "host/output/encoder.h"

#include <arrow/type.h>
#include <arrow/util/key_value_metadata.h>

#include <array>

#include "host/output/formats.h"

namespace lacuna::host {
namespace {

constexpr std::array<Format, 5> kFormats = {{
    {"table", "text/plain; charset=utf-8", OpenTable},
    {"csv", "text/csv; charset=utf-8", OpenCsv},
    {"json", "application/json", OpenJson},
    {"arrow", "application/vnd.apache.arrow.stream", OpenArrow},
    {"parquet", "application/vnd.apache.parquet", OpenParquet},
}};

}  // namespace

Result<const Format*> FindFormat(std::string_view name) {
  for (const Format& format : kFormats) {
    if (format.name == name) return &format;
  }
  return Fail(Code::kInvalid, "bad_request",
              "there is no format '{}'; choose table, csv, json, arrow or parquet", name);
}

std::shared_ptr<arrow::Schema> SchemaWithVersions(const Answer& answer) {
  return answer.schema->WithMetadata(
      arrow::key_value_metadata({"lacuna.versions"}, {Dump(answer.versions)}));
}

}  // namespace lacuna::host
