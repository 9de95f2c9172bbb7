#include "mend/mend.h"

#include <arrow/util/crc32.h>

#include <algorithm>

#include "format/parquet/chunk_ranges.h"
#include "format/parquet/layout.h"
#include "mend/meaning.h"
#include "mend/plan.h"
#include "mend/write.h"

namespace lacuna::mend {
namespace {

using Kind = Finding::Kind;

constexpr std::string_view kDurationType = "DURATION";

// Returns where the chunks are. A `sample` stops after one chunk if that has no checksums, since a
// writer gives them to all pages or to none.
Result<std::vector<format::ByteRange>> CheckPages(const format::ByteSource& file, bool sample) {
  LACUNA_ASSIGN(const std::string tail, format::ReadTail(file));
  LACUNA_ASSIGN(const format::Layout layout, format::ParseLayout(tail));
  const uint64_t footer_offset = file.size - tail.size();
  LACUNA_ASSIGN(const format::StatedChunks stated, format::ReadStatedChunks(layout, footer_offset));
  bool has_checksums = false;
  const format::Crc32 crc32 = [&](uint32_t crc, std::string_view piece) {
    has_checksums = true;
    return arrow::internal::crc32(crc, piece.data(), piece.size());
  };
  if (sample && !stated.ranges.empty()) {
    const format::StatedChunks first{{stated.ranges.front()}, {stated.values.front()}};
    auto ranges = format::FindTrueRanges(file, footer_offset, layout, first, crc32);
    if (!has_checksums) return ranges;
  }
  return format::FindTrueRanges(file, footer_offset, layout, stated, crc32);
}

std::vector<ColumnOrigin> OriginsOf(const Plan& plan) {
  parquet::SchemaDescriptor schema;
  schema.Init(plan.root);
  const bool is_whole = std::ranges::all_of(plan.row_groups, &Plan::RowGroup::is_whole);
  std::vector<ColumnOrigin> columns;
  for (int leaf = 0; leaf < schema.num_columns(); ++leaf) {
    const std::string& name = schema.GetColumnRoot(leaf)->name();
    if (columns.empty() || columns.back().name != name) columns.push_back({name, name, is_whole});
    if (!plan.leaves[leaf].copy_of) columns.back().is_copied = false;
  }
  return columns;
}

Status KeepMetadata(const format::ByteSource& input, const Plan& plan, Mended& mended) {
  LACUNA_ASSIGN(const format::ByteSource output, format::ByteSource::Of(*mended.file));
  LACUNA_ASSIGN(const std::string before, format::ReadTail(input));
  LACUNA_ASSIGN(const std::string after, format::ReadTail(output));
  const std::vector<ColumnOrigin> columns = OriginsOf(plan);
  LACUNA_ASSIGN(const Zones zones, ZonesIn(before, columns));
  LACUNA_ASSIGN(Carried carried, CarryMetadata(before, after, columns, zones));
  mended.entries = std::move(carried.entries);
  for (const std::string& lost : carried.left_out)
    mended.notes.push_back(std::format("its converted copy lacks {}", lost));
  return {};
}

}  // namespace

Result<Mended> Mend(const format::ByteSource& input, size_t threads_max,
                    const std::function<Result<std::unique_ptr<File>>()>& create,
                    const Edits& edits, Reading reading) {
  LACUNA_ASSIGN(const std::vector<format::ByteRange> chunks, CheckPages(input, false));
  Mended mended;
  LACUNA_TRY(Catch([&]() -> Status {
    const Input parquet(input);
    const Plan plan = PlanMending(parquet, edits, reading, {threads_max});
    mended.is_blank = plan.leaves.empty() && parquet.rows() == 0;
    mended.other_readings = plan.other_readings;
    bool rewrite = plan.is_edited;
    for (const Finding& finding : plan.findings) {
      // Our own are in nanoseconds already, and an export must come back as it is.
      if (finding.duration_column && parquet.metadata().created_by() == kOwnWriter) continue;
      mended.notes.push_back(finding.text);
      rewrite |= finding.kind != Kind::kRemark;
    }
    if (!rewrite) {
      mended.other_readings.erase(Reading::kOfRelease5);  // It took such a file as it is, too.
      return {};
    }
    LACUNA_ASSIGN(mended.file, create());
    WriteMended(parquet, plan, chunks, threads_max, *mended.file);
    // A table format's schema says what its columns mean, whatever a file does.
    return edits.columns ? Status() : KeepMetadata(input, plan, mended);
  }));
  return mended;
}

Result<std::vector<std::string>> FindMisreadings(const format::ByteSource& sealed,
                                                 const format::Footer& footer) {
  std::vector<std::string> found;
  const Status planned = Catch([&] {
    const Input parquet(sealed);
    const Edits none;
    const Plan plan = PlanMending(parquet, none, Reading::kToday, {.trusts_statistics = true});
    for (const Finding& finding : plan.findings) {
      const bool sealed_rightly =
          finding.duration_column &&
          footer.columns()[*finding.duration_column].type.find(kDurationType) != std::string::npos;
      if (finding.kind == Kind::kUnreadable || sealed_rightly) continue;
      found.push_back(finding.text.substr(0, finding.text.rfind(", now ")));
    }
    return Status();
  });
  for (const Status& status : {planned, CheckPages(sealed, true).status()}) {
    if (status.ok()) continue;
    if (status.error().code != Code::kInvalid) return status.error();
    found.push_back(status.error().message);
  }
  return found;
}

}  // namespace lacuna::mend
