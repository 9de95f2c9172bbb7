#include "origin/fleet/symptoms.h"

#include <algorithm>

#include "base/reason.h"

namespace lacuna::origin {
namespace {

constexpr uint32_t kDelayOfSlowMs = 1'000;
constexpr uint64_t kFreeBytesOfFull = 1'000'000'000;
constexpr uint64_t kExpiryNoticeS = uint64_t{30} * 86'400;

// A mirror at its budget is not full, since it evicts.
bool IsFull(const net::HostSummary& summary) {
  return summary.disk_free_bytes < kFreeBytesOfFull ||
         std::ranges::any_of(
             summary.refusals,
             [](const net::RefusalCount& refusal) {
               return refusal.reason == Reason(Reason::kDiskFull).name() ||
                      refusal.reason == Reason(Reason::kOverBudget).name();
             });
}

}  // namespace

std::vector<std::string_view> Examination::SymptomsOf(const Sighting& host) const {
  const std::optional<net::HostSummary>& said = host.summary;
  const bool current = said && !IsSilent(host);
  const auto now_s = static_cast<uint64_t>(now_unix_us / 1'000'000);
  const std::array<bool, kSymptoms.size()> has = {
      IsSilent(host),
      current && said->stale > 0,
      current && said->missing > 0,
      current && said->delay_p50_ms >= kDelayOfSlowMs,
      current && IsFull(*said),
      current && said->damaged,
      !said || ParseRelease(said->release) < release,
      said && said->certificate_expires_s < now_s + kExpiryNoticeS};
  std::vector<std::string_view> symptoms;
  for (size_t i = 0; i < has.size(); ++i) {
    if (has.at(i)) symptoms.push_back(kSymptoms.at(i));
  }
  return symptoms;
}

}  // namespace lacuna::origin
