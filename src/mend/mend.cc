#include "mend/mend.h"

#include <arrow/util/crc32.h>

#include <algorithm>
#include <exception>

#include "base/text.h"
#include "format/parquet/chunk_ranges.h"
#include "mend/plan.h"
#include "mend/write.h"

namespace lacuna::mend {
namespace {

using Kind = Finding::Kind;

constexpr std::string_view kDurationType = "DURATION";

Status Catch(const std::function<Status()>& work) {
  try {
    return work();
  } catch (const Failure& failure) {
    return failure.error;
  } catch (const std::exception& exception) {
    return Fail(Code::kInvalid, "unreadable", "Arrow can't read it ({})",
                Printable(exception.what()));
  }
}

// Returns where the chunks are.
Result<std::vector<format::ByteRange>> CheckPages(const format::ByteSource& file) {
  LACUNA_ASSIGN(const std::string tail, format::ReadTail(file));
  LACUNA_ASSIGN(const format::Layout layout, format::ParseLayout(tail));
  const uint64_t footer_offset = file.size - tail.size();
  LACUNA_ASSIGN(const format::ChunkClaims claims, format::ReadChunkClaims(layout, footer_offset));
  return format::FindTrueRanges(file, footer_offset, layout, claims,
                                [](uint32_t crc, std::string_view piece) {
                                  return arrow::internal::crc32(crc, piece.data(), piece.size());
                                });
}

}  // namespace

Result<Mended> Mend(const format::ByteSource& input, size_t threads_max,
                    const std::function<Result<std::unique_ptr<File>>()>& create) {
  LACUNA_ASSIGN(const std::vector<format::ByteRange> chunks, CheckPages(input));
  Mended mended;
  LACUNA_TRY(Catch([&]() -> Status {
    const Input parquet(input);
    const Plan plan = PlanMending(parquet);
    mended.is_blank = plan.leaves.empty() && parquet.metadata().num_rows() == 0;
    bool rewrite = false;
    for (const Finding& finding : plan.findings) {
      mended.notes.push_back(finding.text);
      rewrite |= finding.kind != Kind::kRemark;
    }
    if (!rewrite) return {};
    LACUNA_ASSIGN(mended.file, create());
    WriteMended(parquet, plan, chunks, threads_max, *mended.file);
    return {};
  }));
  return mended;
}

Result<std::vector<std::string>> FindMisreadings(const format::ByteSource& sealed,
                                                 const format::Footer& footer) {
  std::vector<std::string> found;
  const Status planned = Catch([&] {
    const Input parquet(sealed);
    for (const Finding& finding : PlanMending(parquet).findings) {
      const bool sealed_rightly =
          finding.duration_column &&
          footer.columns()[*finding.duration_column].type.find(kDurationType) != std::string::npos;
      if (finding.kind == Kind::kUnreadable || sealed_rightly) continue;
      found.push_back(finding.text.substr(0, finding.text.rfind(", now ")));
    }
    return Status();
  });
  for (const Status& status : {planned, CheckPages(sealed).status()}) {
    if (status.ok()) continue;
    if (status.error().code != Code::kInvalid) return status.error();
    found.push_back(status.error().message);
  }
  return found;
}

}  // namespace lacuna::mend
