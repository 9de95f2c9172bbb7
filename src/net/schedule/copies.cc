#include "net/schedule/copies.h"

#include <algorithm>
#include <string>
#include <utility>

namespace lacuna::net {

Copies::Copies(const Carrier& carrier, Layout layout)
    : carrier_(carrier),
      tuning_(carrier.tuning()),
      layout_(std::move(layout)),
      members_(layout_.origins),
      served_at_(carrier.now()) {}

std::vector<Copies::Standing> Copies::Standings() const {
  std::vector<Standing> standings;
  for (size_t origin = 0; origin < members_.size(); ++origin) {
    const Repute repute = carrier_.ReputeOf(origin);
    const Deadline free_at = std::max(members_[origin].rest_until, repute.busy_until);
    standings.push_back({.suspect = repute.suspect,
                         .down = repute.down,
                         .far = !layout_.far.empty() && layout_.far[origin],
                         .free = free_at <= carrier_.now()});
  }
  return standings;
}

std::vector<size_t> Copies::Candidates(uint32_t piece,
                                       const std::vector<Standing>& standings) const {
  std::vector<size_t> found;
  const auto find = [&](std::span<const size_t> origins, const auto& which) {
    std::ranges::copy_if(origins, std::back_inserter(found), [&](size_t origin) {
      return which(standings[origin]) && MayGive(origin, piece);
    });
    return !found.empty();
  };
  const auto healthy = [](const Standing& of) { return !of.silent && !of.suspect; };
  const auto heard = [](const Standing& of) { return !of.silent; };
  const std::span<const size_t> rank = layout_.ranks[layout_.blobs[piece]];
  const std::span<const size_t> owners = OwnersOf(piece);
  const auto near = [&](const Standing& of) { return healthy(of) && !of.far; };
  if (find(owners, near)) return found;
  // A writer gives an unwell owner's copy to the next at the same site.
  if (!layout_.far.empty() && std::ranges::any_of(owners, [&](size_t origin) {
        return standings[origin].suspect && !standings[origin].far;
      })) {
    const auto next =
        std::ranges::find_if(rank, [&](size_t origin) { return near(standings[origin]); });
    if (next != rank.end() && MayGive(*next, piece)) return {*next};
  }
  if (find(owners, healthy) || find(owners, heard)) return found;
  // Owners that are merely silent are no reason to search the rest of the tier.
  const bool merely_silent = std::ranges::all_of(
      owners, [&](size_t origin) { return standings[origin].silent && !standings[origin].down; });
  if (!merely_silent && (find(rank, healthy) || find(rank, heard))) return {found.front()};
  find(rank, std::mem_fn(&Standing::redial));
  return found;
}

std::span<const size_t> Copies::OwnersOf(uint32_t piece) const {
  return std::span(layout_.ranks[layout_.blobs[piece]]).first(std::max<size_t>(layout_.copies, 1));
}

bool Copies::Lacks(size_t origin, uint32_t piece) const {
  const auto lack = lacks_.find(piece);
  return lack != lacks_.end() && std::ranges::count(lack->second.origins, origin) > 0;
}

bool Copies::MayGive(size_t origin, uint32_t piece) const {
  if (members_[origin].failures >= tuning_.failures_max || Lacks(origin, piece)) return false;
  return !lacks_.contains(piece) || std::ranges::count(OwnersOf(piece), origin) > 0 ||
         !carrier_.ReputeOf(origin).down;
}

bool Copies::AnyMayGive(uint32_t piece) const {
  return std::ranges::any_of(layout_.ranks[layout_.blobs[piece]],
                             [&](size_t origin) { return MayGive(origin, piece); });
}

void Copies::NoteAbsent(size_t origin, uint32_t piece, bool damaged) {
  Lack& lack = lacks_[piece];
  lack.origins.push_back(origin);
  lack.damaged = lack.damaged || damaged;
}

void Copies::NoteDelivery() {
  for (Member& member : members_) member.failures = 0;
  served_at_ = carrier_.now();
}

void Copies::NoteOutcome(size_t origin, Outcome outcome) {
  Member& member = members_[origin];
  if (outcome.kind == Outcome::Kind::kDone) {
    if (member.failures == 0) member.error.reset();
    return;
  }
  member.error = std::move(outcome.error);
  if (outcome.kind == Outcome::Kind::kFailed) {
    ++member.failures;
    member.rest_until = carrier_.now() + tuning_.rest_after_failure;
    return;
  }
  // A busy origin gives a certificate one turn at a time, and to wait for our own is no overload.
  // Its word shows that, and so do its deliveries to this node.
  if (outcome.behind_own) served_at_ = carrier_.now();
  const Repute repute = carrier_.ReputeOf(origin);
  const Deadline served_at = std::max(served_at_, repute.delivered_at);
  if (repute.busy_until > served_at + tuning_.overload_patience) {
    member.failures = tuning_.failures_max;
  }
}

Error Copies::Unobtainable(uint32_t piece) const {
  std::vector<Error> failures;
  size_t unheard = 0;
  for (const size_t origin : layout_.ranks[layout_.blobs[piece]]) {
    if (Lacks(origin, piece)) continue;
    ++unheard;
    if (const std::optional<Error>& error = members_[origin].error) failures.push_back(*error);
  }
  const size_t answered = members_.size() - unheard;
  if (!failures.empty()) {
    Error error = Exhausted(failures, members_.size() - failures.size());
    if (answered == 0 || error.reason != Reason::kOriginsUnreachable) return error;
  }
  if (unheard > 0) {
    return Fail(Code::kUnavailable, Reason::kOriginsUnreachable,
                "no origin that answers has a good copy of {}, and the {} of {} that are down may "
                "have one{}; see `lacuna cluster status`",
                carrier_.NameOf(piece), unheard, members_.size(),
                failures.empty() ? "" : " (" + ListCauses(failures) + ")");
  }
  if (lacks_.at(piece).damaged) {
    return Fail(Code::kCorrupt, Reason::kCopiesDamaged,
                "every copy of {} that the origins gave is damaged; see `lacuna cluster status`",
                carrier_.NameOf(piece));
  }
  return Fail(Code::kMissing, Reason::kNotHere,
              "no origin has {}; see `lacuna cluster status` and `lacuna lost`",
              carrier_.NameOf(piece));
}

std::optional<Error> Copies::Overload() const {
  for (const Member& member : members_) {
    if (member.error && member.error->code == Code::kOverloaded) return member.error;
  }
  return std::nullopt;
}

}  // namespace lacuna::net
