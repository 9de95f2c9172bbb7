#include "publish/input/spreader.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "base/parallel.h"
#include "format/parquet/layout.h"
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
// From the spread's start, so it has mostly passed by the time that a file is sealed.
constexpr Duration kFirstReplyWaitMax = milliseconds(100);
// A smaller file is not worth a second request.
constexpr uint64_t kFrontFileBytesMin = 512 << 10;
// A front is at most this part of its file, or the most wanted columns would gain little.
constexpr uint64_t kFrontShareMax = 2;

Result<Digest> SchemaDigest(const InputFile& input) {
  LACUNA_ASSIGN(const FetchedFile fetched, Fetch(input));
  LACUNA_ASSIGN(const auto source, format::ByteSource::Of(*fetched.file));
  LACUNA_ASSIGN(const std::string tail, format::ReadTail(source));
  LACUNA_ASSIGN(const format::Layout layout, format::ParseLayout(tail));
  std::string schema;
  for (const std::string_view element : layout.schema) schema += element;
  return Sha256(schema);
}

}  // namespace

std::set<std::string> FirstOfEachSchema(std::span<const InputFile> inputs, size_t jobs) {
  std::vector<std::optional<Digest>> schemas(inputs.size());
  std::ignore = ParallelFor(inputs.size() > 1 ? inputs.size() : 0, jobs, [&](size_t i) {
    const Result<Digest> schema = inputs[i].fetch ? Digest() : SchemaDigest(inputs[i]);
    if (schema.ok()) schemas[i] = *schema;
    return Status();
  });
  std::set<std::string> names;
  std::set<Digest> seen;
  for (size_t i = 0; i < inputs.size(); ++i) {
    const std::optional<Digest>& schema = schemas[i];
    if (!schema || seen.insert(*schema).second) names.insert(inputs[i].name);
  }
  return names;
}

struct Spreader::State {
  // What one origin last said.
  struct Origin {
    net::Address address;
    uint64_t revision = 0;
    uint64_t hosts_fetching = 0;
    net::ColumnCounts followed;
  };

  explicit State(net::Tier& to) : tier(to), link(to) {}

  // Those that are unwell are told too, but not waited for.
  bool AllHave(uint64_t least) const {
    return origins && std::ranges::all_of(*origins, [&](const Origin& origin) {
             return origin.revision >= least || !tier.IsWell(origin.address);
           });
  }
  bool AllTold() const { return AllHave(revision); }
  bool AllHeard() const { return AllHave(1); }
  net::ColumnCounts Followed() const {
    net::ColumnCounts followed;
    for (const Origin& origin : origins.value_or(std::vector<Origin>())) {
      for (const auto& [mark, hosts] : origin.followed) followed[mark] += hosts;
    }
    return followed;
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
  std::set<std::string> doubtful;
  bool refused = false;
  std::vector<net::SpreadFile> withheld;
  UploadWindow window;
  size_t fronts_waiting = 0;
  size_t uploads_waiting = 0;
  size_t uploads = 0;
  uint64_t uploading_bytes = 0;
};

Spreader::Spreader(net::Tier& tier, std::string table, Options options)
    : check_(std::move(options.check)),
      hold_(options.hold),
      heard_by_(After(std::clamp(hold_, kFirstReplyWaitMax, kRenewInterval))),
      state_(std::make_unique<State>(tier)) {
  const bool too_many = options.replaces.size() > net::kSpreadFilesMax;
  if (too_many) options.replaces.clear();
  state_->request = {.table = std::move(table),
                     .news = {.id = HexEncode(RandomBytes(8)),
                              .replaces = std::move(options.replaces),
                              .replaces_all = options.replaces_all || too_many},
                     .lasts_s = kLasts.count()};
  state_->doubtful = std::move(options.doubtful);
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

bool Spreader::Admit(const StagedFile& file) {
  const Result<bool> is_new = check_(file);
  const MutexLock lock(mutex_);
  state_->refused = state_->refused || !is_new.ok();
  state_->doubtful.erase(file.entry.name);
  AnnounceLocked();
  return !state_->refused && *is_new;
}

void Spreader::PassOver(const std::string& name) {
  const MutexLock lock(mutex_);
  state_->doubtful.erase(name);
  AnnounceLocked();
}

Spreader::Front Spreader::ChooseFront(const format::Footer& footer) {
  MutexLock lock(mutex_);
  if (footer.file_size() >= kFrontFileBytesMin) {
    changed_.wait_until(lock, heard_by_,
                        [&]() LACUNA_REQUIRES(mutex_) { return state_->AllHeard(); });
  }
  const net::ColumnCounts followed = state_->Followed();
  const net::SpreadNews& news = state_->request.news;
  // What hosts want of a rewrite depends on what they hold.
  Front front{.suffices = news.replaces.empty() && !news.replaces_all};
  lock.unlock();
  std::multimap<uint64_t, const format::FileColumn*, std::greater<>> by_hosts;
  for (const format::FileColumn& column : footer.columns()) {
    const auto hosts = followed.find(net::ColumnMark(column.name));
    if (hosts != followed.end()) by_hosts.emplace(hosts->second, &column);
  }
  uint64_t room = footer.file_size() < kFrontFileBytesMin ? 0 : footer.file_size() / kFrontShareMax;
  for (const auto& [hosts, column] : by_hosts) {
    for (uint32_t leaf = column->first_leaf; leaf < column->first_leaf + column->leaf_count;
         ++leaf) {
      uint64_t bytes = 0;
      for (uint32_t group = 0; group < footer.row_group_count(); ++group) {
        bytes += footer.chunk_range(footer.chunk_index(group, leaf)).length;
      }
      const bool fits = bytes < room && front.leaves.size() < net::kFrontLeavesMax;
      front.suffices = front.suffices && fits;
      if (!fits) continue;
      room -= bytes;
      front.leaves.push_back(leaf);
    }
  }
  std::ranges::sort(front.leaves);
  return front;
}

std::shared_ptr<void> Spreader::AwaitUploadTurn(Part part, uint64_t bytes, uint64_t total_bytes) {
  MutexLock lock(mutex_);
  const auto no_front_waits = [&]() LACUNA_REQUIRES(mutex_) { return state_->fronts_waiting == 0; };
  if (part == Part::kUnwanted) {
    changed_.wait(lock, no_front_waits);
    return nullptr;
  }
  const size_t fronts = part == Part::kFront ? 1 : 0;
  state_->fronts_waiting += fronts;
  if (state_->uploads_waiting++ == 0) state_->window.Pause();
  while ((fronts == 0 && !no_front_waits()) ||
         (state_->uploads >= state_->window.files() &&
          state_->uploading_bytes + bytes > total_bytes / kUploadingShare)) {
    changed_.wait_for(lock, kRatePollInterval);
    state_->window.Observe(Clock::now(), state_->tier.stats().uploaded_bytes);
  }
  state_->fronts_waiting -= fronts;
  changed_.notify_all();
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

void Spreader::Add(const format::FileEntry& file, std::vector<uint32_t> leaves) {
  const MutexLock lock(mutex_);
  state_->withheld.push_back({file.id, file.footer_size, std::move(leaves), file.outline});
  AnnounceLocked();
}

void Spreader::AnnounceLocked() {
  if (state_->refused || !state_->doubtful.empty() || state_->withheld.empty()) return;
  std::vector<net::SpreadFile>& files = state_->request.news.files;
  for (net::SpreadFile& file : std::exchange(state_->withheld, {})) {
    if (files.size() < net::kSpreadFilesMax) files.push_back(std::move(file));
  }
  ++state_->revision;
  changed_.notify_all();
}

uint64_t Spreader::Hold() {
  MutexLock lock(mutex_);
  if (hold_ == Duration::zero() || state_->request.news.files.empty()) return 0;
  state_->request.news.held = true;
  ++state_->revision;
  changed_.notify_all();
  changed_.wait_for(lock, hold_, [&]() LACUNA_REQUIRES(mutex_) {
    return state_->AllTold() && state_->HostsFetching() == 0;
  });
  return state_->HostsFetching();
}

void Spreader::Committed(uint64_t version) {
  const MutexLock lock(mutex_);
  state_->request.committed = version;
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
    auto& all = state_->origins.emplace();
    for (const net::Address& address : origins) all.push_back({.address = address});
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
                                  whole.left_open, whole.committed};
    const uint64_t revision = state_->revision;
    lock.unlock();
    const Result<net::SpreadReply> reply = link().Spread(origin, part, stop);
    lock.lock();
    known = reply.ok() ? reply->files : 0;
    // It has restarted, and needs the whole list again.
    if (reply.ok() && known < part.news.first && part.lasts_s > 0) continue;
    // The hosts of an origin that fails are not waited for.
    State::Origin& said = state_->origins->at(place);
    said.revision = revision;
    said.hosts_fetching = reply.ok() ? reply->hosts_fetching : 0;
    if (reply.ok() && !reply->followed.empty()) said.followed = reply->followed;
    changed_.notify_all();
    changed_.wait_for(lock, stop, part.news.held ? kHoldPollInterval : kRenewInterval,
                      [&]() LACUNA_REQUIRES(mutex_) { return state_->revision != revision; });
  }
}

}  // namespace lacuna::publish
