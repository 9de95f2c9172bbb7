#include "mirror/spread_list.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/bytes.h"

namespace lacuna::mirror {
namespace {

constexpr std::string_view kTag = "LSP1";

}  // namespace

SpreadList::SpreadList(FileSystem& file_system, Path path, Mirror& mirror)
    : file_system_(file_system), path_(std::move(path)), mirror_(mirror) {
  const Result<std::string> bytes = file_system_.ReadFile(path_);
  if (!bytes.ok() && bytes.error().code == Code::kNotFound) return;
  ByteReader in(bytes.ok() ? std::string_view(*bytes) : "");
  const std::string_view tag = in.Raw(kTag.size());
  if (const uint64_t hash = in.U64(); tag != kTag || hash != FastHash(in.rest())) in.Reject();
  while (!in.rest().empty()) {
    const std::string table(in.String());
    for (size_t left = in.Count(Digest::kSize); left > 0; --left) files_[table].insert(in.Hash());
  }
  if (in.ok()) return;
  files_.clear();
  spdlog::warn("{} is damaged, so a failed publish's files may stay until they are evicted",
               path_.string());
}

std::set<Digest> SpreadList::Of(const std::string& table) const {
  const auto listed = files_.find(table);
  return listed == files_.end() ? std::set<Digest>() : listed->second;
}

Result<std::set<Digest>> SpreadList::Expect(const std::string& table,
                                            std::span<const Digest> files) {
  std::set<Digest> lacking;
  for (const Digest& file : files) {
    if (mirror_.GetExcerpt(table, file, {})) continue;
    lacking.insert(file);
    // Even if it is listed already, since what was read at the start may not be durable.
    files_[table].insert(file);
    changed_ = true;
  }
  LACUNA_TRY(Save());
  return lacking;
}

void SpreadList::Committed(const std::string& table, const Digest& file) { Unlist(table, file); }

Status SpreadList::Erase(const std::string& table, const std::set<Digest>& files,
                         const AskLog::Since& spared) {
  LACUNA_TRY(mirror_.Evict({.table = table, .files = files, .spared = &spared}));
  for (const Digest& file : files) Unlist(table, file);
  return Save();
}

void SpreadList::Unlist(const std::string& table, const Digest& file) {
  const auto listed = files_.find(table);
  if (listed == files_.end() || listed->second.erase(file) == 0) return;
  if (listed->second.empty()) files_.erase(listed);
  changed_ = true;
}

Status SpreadList::Save() {
  if (!changed_) return {};
  ByteWriter body;
  for (const auto& [table, files] : files_) {
    body.String(table);
    body.Varint(files.size());
    for (const Digest& file : files) body.Hash(file);
  }
  ByteWriter out;
  out.Raw(kTag);
  out.U64(FastHash(body.view()));
  out.Raw(body.view());
  LACUNA_TRY(file_system_.WriteFile(path_, out.view()));
  changed_ = false;
  return {};
}

}  // namespace lacuna::mirror
