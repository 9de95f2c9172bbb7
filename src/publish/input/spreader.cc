#include "publish/input/spreader.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "base/parallel.h"
#include "net/notice_link.h"
#include "publish/input/upload_window.h"

namespace lacuna::publish {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// If the publisher is killed, hosts learn after this long that the publish is abandoned.
constexpr seconds kLasts{15};
constexpr seconds kLastsLeftOpen = std::chrono::hours(1);
constexpr Duration kRenewInterval = seconds(3);
constexpr Duration kHoldPollInterval = milliseconds(100);
constexpr Duration kFarewellWaitMax = milliseconds(200);
constexpr Duration kRatePollInterval = milliseconds(10);
// Files that are this small a part of the whole need not wait for each other.
constexpr uint64_t kUploadingShare = 16;

}  // namespace

struct Spreader::State {
  // What one origin last said.
  struct Origin {
    uint64_t revision = 0;
    uint64_t hosts_fetching = 0;
  };

  explicit State(net::Tier& to) : tier(to), link(to) {}

  bool AllTold() const {
    return origins &&
           std::ranges::all_of(*origins, [&](auto& of) { return of.revision == revision; });
  }
  uint64_t HostsFetching() const {
    uint64_t hosts = 0;
    for (const Origin& origin : origins.value_or(std::vector<Origin>()))
      hosts += origin.hosts_fetching;
    return hosts;
  }

  const net::Tier& tier;
  net::NoticeLink link;
  // The rest is guarded by the spreader's mutex.
  net::SpreadRequest request;
  uint64_t revision = 1;
  std::optional<std::vector<Origin>> origins;
  UploadWindow window;
  size_t uploads_waiting = 0;
  size_t uploads = 0;
  uint64_t uploading_bytes = 0;
};

Spreader::Spreader(net::Tier& tier, std::string table, Replaced replaced,
                   std::function<bool(const StagedFile&)> fits)
    : fits_(std::move(fits)), state_(std::make_unique<State>(tier)) {
  const bool too_many = replaced.files.size() > net::kSpreadFilesMax;
  if (too_many) replaced.files.clear();
  state_->request = {.table = std::move(table),
                     .news = {.id = HexEncode(RandomBytes(8)),
                              .replaces = std::move(replaced.files),
                              .replaces_all = replaced.all || too_many},
                     .lasts_s = kLasts.count()};
  job_.emplace([this](const std::stop_token& stop) { Run(stop); });
}

Spreader::~Spreader() {
  MutexLock lock(mutex_);
  state_->request.lasts_s = state_->request.left_open ? kLastsLeftOpen.count() : 0;
  ++state_->revision;
  changed_.notify_all();
  changed_.wait_for(lock, kFarewellWaitMax,
                    [&]() LACUNA_REQUIRES(mutex_) { return state_->AllTold(); });
}

std::shared_ptr<void> Spreader::AwaitUploadTurn(uint64_t bytes, uint64_t total_bytes) {
  MutexLock lock(mutex_);
  if (state_->uploads_waiting++ == 0) state_->window.Pause();
  while (state_->uploads >= state_->window.files() &&
         state_->uploading_bytes + bytes > total_bytes / kUploadingShare) {
    changed_.wait_for(lock, kRatePollInterval);
    state_->window.Observe(Clock::now(), state_->tier.stats().uploaded_bytes);
  }
  --state_->uploads_waiting;
  ++state_->uploads;
  state_->uploading_bytes += bytes;
  return {nullptr, [this, bytes](void*) {
            const MutexLock ending(mutex_);
            --state_->uploads;
            state_->uploading_bytes -= bytes;
            changed_.notify_all();
          }};
}

void Spreader::Add(const StagedFile& file) {
  if (!fits_(file)) return;
  const MutexLock lock(mutex_);
  std::vector<net::SpreadFile>& files = state_->request.news.files;
  if (files.size() == net::kSpreadFilesMax) return;
  files.push_back({file.entry.id, file.entry.footer_size});
  ++state_->revision;
  changed_.notify_all();
}

uint64_t Spreader::Hold(Duration wait_max) {
  MutexLock lock(mutex_);
  if (state_->request.news.files.empty()) return 0;
  state_->request.news.held = true;
  ++state_->revision;
  changed_.notify_all();
  changed_.wait_for(lock, wait_max, [&]() LACUNA_REQUIRES(mutex_) {
    return state_->AllTold() && state_->HostsFetching() == 0;
  });
  return state_->HostsFetching();
}

void Spreader::LeaveOpen() {
  const MutexLock lock(mutex_);
  state_->request.left_open = true;
}

net::NoticeLink& Spreader::link() const { return state_->link; }

void Spreader::Run(const std::stop_token& stop) {
  Result<std::vector<net::Address>> found = link().Origins(stop);
  const std::vector<net::Address> origins =
      found.ok() ? *std::move(found) : std::vector<net::Address>();
  {
    const MutexLock lock(mutex_);
    state_->origins.emplace(origins.size());
    changed_.notify_all();
  }
  // A thread for each, so that a silent origin delays only its own hosts.
  std::ignore = ParallelFor(origins.size(), origins.size(), [&](size_t place) {
    Tell(origins[place], place, stop);
    return Status();
  });
}

void Spreader::Tell(const net::Address& origin, size_t place, const std::stop_token& stop) {
  uint64_t known = 0;
  MutexLock lock(mutex_);
  while (!stop.stop_requested()) {
    const net::SpreadRequest& whole = state_->request;
    const net::SpreadRequest part{whole.table, PartAfter(whole.news, known), whole.lasts_s,
                                  whole.left_open};
    const uint64_t revision = state_->revision;
    lock.unlock();
    const Result<net::SpreadReply> reply = link().Spread(origin, part, stop);
    lock.lock();
    known = reply.ok() ? reply->files : 0;
    // It has restarted, and needs the whole list again.
    if (reply.ok() && known < part.news.first && part.lasts_s > 0) continue;
    // The hosts of an origin that fails are not waited for.
    state_->origins->at(place) = {revision, reply.ok() ? reply->hosts_fetching : 0};
    changed_.notify_all();
    changed_.wait_for(lock, stop, part.news.held ? kHoldPollInterval : kRenewInterval,
                      [&]() LACUNA_REQUIRES(mutex_) { return state_->revision != revision; });
  }
}

}  // namespace lacuna::publish
