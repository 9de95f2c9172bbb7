#include "host/follow/habit.h"

#include <algorithm>
#include <ranges>

namespace lacuna::host::follow {
namespace {

// So following starts at the fourth publish: three visits have two gaps between them.
constexpr size_t kPrecedentsMin = 2;
constexpr size_t kPrecedentsMax = 8;
constexpr double kShareReadMin = 0.75;
// A pause that is longer than both of these is a night or a weekend. Too little of what is
// published during one is ever read, whatever the precedents say.
constexpr size_t kPausePublishesMax = 2;
constexpr Duration kPauseMax = std::chrono::hours(2);
constexpr size_t kVisitsForReach = 8;

}  // namespace

void Habit::Published() {
  publishes_.emplace_back();
  if (publishes_.size() > kPublishesRemembered) publishes_.pop_front();
}

void Habit::Read(size_t back, Deadline now) {
  Publish& newest = publishes_.back();
  newest.reach = std::max(newest.reach, back);
  if (back == kUnbounded) return;
  newest.visited = true;
  visited_at_ = now;
  if (back < publishes_.size()) publishes_[publishes_.size() - 1 - back].read = true;
}

std::optional<size_t> Habit::LastVisit(size_t before) const {
  while (before > 0) {
    if (publishes_[--before].visited) return before;
  }
  return std::nullopt;
}

bool Habit::ExpectsNext(Deadline now) const {
  const std::optional<size_t> last = LastVisit(publishes_.size());
  if (!last) return false;
  const size_t pause = publishes_.size() - *last;
  if (pause > kPausePublishesMax && now - visited_at_ > kPauseMax) return false;
  size_t precedents = 0;
  size_t read = 0;
  for (size_t next = *last; precedents < kPrecedentsMax;) {
    const std::optional<size_t> visit = LastVisit(next);
    if (!visit) break;
    if (*visit + pause <= next) {
      ++precedents;
      read += publishes_[*visit + pause].read ? 1 : 0;
    }
    next = *visit;
  }
  return precedents >= kPrecedentsMin &&
         static_cast<double>(read) >= kShareReadMin * static_cast<double>(precedents);
}

bool Habit::established() const {
  return static_cast<size_t>(std::ranges::count(publishes_, true, &Publish::visited)) >
         kPrecedentsMin;
}

size_t Habit::Reach() const {
  size_t reach = 0;
  size_t visits = 0;
  for (const Publish& publish : std::views::reverse(publishes_)) {
    reach = std::max(reach, publish.reach);
    if (publish.visited && ++visits == kVisitsForReach) break;
  }
  return reach;
}

void Habit::Save(ByteWriter& out) const {
  out.Varint(publishes_.size());
  for (const Publish& publish : publishes_) {
    out.U8(publish.read ? 1 : 0);
    out.U8(publish.visited ? 1 : 0);
    out.Varint(publish.reach);
  }
}

Habit Habit::Restore(ByteReader& in, Deadline visited_at) {
  Habit habit;
  habit.visited_at_ = visited_at;
  habit.publishes_.resize(std::clamp<size_t>(in.Count(), 1, kPublishesRemembered));
  for (Publish& publish : habit.publishes_) publish = {in.U8() == 1, in.U8() == 1, in.Varint()};
  return habit;
}

}  // namespace lacuna::host::follow
