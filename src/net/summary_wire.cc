#include "net/summary_wire.h"

#include <array>

#include "base/bytes.h"
#include "base/text.h"
#include "format/token.h"

namespace lacuna::net {
namespace {

constexpr std::string_view kMagic = "LHS1";
constexpr uint8_t kInstanceMark = 1;
constexpr auto kLargeFields =
    std::to_array({&HostSummary::certificate_expires_s, &HostSummary::disk_bytes,
                   &HostSummary::disk_budget, &HostSummary::disk_free_bytes});
constexpr auto kSmallFields = std::to_array(
    {&HostSummary::answered, &HostSummary::missing, &HostSummary::stale, &HostSummary::wait_p50_ms,
     &HostSummary::wait_p99_ms, &HostSummary::delay_p50_ms});

std::string ReadText(ByteReader& reader) {
  const std::string_view text = reader.String();
  if (text.size() > kSummaryTextBytesMax || Printable(text) != text) reader.Reject();
  return std::string(text);
}

size_t ReadCount(ByteReader& reader, size_t most) {
  const size_t count = reader.Count();
  if (count > most) reader.Reject();
  return reader.ok() ? count : 0;
}

}  // namespace

std::string SummaryText(std::string_view text) {
  // A character that is cut in two becomes an escape, which is longer.
  for (size_t kept = kSummaryTextBytesMax;; --kept) {
    std::string printable = Printable(text.substr(0, kept));
    if (printable.size() <= kSummaryTextBytesMax) return printable;
  }
}

uint32_t SummaryMs(Duration duration) {
  const auto ms = std::chrono::ceil<std::chrono::milliseconds>(duration).count();
  return static_cast<uint32_t>(std::clamp<int64_t>(ms, 0, kRefusedMs - 1));
}

std::string EncodeSummary(const HostSummary& summary) {
  ByteWriter writer;
  writer.Raw(kMagic);
  writer.String(summary.release);
  writer.String(summary.site);
  for (const auto field : kLargeFields) writer.U64(summary.*field);
  writer.U8(summary.damaged ? 1 : 0);
  for (const auto field : kSmallFields) writer.U32(summary.*field);
  writer.Varint(summary.refusals.size());
  for (const RefusalCount& refusal : summary.refusals) {
    writer.String(refusal.reason);
    writer.U32(refusal.count);
  }
  writer.Varint(summary.versions.size());
  for (const VersionRead& version : summary.versions) {
    writer.String(version.table);
    writer.U64(version.number);
    writer.U32(version.age_s);
    writer.U32(version.wait_ms);
  }
  if (!summary.instance.empty()) {
    writer.U8(kInstanceMark);
    writer.String(summary.instance);
  }
  return writer.Take();
}

Result<HostSummary> DecodeSummary(std::string_view bytes) {
  ByteReader reader(bytes);
  if (bytes.size() > kSummaryBytesMax || reader.Raw(kMagic.size()) != kMagic) reader.Reject();
  HostSummary summary{.release = ReadText(reader), .site = ReadText(reader)};
  for (const auto field : kLargeFields) summary.*field = reader.U64();
  summary.damaged = reader.U8() != 0;
  for (const auto field : kSmallFields) summary.*field = reader.U32();
  summary.refusals.resize(ReadCount(reader, kSummaryRefusalsMax));
  for (RefusalCount& refusal : summary.refusals) refusal = {ReadText(reader), reader.U32()};
  summary.versions.resize(ReadCount(reader, kSummaryVersionsMax));
  for (VersionRead& version : summary.versions) {
    version = {std::string(reader.String()), reader.U64(), reader.U32(), reader.U32()};
    if (!format::CheckTableName(version.table)) reader.Reject();
  }
  if (!reader.rest().empty() && reader.U8() == kInstanceMark) summary.instance = ReadText(reader);
  if (reader.ok()) return summary;
  return Fail(Code::kInvalid, Reason::kBadMessage, "a host's summary is malformed");
}

}  // namespace lacuna::net
