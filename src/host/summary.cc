#include "host/summary.h"

namespace lacuna::host {
namespace {

// A power cut can cost a sound disk a few.
constexpr uint64_t kDamagedChunksOfSoundDiskMax = 10;

}  // namespace

net::HostSummary Summarizer::operator()() const {
  const mirror::Usage usage = mirror.usage();
  const Result<DiskSpace> space = file_system.Space(data);
  net::HostSummary summary = queries.Summarize();
  summary.release = LACUNA_VERSION;
  summary.site = net::SummaryText(site);
  if (transient) summary.instance = instance;
  summary.certificate_expires_s = tls.expires().time_since_epoch().count();
  summary.disk_bytes = usage.used_bytes;
  summary.disk_budget = usage.budget_bytes;
  summary.disk_free_bytes = space ? space->free_bytes : 0;
  summary.damaged = mirror.floor().damaged() || usage.failed_syncs > 0 ||
                    usage.damaged_chunks > kDamagedChunksOfSoundDiskMax;
  return summary;
}

}  // namespace lacuna::host
