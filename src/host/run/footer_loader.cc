#include "host/run/footer_loader.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

namespace lacuna::host {
namespace {

// The footers that a sample may fetch, by their stored size, which is about twice that in transit.
// The least lets a user whose query was refused for a tiny limit learn what limit it needs.
constexpr uint64_t kSampleBytesMin = uint64_t{2} << 20U;
constexpr uint64_t kSampleBytesMax = uint64_t{32} << 20U;
// What a scan keeps for each row group that it lists.
constexpr uint64_t kRowGroupBytes = 128;

uint64_t CostOf(const format::Footer& excerpt) {
  return std::min(excerpt.memory_bytes() + (excerpt.row_group_count() * kRowGroupBytes),
                  excerpt.size());
}

}  // namespace

FooterLoader::FooterLoader(mirror::Mirror& mirror, fill::Filler& filler, uint64_t fetch_limit_bytes,
                           std::stop_token stop)
    : mirror_(mirror),
      filler_(filler),
      fetch_limit_bytes_(fetch_limit_bytes),
      stop_(std::move(stop)),
      sample_bytes_left_(std::clamp(fetch_limit_bytes, kSampleBytesMin, kSampleBytesMax)) {}

Result<query::LoadedFooters> FooterLoader::Load(const query::FooterRequest& request) {
  const std::string& table = request.table;
  query::LoadedFooters loaded;
  std::vector<format::FileEntry> lacking;
  std::vector<size_t> places;
  for (const format::FileEntry& file : request.files) {
    const format::FooterPtr& held =
        loaded.footers.emplace_back(mirror_.GetExcerpt(table, file.id, request.columns));
    const uint64_t bytes = format::ExcerptBytesToFetch(file, request.columns.size());
    if (request.sample &&
        !TakeIntoSample(table, file, held ? std::nullopt : std::optional(bytes))) {
      continue;
    }
    if (held) {
      loaded.cost_bytes += CostOf(*held);
      continue;
    }
    places.push_back(loaded.footers.size() - 1);
    lacking.push_back(file);
  }
  if (lacking.empty()) return loaded;
  LACUNA_ASSIGN(auto fetched, filler_.Footers(table, lacking, request.columns, stop_));
  for (size_t i = 0; i < fetched.size(); ++i) {
    const bool by_column = lacking[i].outline && !fetched[i]->whole();
    loaded.cost_bytes += by_column ? CostOf(*fetched[i]) : lacking[i].footer_size;
    loaded.footers[places[i]] = std::move(fetched[i]);
  }
  return loaded;
}

bool FooterLoader::TakeIntoSample(const std::string& table, const format::FileEntry& file,
                                  std::optional<uint64_t> bytes_to_fetch) {
  const MutexLock lock(mutex_);
  const auto [known, is_new] =
      sampled_[table].try_emplace(file.id, Sampled{file.size, file.row_groups});
  bool& opened = known->second.opened;
  if (!bytes_to_fetch) return opened = true;
  // A table's first footer may be larger than a sample, since an estimate needs one to go by.
  const bool first = sampled_[table].size() == 1 && *bytes_to_fetch <= fetch_limit_bytes_;
  if (is_new && (first || *bytes_to_fetch <= sample_bytes_left_)) {
    sample_bytes_left_ -= std::min(sample_bytes_left_, *bytes_to_fetch);
    opened = true;
  }
  return opened;
}

FooterLoader::Sample FooterLoader::SampleOf(const std::string& table) const {
  const MutexLock lock(mutex_);
  Sample sample;
  if (!sampled_.contains(table)) return sample;
  for (const Sampled& file : std::views::values(sampled_.at(table))) {
    Files& files = file.opened ? sample.opened : sample.skipped;
    ++files.count;
    files.bytes += file.bytes;
    files.row_groups += file.row_groups;
  }
  return sample;
}

}  // namespace lacuna::host
