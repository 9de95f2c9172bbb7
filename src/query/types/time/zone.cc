#include "query/types/time/zone.h"

#include <algorithm>
#include <limits>
#include <map>
#include <utility>

#include "query/duck.h"
#include "unicode/basictz.h"
#include "unicode/calendar.h"
#include "unicode/tztrans.h"
// It needs calendar.h, but does not include it.
#include "base/mutex.h"
#include "icu-helpers.hpp"

namespace lacuna::query {
namespace {

constexpr int64_t kMillisPerSecond = 1000;
constexpr int64_t kDaySeconds = 86'400;
// The calendar, and so every zone's last rule, repeats after 400 years.
constexpr int64_t kCycleSeconds = 146'097 * kDaySeconds;
constexpr int64_t kYear2100 = 4'102'444'800;
constexpr int64_t kTableEnd = kYear2100 + kCycleSeconds;
constexpr int64_t kForever = std::numeric_limits<int64_t>::max() / 2;

std::vector<Zone::Span> SpansOf(const icu::BasicTimeZone& zone) {
  std::vector<Zone::Span> spans;
  icu::TimeZoneTransition change;
  for (int64_t begin = -kCycleSeconds; begin < kTableEnd; begin = spans.back().end) {
    const auto millis = static_cast<UDate>(begin * kMillisPerSecond);
    int32_t standard = 0;
    int32_t summer = 0;
    UErrorCode status = U_ZERO_ERROR;
    zone.getOffset(millis, 0, standard, summer, status);
    const int64_t end = zone.getNextTransition(millis, 0, change) != 0
                            ? static_cast<int64_t>(change.getTime()) / kMillisPerSecond
                            : kForever;
    spans.push_back({begin, end, (standard + summer) / kMillisPerSecond});
  }
  spans.front().begin = -kForever;
  return spans;
}

}  // namespace

Zone::Zone(std::vector<Span> spans) : spans_(std::move(spans)) {}

const Zone& Zone::Named(const std::string& name) {
  static Mutex mutex;
  static std::map<std::string, Zone> zones;
  const MutexLock lock(mutex);
  const auto known = zones.find(duck::StringUtil::Lower(name));
  if (known != zones.end()) return known->second;
  std::string given = name;
  const auto zone = duck::ICUHelpers::GetTimeZone(given);
  // Under the one name that ICU gives it, so that the map is bounded.
  icu::UnicodeString id;
  std::string spelled;
  zone->getID(id).toUTF8String(spelled);
  return zones
      .try_emplace(duck::StringUtil::Lower(spelled),
                   SpansOf(dynamic_cast<icu::BasicTimeZone&>(*zone)))
      .first->second;
}

Zone::Span Zone::SpanAt(int64_t instant) const {
  const bool past_table = instant >= spans_.back().end;
  const int64_t skipped = past_table ? (instant - kYear2100) / kCycleSeconds * kCycleSeconds : 0;
  const Span& span = *std::ranges::upper_bound(spans_, instant - skipped, {}, &Span::end);
  return {span.begin + skipped, span.end + skipped, span.offset};
}

int64_t Zone::OffsetOfLocal(int64_t local) const {
  Span span = SpanAt(local + kDaySeconds);
  while (local < span.begin + span.offset) span = SpanAt(span.begin - 1);
  return span.offset;
}

}  // namespace lacuna::query
