#include "origin/fleet/fleet.h"

#include <algorithm>
#include <ranges>

#include "base/bytes.h"
#include "base/quantile.h"
#include "origin/fleet/symptoms.h"

namespace lacuna::origin {
namespace {

constexpr Duration kSlowRemembrance = std::chrono::minutes(10);
// Most heartbeats have no summary, and each sighting is passed on.
constexpr Duration kBareSightingInterval = std::chrono::seconds(20);
constexpr size_t kSlowOriginsMax = 8;

std::string_view SiteOf(const Sighting& host) {
  return host.summary ? std::string_view(host.summary->site) : "";
}

bool IsTransient(const Sighting& host) { return host.name.find('/') != std::string::npos; }

bool HasGone(const Sighting& host, Deadline now) {
  return now - host.heard >= (IsTransient(host) ? kSilenceOfAbsentHost : Fleet::kRemembrance);
}

// A host sends its summary only now and then, so a sighting without one displaces it only late.
bool Supersedes(const Sighting& next, const Sighting& known) {
  if (!next.summary) {
    return next.heard >
           known.heard + (known.summary ? kSilenceOfAbsentHost : kBareSightingInterval);
  }
  return next.heard >= known.heard - (known.summary ? Duration() : kSilenceOfAbsentHost);
}

std::optional<net::HostSummary> Admit(const net::Identity& host, std::string_view base64) {
  if (base64.empty()) return std::nullopt;
  Result<net::HostSummary> summary = net::DecodeSummary(Base64Decode(base64).value_or(""));
  if (!summary) return std::nullopt;
  std::erase_if(summary->versions, [&](const auto& read) { return !host.MayRead(read.table); });
  return *std::move(summary);
}

SiteWaits Summed(std::string_view site, std::vector<uint32_t>& waits_ms) {
  const auto percentile = [&](size_t percent) {
    const uint32_t wait_ms = Percentile(waits_ms, percent);
    return wait_ms == net::kRefusedMs ? std::nullopt : std::optional(wait_ms);
  };
  return {std::string(site), waits_ms.size(),
          static_cast<uint64_t>(std::ranges::count(waits_ms, net::kRefusedMs)), percentile(50),
          percentile(99)};
}

}  // namespace

SiteNames::SiteNames(const std::vector<SightingPtr>& hosts) {
  for (const SightingPtr& host : hosts) {
    if (host) ++hosts_by_site_[SiteOf(*host)];
  }
  std::vector<std::pair<std::string_view, size_t>> sites(hosts_by_site_.begin(),
                                                         hosts_by_site_.end());
  std::ranges::stable_sort(sites, std::greater(), [](const auto& site) { return site.second; });
  for (const auto& site : sites | std::views::drop(kSitesMax)) hosts_by_site_.erase(site.first);
}

std::string_view SiteNames::Of(const Sighting& host) const {
  return hosts_by_site_.contains(SiteOf(host)) ? SiteOf(host) : "(other)";
}

Fleet::Fleet(std::string self, std::function<Deadline()> now)
    : self_(std::move(self)), instance_(HexEncode(RandomBytes(8))), now_(std::move(now)) {}

void Fleet::Hear(const net::Identity& client, std::string_view summary) {
  if (client.role != net::Role::kHost) return;
  auto host = std::make_shared<Sighting>(client.name, now_(), Admit(client, summary));
  if (const auto& said = host->summary; said && !said->instance.empty()) {
    host->name += "/" + said->instance;
  }
  const MutexLock lock(mutex_);
  TakeLocked(std::move(host), /*first_hand=*/true);
}

void Fleet::NotePublish(PublishNote note) {
  note.operation = net::SummaryText(note.operation);
  note.slow.resize(std::min(note.slow.size(), kSlowOriginsMax));
  const MutexLock lock(mutex_);
  TakeLocked(std::move(note), /*first_hand=*/true);
}

void Fleet::Merge(const FleetNews& news) {
  const MutexLock lock(mutex_);
  for (const PublishNote& note : news.publishes) TakeLocked(note, /*first_hand=*/false);
  for (const SightingPtr& host : news.hosts) TakeLocked(host, /*first_hand=*/false);
}

void Fleet::TakeLocked(SightingPtr host, bool first_hand) {
  // A sighting without a summary does not say which of a certificate's hosts it is of.
  if (!host->summary && shared_names_.contains(host->name)) return;
  if (IsTransient(*host)) {
    const std::string name = host->name.substr(0, host->name.find('/'));
    shared_names_[name] = now_();
    const auto bare = slot_by_name_.find(name);
    if (bare != slot_by_name_.end() && !slots_[bare->second].host->summary)
      FreeLocked(bare->second);
  }
  auto found = slot_by_name_.find(host->name);
  if (found == slot_by_name_.end()) {
    if (slot_by_name_.size() >= kHostsMax) return;
    if (free_slots_.empty()) {
      free_slots_.push_back(slots_.size());
      slots_.emplace_back();
    }
    found = slot_by_name_.emplace(host->name, free_slots_.back()).first;
    free_slots_.pop_back();
    LACUNA_CHECK(!slots_[found->second].host);
  }
  const size_t slot = found->second;
  if (slots_[slot].host && !Supersedes(*host, *slots_[slot].host)) return;
  if (host->summary) {
    // A wait for a publish that is not known yet comes again with the host's next summary.
    for (const net::VersionRead& read : host->summary->versions) {
      Publish* const publish = FindLocked(read.table, read.number);
      if (publish == nullptr) continue;
      publish->waits_ms.resize(slots_.size());
      publish->waits_ms[slot] = std::max({publish->waits_ms[slot], read.wait_ms, 1U});
    }
  }
  slots_[slot] = {std::move(host), {++sequence_, first_hand}};
}

void Fleet::TakeLocked(PublishNote note, bool first_hand) {
  if (FindLocked(note.table, note.number) != nullptr) return;
  if (note.time_ms >= started_ms_ && std::ranges::count(note.slow, self_) > 0) {
    gone_round_until_ = now_() + kSlowRemembrance;
  }
  const auto later = std::ranges::upper_bound(
      publishes_, note.time_ms, {}, [](const Publish& publish) { return publish.note.time_ms; });
  publishes_.insert(later, {std::move(note), {++sequence_, first_hand}});
  if (publishes_.size() <= kPublishesMax) return;
  net::EraseOldestOfBusiest(
      publishes_, [](const Publish& publish) -> std::string_view { return publish.note.table; });
}

Fleet::Publish* Fleet::FindLocked(const std::string& table, uint64_t number) {
  const auto found = std::ranges::find_if(publishes_, [&](const Publish& publish) {
    return publish.note.number == number && publish.note.table == table;
  });
  return found == publishes_.end() ? nullptr : &*found;
}

void Fleet::Forget() {
  const Deadline now = now_();
  const MutexLock lock(mutex_);
  for (size_t slot = 0; slot < slots_.size(); ++slot) {
    const SightingPtr& host = slots_[slot].host;
    if (host && HasGone(*host, now)) FreeLocked(slot);
  }
  std::erase_if(shared_names_, [&](const auto& of) { return now - of.second >= kRemembrance; });
}

void Fleet::FreeLocked(size_t slot) {
  slot_by_name_.erase(slots_[slot].host->name);
  slots_[slot] = {};
  free_slots_.push_back(slot);
  for (Publish& publish : publishes_) {
    if (slot < publish.waits_ms.size()) publish.waits_ms[slot] = 0;
  }
}

FleetNews Fleet::NewsAfter(FleetCursor cursor) const {
  if (cursor.instance != instance_) cursor = {instance_};
  const MutexLock lock(mutex_);
  std::vector<const Slot*> changed;
  for (const Slot& slot : slots_) {
    if (slot.stamp.IsNewsAt(cursor)) changed.push_back(&slot);
  }
  FleetNews news{LACUNA_VERSION, {instance_, sequence_, true}, changed.size() > kNewsHostsMax};
  if (news.more) {
    const auto last = changed.begin() + kNewsHostsMax - 1;
    std::ranges::nth_element(changed, last, {},
                             [](const Slot* slot) { return slot->stamp.sequence; });
    news.next = {instance_, (*last)->stamp.sequence, cursor.caught_up};
    changed.resize(kNewsHostsMax);
  }
  for (const Slot* slot : changed) news.hosts.push_back(slot->host);
  for (const Publish& publish : publishes_) {
    if (publish.stamp.IsNewsAt(cursor)) news.publishes.push_back(publish.note);
  }
  return news;
}

std::vector<SightingPtr> Fleet::Hosts() const {
  std::vector<SightingPtr> hosts;
  const Deadline now = now_();
  const MutexLock lock(mutex_);
  for (const Slot& slot : slots_) {
    if (slot.host && !HasGone(*slot.host, now)) hosts.push_back(slot.host);
  }
  return hosts;
}

// The sums are made from a copy, since heartbeats need the lock.
PublishList Fleet::Publishes() const {
  MutexLock lock(mutex_);
  const std::vector<Publish> publishes = publishes_;
  std::vector<SightingPtr> hosts(slots_.size());
  std::ranges::transform(slots_, hosts.begin(), &Slot::host);
  lock.unlock();

  const SiteNames names(hosts);
  std::map<std::string_view, std::vector<size_t>> slots_by_site;
  for (size_t slot = 0; slot < hosts.size(); ++slot) {
    if (hosts[slot]) slots_by_site[names.Of(*hosts[slot])].push_back(slot);
  }
  PublishList list;
  for (const Publish& publish : publishes | std::views::reverse) {
    std::vector<SiteWaits>& sites = list.publishes.emplace_back(publish.note).sites;
    for (const auto& [site, slots] : slots_by_site) {
      std::vector<uint32_t> waits_ms;
      for (const size_t slot : slots) {
        if (slot >= publish.waits_ms.size()) break;
        if (publish.waits_ms[slot] > 0) waits_ms.push_back(publish.waits_ms[slot]);
      }
      if (!waits_ms.empty()) sites.push_back(Summed(site, waits_ms));
    }
  }
  return list;
}

bool Fleet::WasGoneRound() const {
  const MutexLock lock(mutex_);
  return now_() < gone_round_until_;
}

}  // namespace lacuna::origin
