#include "origin/catalog/packs.h"

#include "base/bytes.h"
#include "format/codec.h"

namespace lacuna::origin {
namespace {

constexpr std::string_view kMagic = "LCPK\x01";
constexpr uint64_t kExpiredUnpacked = 1'000;

int64_t ReadMs(ByteReader& in) { return static_cast<int64_t>(format::ReadSigned(in)); }

}  // namespace

uint64_t PacksDue(const TableState& state) {
  const uint64_t below = std::min(state.retention.expired_below, state.head);
  if (below <= kExpiredUnpacked || !state.rivals.empty()) return 0;
  return PackOf(below - kExpiredUnpacked);
}

std::string EncodePack(std::span<const Record> records) {
  ByteWriter out;
  out.Varint(records.size());
  Record before{.number = records.front().number - 1, .root = records.front().parent};
  out.Varint(before.number);
  out.Hash(before.root);
  for (const Record& record : records) out.Hash(record.root);
  for (const Record& record : records) {
    LACUNA_CHECK(record.number == ++before.number);
    format::WriteSigned(record.time_ms - std::exchange(before.time_ms, record.time_ms), out);
    format::WriteSigned(record.overtaken_ms, out);
    format::WriteSigned(record.lead_ms, out);
    out.Varint(record.number - record.gains);
    for (const auto* text : {&record.uuid, &record.operation, &record.publisher}) out.String(*text);
    out.String(record.commit_id);
    out.String(record.request);
  }
  return std::string(kMagic) + net::Compress(out.view());
}

Result<std::vector<Record>> DecodePack(std::string_view bytes) {
  Error malformed =
      Fail(Code::kCorrupt, Reason::kDamagedDatabase, "a pack of records is malformed");
  if (!bytes.starts_with(kMagic)) return malformed;
  LACUNA_ASSIGN(const std::string plain, net::Decompress(bytes.substr(kMagic.size())));
  ByteReader in(plain);
  std::vector<Record> records(in.Count(Digest::kSize));
  const Record start{.number = in.Varint(), .root = in.Hash()};
  for (Record& record : records) record.root = in.Hash();
  const Record* before = &start;
  for (Record& record : records) {
    record.number = before->number + 1;
    record.parent = before->root;
    record.time_ms = before->time_ms + ReadMs(in);
    record.overtaken_ms = ReadMs(in);
    record.lead_ms = ReadMs(in);
    record.gains = record.number - in.Varint();
    for (auto* text :
         {&record.uuid, &record.operation, &record.publisher, &record.commit_id, &record.request}) {
      *text = in.String();
    }
    before = &record;
  }
  if (!in.done()) return malformed;
  return records;
}

}  // namespace lacuna::origin
