#include "host/run/query_claims.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "format/excerpt.h"
#include "format/token.h"

namespace lacuna::host {

QueryClaims::QueryClaims(mirror::Mirror& mirror, uid_t user, mirror::Purpose purpose,
                         Observer observer)
    : mirror_(mirror), user_(user), purpose_(purpose), observer_(std::move(observer)) {}

void QueryClaims::Forgo() {
  const MutexLock lock(mutex_);
  forgone_ = true;
  holder_.reset();
  asked_.clear();
  sent_.clear();
}

void QueryClaims::OnlyLook() {
  const MutexLock lock(mutex_);
  only_looks_ = true;
}

mirror::ClaimHolder* QueryClaims::Holder() {
  if (!holder_ && !forgone_) holder_ = mirror_.HoldClaims(purpose_);
  return holder_.get();
}

void QueryClaims::NoteFooters(const std::string& table,
                              std::span<const format::FooterPtr> footers) {
  const MutexLock lock(mutex_);
  if (!holder_) return;
  auto& files = asked_[table];
  for (const format::FooterPtr& footer : footers) {
    if (footer) files[footer->id()].id = footer->id();
  }
}

void QueryClaims::NoteChunks(std::span<const format::FileChunks> needs) {
  const MutexLock lock(mutex_);
  if (!holder_) return;
  for (const auto& [table, footer, chunks] : needs) {
    mirror::ClaimedFile& file = asked_[table][footer->id()];
    file.id = footer->id();
    std::vector<uint32_t> added;
    std::ranges::set_difference(chunks, file.chunks, std::back_inserter(added));
    for (const uint32_t chunk : added) file.bytes += footer->chunk_range(chunk).length;
    const auto first_added = file.chunks.insert(file.chunks.end(), added.begin(), added.end());
    std::ranges::inplace_merge(file.chunks, first_added);
  }
}

Digest QueryClaims::OwnKey(const Digest& key, mirror::Purpose purpose) const {
  ByteWriter out;
  out.Hash(key);
  out.U64(user_);
  out.U8(static_cast<uint8_t>(purpose));
  return Sha256(out.view());
}

std::vector<Digest> QueryClaims::ReadKeys(ByteReader& in) const {
  std::vector<Digest> keys = ReadDigests(in);
  for (Digest& key : keys) key = OwnKey(key, purpose_);
  return keys;
}

QueryClaims::Sent QueryClaims::ReadClaims(ByteReader& in) const {
  Sent sent{std::string(in.String()), OwnKey(in.Hash(), purpose_), ReadKeys(in), {}};
  if (!format::CheckTableName(sent.table).ok()) in.Reject();
  while (!in.rest().empty()) {
    mirror::ClaimDraft& draft = sent.drafts.emplace_back();
    draft.key = OwnKey(in.Hash(), purpose_);
    draft.note = in.String();
    for (const Digest& page : ReadDigests(in)) draft.page = page;
    for (const Digest& id : ReadDigests(in)) draft.files.push_back({.id = id});
    draft.children = ReadKeys(in);
  }
  return sent;
}

std::optional<std::string> QueryClaims::Find(const Digest& key) {
  if (Holder() == nullptr) return std::nullopt;
  std::optional<std::string> note = holder_->Find(OwnKey(key, purpose_));
  return note || !only_looks_ ? note : holder_->Find(OwnKey(key, mirror::Purpose::kQuery));
}

bool QueryClaims::RelyOn(ByteReader& in) {
  MutexLock lock(mutex_);
  const std::vector<Digest> keys = ReadKeys(in);
  if (only_looks_) return true;
  auto extent = Holder() != nullptr ? holder_->Use(keys) : std::nullopt;
  if (!extent) return false;
  relied_on_ += {extent->chunks, extent->bytes};
  lock.unlock();
  std::vector<format::FileChunks> ends;
  for (auto& [table, file] : extent->ends) {
    format::FooterPtr footer = mirror_.GetExcerpt(table, file.id, {});
    if (footer && format::CoversChunks(*footer, file.chunks))
      ends.push_back({table, std::move(footer), std::move(file.chunks)});
  }
  observer_(std::move(ends));
  return true;
}

bool QueryClaims::Answer(Kind kind, ByteReader& in, ByteWriter& reply) {
  if (kind == Kind::kRelyOn) {
    reply.U8(RelyOn(in) ? 1 : 0);
    return in.done();
  }
  const MutexLock lock(mutex_);
  mirror::ClaimHolder* const holder = Holder();
  if (kind == Kind::kFindClaims) {
    for (const Digest& key : ReadDigests(in)) {
      const std::optional<std::string> note = Find(key);
      reply.U8(note ? 1 : 0);
      if (note) reply.String(*note);
    }
  } else if (kind == Kind::kClaim) {
    Sent sent = ReadClaims(in);
    if (holder != nullptr && !only_looks_ && in.done()) sent_.push_back(std::move(sent));
  }
  return in.done();
}

void QueryClaims::Make() {
  const MutexLock lock(mutex_);
  for (auto& [table, series, relied_on, drafts] : std::exchange(sent_, {})) {
    const auto& asked = asked_[table];
    for (mirror::ClaimDraft& draft : drafts) {
      // A filter file is among them only if it was searched.
      std::erase_if(draft.files, [&](const auto& file) { return !asked.contains(file.id); });
      for (mirror::ClaimedFile& file : draft.files) file = asked.at(file.id);
    }
    holder_->Make(table, series, std::move(drafts), relied_on);
  }
}

mirror::ChunkCount QueryClaims::relied_on() const {
  const MutexLock lock(mutex_);
  return relied_on_;
}

}  // namespace lacuna::host
