#include "host/run/footer_loader.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "base/parallel.h"

namespace lacuna::host {
namespace {

// The footers that a sample may fetch, by their stored size, which is about twice that in transit.
// The least lets a user whose query was refused for a tiny limit learn what limit it needs.
constexpr uint64_t kSampleBytesMin = uint64_t{2} << 20U;
constexpr uint64_t kSampleBytesMax = uint64_t{32} << 20U;
// What a scan keeps for each row group that it lists.
constexpr uint64_t kRowGroupBytes = 128;

// An order starts slowly, and an origin works on each request with one thread. So a long list of
// files is several orders at once.
constexpr size_t kFilesPerOrder = 1024;
constexpr size_t kOrdersAtOnceMax = 8;
// A walk announces one step ahead, so those before these have been loaded.
constexpr size_t kFetchesAheadMax = 2;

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
  LACUNA_ASSIGN(auto fetched, Fetch({table, lacking, request.columns}, stop_));
  for (size_t i = 0; i < fetched.size(); ++i) {
    const bool by_column = lacking[i].outline && !fetched[i]->whole();
    loaded.cost_bytes += by_column ? CostOf(*fetched[i]) : lacking[i].footer_size;
    loaded.footers[places[i]] = std::move(fetched[i]);
  }
  return loaded;
}

Result<std::vector<format::FooterPtr>> FooterLoader::Fetch(const query::FooterRequest& request,
                                                           const std::stop_token& stop) {
  const size_t count = request.files.size();
  std::vector<format::FooterPtr> footers(count);
  const size_t orders = (count + kFilesPerOrder - 1) / kFilesPerOrder;
  LACUNA_TRY(ParallelFor(orders, kOrdersAtOnceMax, [&](size_t order) -> Status {
    const size_t first = order * kFilesPerOrder;
    const auto files = request.files.subspan(first, std::min(kFilesPerOrder, count - first));
    LACUNA_ASSIGN(auto own, filler_.Footers(request.table, files, request.columns, stop));
    std::ranges::move(own, footers.begin() + static_cast<ptrdiff_t>(first));
    return {};
  }));
  return footers;
}

void FooterLoader::FetchAhead(const query::FooterRequest& request) {
  const auto is_held = [&](const format::FileEntry& file) {
    return mirror_.GetExcerpt(request.table, file.id, request.columns) != nullptr;
  };
  if (request.files.empty() || (is_held(request.files.front()) && is_held(request.files.back())))
    return;
  std::list<BackgroundJob> ended;
  const MutexLock lock(mutex_);
  if (fetches_ahead_.size() == kFetchesAheadMax)
    ended.splice(ended.end(), fetches_ahead_, fetches_ahead_.begin());
  fetches_ahead_.emplace_back(
      [this, table = request.table, files = std::vector(request.files.begin(), request.files.end()),
       columns = std::vector(request.columns.begin(), request.columns.end())](
          const std::stop_token& stop) {
        static_cast<void>(Fetch({table, files, columns}, stop));
      });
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
