#include "host/worker/remote_store.h"

#include "host/reuse/checked_value.h"

namespace lacuna::host {
namespace {

constexpr size_t kValueBytesMax = size_t{16} << 20;
constexpr size_t kClaimsBytesMax = size_t{32} << 20;
// So much may wait to leave with the next message. Waking the daemon costs more than a small copy.
constexpr uint64_t kWaitingBytesMax = uint64_t{256} << 10;

}  // namespace

std::vector<std::optional<std::string>> RemoteStore::Find(std::span<const Digest> keys) {
  std::vector<std::optional<std::string>> values(keys.size());
  ByteWriter out;
  for (const Digest& key : keys) out.Hash(key);
  // Whatever has failed will also fail the query's next call.
  const Result<std::string> reply = daemon_.Call(Kind::kRecall, out.view());
  if (!reply.ok()) return values;
  ByteReader in(*reply);
  for (size_t i = 0; i < keys.size(); ++i) values[i] = ReadChecked(keys[i], in.String());
  return values;
}

void RemoteStore::Keep(const Digest& key, std::string_view value) {
  if (value.size() > kValueBytesMax) return;
  ByteWriter out;
  out.Hash(key);
  WriteChecked(key, value, out);
  const uint64_t before = bytes_kept_.fetch_add(out.size());
  if (before / kWaitingBytesMax == (before + out.size()) / kWaitingBytesMax) {
    daemon_.Note(Kind::kKeep, out.view());
  } else {
    daemon_.Tell(Kind::kKeep, out.view());
  }
}

void RemoteStore::Count(const query::Reused& reused) {
  ByteWriter out;
  out.U64(reused.row_groups);
  out.U64(reused.bytes);
  out.U8(reused.answer ? 1 : 0);
  daemon_.Note(Kind::kReused, out.view());
}

void RemoteStore::PrepareToClaim() { daemon_.Note(Kind::kPrepareToClaim, std::string_view()); }

std::vector<std::optional<std::string>> RemoteStore::FindClaims(std::span<const Digest> keys) {
  std::vector<std::optional<std::string>> notes(keys.size());
  ByteWriter out;
  WriteDigests(keys, out);
  const Result<std::string> reply = daemon_.Call(Kind::kFindClaims, out.view());
  if (!reply.ok()) return notes;
  ByteReader in(*reply);
  for (std::optional<std::string>& note : notes) {
    if (in.U8() != 0) note = in.String();
  }
  return notes;
}

bool RemoteStore::RelyOn(std::span<const Digest> keys, const query::Reused& covered) {
  ByteWriter out;
  WriteDigests(keys, out);
  const Result<std::string> reply = daemon_.Call(Kind::kRelyOn, out.view());
  if (!reply.ok() || ByteReader(*reply).U8() == 0) return false;
  relied_on_.insert(relied_on_.end(), keys.begin(), keys.end());
  covered_.row_groups += covered.row_groups;
  covered_.bytes += covered.bytes;
  return true;
}

void RemoteStore::Claim(const query::NewClaims& claims) {
  ByteWriter out;
  out.String(claims.table);
  out.Hash(claims.series);
  WriteDigests(claims.relied_on, out);
  for (const auto& [key, note, page, files, children] : claims.claims) {
    out.Hash(key);
    out.String(note);
    WriteDigests(page ? std::span(&*page, 1) : std::span<const Digest>(), out);
    WriteDigests(files, out);
    WriteDigests(children, out);
  }
  if (out.size() <= kClaimsBytesMax) daemon_.Note(Kind::kClaim, out.view());
}

}  // namespace lacuna::host
