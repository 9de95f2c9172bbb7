#include "rules/placing.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

namespace lacuna::rules {
namespace {

using Kind = Position::Kind;

Position InPlaceOf(size_t leaver) { return {Kind::kInPlace, leaver}; }

bool Overlap(const Span& a, const Span& b) { return a.min <= b.max && b.min <= a.max; }

Span Hull(const Span& a, const Span& b) { return {std::min(a.min, b.min), std::max(a.max, b.max)}; }

// On each clock that both have, if there is one.
bool OnAllClocks(const Spans& a, const Spans& b, bool (*holds)(Span, Span)) {
  bool any = false;
  for (size_t clock = 0; clock < std::min(a.size(), b.size()); ++clock) {
    const std::optional<Span>& first = a[clock];
    const std::optional<Span>& second = b[clock];
    if (!first || !second) continue;
    if (!holds(*first, *second)) return false;
    any = true;
  }
  return any;
}

std::tuple<bool, bool, int, int> Distance(const Comer& comer, const Leaver& leaver) {
  int apart = 0;
  int starts_outside = 0;
  for (size_t clock = 0; clock < comer.spans.size(); ++clock) {
    const std::optional<Span>& own = comer.spans[clock];
    const std::optional<Span>& old = leaver.spans[clock];
    apart += own && old && Overlap(*own, *old) ? 0 : 1;
    const bool starts_inside = own && old && Overlap({own->min, own->min}, *old);
    starts_outside += starts_inside && !leaver.is_spread ? 0 : 1;
  }
  return {comer.term && comer.term != leaver.term, comer.partition != leaver.partition, apart,
          starts_outside};
}

class Placing {
 public:
  explicit Placing(const Arrangement& arrangement)
      : given_(arrangement), leaving_(arrangement.table.size()) {
    for (size_t i = 0; i < given_.leavers.size(); ++i) {
      const Leaver& leaver = given_.leavers[i];
      if (leaver.term) starts_.try_emplace(*leaver.term, i);
      for (size_t clock = 0; clock < leaver.spans.size(); ++clock) {
        if (const std::optional<Span>& span = leaver.spans[clock])
          leaving_[clock] = Hull(*span, leaving_[clock].value_or(*span));
      }
    }
    for (const Comer& comer : given_.comers) {
      if (comer.term) filled_.insert(comer.term);
      if (comer.namesake) filled_.insert(given_.leavers[*comer.namesake].term);
    }
  }

  std::vector<Position> Run() {
    std::vector<Position> positions;
    for (const Comer& comer : given_.comers) {
      const size_t i = positions.size();
      const bool follows = i > 0 && given_.comers[i - 1].run == comer.run;
      const auto previous = follows ? std::optional(positions.back()) : std::nullopt;
      if (comer.intent.appends || given_.leavers.empty()) {
        positions.emplace_back();
      } else if (comer.namesake) {
        positions.push_back(InPlaceOf(*comer.namesake));
      } else if (comer.intent.replaces) {
        positions.push_back(Replacing(i, previous));
      } else if (comer.forebears) {
        positions.push_back(AmongForebears(comer));
      } else {
        const Position own = Unstated(comer, previous);
        const bool goes_on = own.kind == Kind::kInPlace && previous &&
                             previous->kind == Kind::kInPlace && HasLateRowsOfRun(i);
        positions.push_back(goes_on ? *previous : own);
      }
    }
    for (size_t open = 0; open < positions.size(); ++open) {
      if (given_.comers[open].namesake && positions[open].kind == Kind::kInPlace)
        BringClosedAhead(open, positions);
    }
    return positions;
  }

 private:
  // A name may start again with later rows. Files that would go after it and have the rows between
  // go before it. At the table's end, so do those listed before it, unless they are later.
  void BringClosedAhead(size_t open, std::vector<Position>& positions) const {
    const Comer& reopened = given_.comers[open];
    const size_t place = positions[open].leaver;
    const bool may_be_last =
        place + 1 == given_.leavers.size() && (!given_.staying || given_.leavers_are_last);
    const Spans& old = given_.leavers[place].spans;
    const auto starts_before = [](Span a, Span b) { return a.min < b.min; };
    const bool starts_again = OnAllClocks(old, reopened.spans, starts_before);
    if (!starts_again && !may_be_last) return;
    for (size_t i = 0; i < positions.size(); ++i) {
      const Comer& comer = given_.comers[i];
      Position& position = positions[i];
      if (comer.namesake || comer.intent.appends || comer.partition != reopened.partition ||
          (position.kind == Kind::kInPlace && position.leaver != place))
        continue;
      if (starts_again &&
          OnAllClocks(old, comer.spans, [](Span a, Span b) { return a.min <= b.min; }) &&
          OnAllClocks(comer.spans, reopened.spans, [](Span a, Span b) { return a.max <= b.min; })) {
        position = {Kind::kInPlace, place, i > open ? std::optional(open) : std::nullopt};
      } else if (may_be_last && position.kind == Kind::kEnd && i < open &&
                 comer.run == reopened.run &&
                 (given_.table.empty() ||
                  (starts_again && OnAllClocks(comer.spans, reopened.spans, starts_before)))) {
        position = given_.staying ? InPlaceOf(place) : Position{Kind::kUnproved};
      }
    }
  }

  // Whether no leaver tells the file's place among the deleted rows, and its times come next after
  // those of the file that was given before it.
  bool HasLateRowsOfRun(size_t i) const {
    if (!given_.deletes_one_run || !given_.has_times) return false;
    const Spans& own = given_.comers[i].spans;
    const Spans& last = given_.comers[i - 1].spans;
    const auto is_before = [](const Spans& a, const Spans& b) {
      return OnAllClocks(a, b, [](Span x, Span y) { return x.max < y.min; });
    };
    const auto says_nothing = [&](const Leaver& leaver) {
      return (leaver.is_spread && leaver.keeps_rows) || is_before(leaver.spans, own) ||
             is_before(own, leaver.spans);
    };
    const auto lies_between = [&](const Comer& other) {
      return &other.spans != &own && &other.spans != &last && !is_before(other.spans, last) &&
             !is_before(own, other.spans);
    };
    return is_before(last, own) && std::ranges::all_of(given_.leavers, says_nothing) &&
           std::ranges::none_of(given_.comers, lies_between);
  }

  Position Replacing(size_t i, std::optional<Position> previous) {
    const Comer& comer = given_.comers[i];
    const Comer* last = previous ? &given_.comers[i - 1] : nullptr;
    if (last != nullptr && !last->intent.replaces) last = nullptr;
    if (const std::optional<size_t> term = comer.term; term && starts_.contains(*term))
      return last != nullptr && last->term == term ? previous.value()
                                                   : InPlaceOf(starts_.at(*term));
    // Each partition of a scope keeps its place.
    const std::vector<Leaver>& leavers = given_.leavers;
    const auto own = std::ranges::find_if(leavers, [&](const Leaver& leaver) {
      return leaver.partition == comer.partition && IsGap(leaver);
    });
    const bool is_of_several =
        std::ranges::count(leavers, comer.partition, &Leaver::partition) < std::ssize(leavers);
    if (is_of_several && own != leavers.end() &&
        (last == nullptr || last->partition != comer.partition))
      return InPlaceOf(own - leavers.begin());
    if (last == nullptr) return StartOfRun(i);
    return previous.value().kind == Kind::kEnd ? AsGrown(comer) : previous.value();
  }

  // A file that has grown from a replaced one spans all of that, on every clock.
  Position AsGrown(const Comer& comer) const {
    const auto is_spanned = [&](const Leaver& leaver) {
      const auto spans = [](const std::optional<Span>& own, const std::optional<Span>& old) {
        return !old || (own && own->min <= old->min && old->max <= own->max);
      };
      return leaver.term && given_.terms[*leaver.term].replaces &&
             leaver.partition == comer.partition &&
             std::ranges::any_of(leaver.spans, [](const auto& span) { return span.has_value(); }) &&
             std::ranges::equal(comer.spans, leaver.spans, spans);
    };
    const auto found = std::ranges::find_if(given_.leavers, is_spanned);
    return found == given_.leavers.end() ? Position() : InPlaceOf(found - given_.leavers.begin());
  }

  bool IsGap(const Leaver& leaver) const {
    return leaver.term && given_.terms[*leaver.term].replaces && !filled_.contains(leaver.term);
  }

  Position StartOfRun(size_t first) {
    const std::vector<Comer>& comers = given_.comers;
    for (size_t i = first; i < comers.size() && comers[i].run == comers[first].run; ++i) {
      const Comer& comer = comers[i];
      const auto term = comer.namesake ? given_.leavers[*comer.namesake].term : comer.term;
      if (!term || !starts_.contains(*term)) continue;
      const bool is_alone = comers.front().run == comers.back().run;
      return InPlaceOf(
          std::min(starts_.at(*term), is_alone ? FirstGap().value_or(SIZE_MAX) : SIZE_MAX));
    }
    const std::optional<size_t> gap = FirstGap();
    if (!gap) return AsGrown(comers[first]);
    filled_.insert(given_.leavers[*gap].term);
    return InPlaceOf(*gap);
  }

  // The first leaver of --replace whose term no file fills.
  std::optional<size_t> FirstGap() const {
    for (size_t i = 0; i < given_.leavers.size(); ++i) {
      if (IsGap(given_.leavers[i])) return i;
    }
    return std::nullopt;
  }

  Position Unstated(const Comer& comer, std::optional<Position> previous) const {
    std::set<Kind> said = AskClocks(comer);
    if (!given_.has_times && said.contains(Kind::kInPlace) && !HasOwnNumbers(comer)) {
      said.erase(Kind::kInPlace);
      if (said.empty()) said = {Kind::kUnproved};
    }
    if (said == std::set{Kind::kEnd}) return {};
    const bool is_proved = said == std::set{Kind::kInPlace};
    const auto is_filled = [&](const Leaver& leaver) {
      return leaver.term && filled_.contains(leaver.term);
    };
    const bool has_term = comer.term && starts_.contains(*comer.term);
    const bool is_open = said.empty() || !given_.has_times;
    if (is_proved || (has_term && is_open) ||
        (comer.intent.rewrites && is_open && !std::ranges::all_of(given_.leavers, is_filled))) {
      const size_t leaver = Nearest(comer);
      // Another tool's outputs keep its order.
      const bool waits = comer.intent.rewrites && previous && previous->kind == Kind::kInPlace &&
                         given_.leavers[previous->leaver].partition == comer.partition;
      return InPlaceOf(waits ? std::max(leaver, previous->leaver) : leaver);
    }
    if (said.empty() && !given_.has_times) return {};
    if (!given_.staying) return {Kind::kUnproved};
    const bool is_spare = !has_term && std::ranges::all_of(given_.leavers, is_filled);
    return is_spare || given_.leavers_are_last ? Position() : Position{Kind::kUnproved};
  }

  Position AmongForebears(const Comer& comer) const {
    const std::vector<size_t>& forebears = *comer.forebears;
    const Position found = forebears.empty() ? Position() : Unstated(comer, std::nullopt);
    if (found.kind != Kind::kInPlace || std::ranges::binary_search(forebears, found.leaver))
      return found;
    const size_t nearest = std::ranges::min(
        forebears, {}, [&](size_t leaver) { return Distance(comer, given_.leavers[leaver]); });
    const bool overlaps = OnAllClocks(comer.spans, given_.leavers[nearest].spans,
                                      [](Span a, Span b) { return Overlap(a, b); });
    return overlaps ? InPlaceOf(nearest) : Position();
  }

  std::set<Kind> AskClocks(const Comer& comer) const {
    std::set<Kind> said;
    std::set<Kind> said_weakly;
    for (size_t clock = 0; clock < comer.spans.size(); ++clock) {
      const std::optional<Span>& own = comer.spans[clock];
      const std::optional<Span>& old = leaving_[clock];
      const std::optional<Span>& all = given_.table[clock];
      if (!own || !old || !all) continue;
      const std::optional<Kind> kind =
          given_.has_times ? ByTime(clock, *own, *old, *all) : ByNumber(clock, *own, *all);
      // To overlap rows that span the whole table says little.
      const bool is_weak = kind == Kind::kInPlace && old->min <= all->min && old->max >= all->max;
      if (kind) (is_weak ? said_weakly : said).insert(*kind);
    }
    return said.empty() ? said_weakly : said;
  }

  std::optional<Kind> ByTime(size_t clock, Span own, Span leaving, Span all) const {
    // Feeds end the same hour a little apart.
    const bool is_latest = all.max - own.max <= (own.max - own.min) / 2;
    const std::optional<Span> old = Overlapped(clock, own);
    if (!old) {
      if (is_latest) return own.min > leaving.min ? std::optional(Kind::kEnd) : std::nullopt;
      const auto lies_between = [&](const Spans& other) {
        return other[clock] && Overlap(Hull(own, leaving), *other[clock]);
      };
      const bool fills_gap = given_.staying && !given_.cuts_merged &&
                             std::ranges::none_of(*given_.staying, lies_between);
      return fills_gap ? std::optional(Kind::kInPlace) : std::nullopt;
    }
    // The latest file has grown.
    if (old->max >= all.max && own.min <= old->min) return Kind::kInPlace;
    const bool is_mostly_after = own.max - old->max > old->max - own.min;
    if (own.max > all.max) return is_mostly_after ? Kind::kEnd : Kind::kUnproved;
    if (!is_mostly_after || !is_latest) return Kind::kInPlace;
    return own.min > old->min ? Kind::kEnd : Kind::kUnproved;
  }

  // Sizes and prices overlap everywhere, so a file must have at most half the table's range.
  std::optional<Kind> ByNumber(size_t clock, Span own, Span all) const {
    if (own.min > all.max) return Kind::kEnd;
    const bool is_narrow = own.max - own.min <= (all.max - all.min) / 2 && all.min < all.max;
    return is_narrow && Overlapped(clock, own) ? std::optional(Kind::kInPlace) : std::nullopt;
  }

  // Whether no file that stays has all the numbers that it shares with the leavers. Each day's file
  // has those of its store.
  bool HasOwnNumbers(const Comer& comer) const {
    const auto has_them = [&](const Spans& other) {
      for (size_t clock = 0; clock < comer.spans.size(); ++clock) {
        const std::optional<Span>& own = comer.spans[clock];
        const std::optional<Span>& theirs = other[clock];
        if (own && Overlapped(clock, *own) && !(theirs && Overlap(*own, *theirs))) return false;
      }
      return true;
    };
    return given_.staying && std::ranges::none_of(*given_.staying, has_them);
  }

  // The span of the leavers that share values with `own`.
  std::optional<Span> Overlapped(size_t clock, Span own) const {
    std::optional<Span> all;
    for (const Leaver& leaver : given_.leavers) {
      const std::optional<Span>& span = leaver.spans[clock];
      if (span && Overlap(own, *span)) all = Hull(*span, all.value_or(*span));
    }
    return all;
  }

  // The first leaver of its term and its partition that it starts in, or else overlaps most nearly.
  size_t Nearest(const Comer& comer) const {
    const auto rank = [&](const Leaver& leaver) { return Distance(comer, leaver); };
    return std::ranges::min_element(given_.leavers, {}, rank) - given_.leavers.begin();
  }

  const Arrangement& given_;
  Spans leaving_;                    // of all the leavers
  std::map<size_t, size_t> starts_;  // by term, its first leaver
  std::set<std::optional<size_t>> filled_;
};

}  // namespace

std::vector<Position> PlaceFiles(const Arrangement& arrangement) {
  return Placing(arrangement).Run();
}

}  // namespace lacuna::rules
