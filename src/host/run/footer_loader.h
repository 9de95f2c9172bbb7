// Gives one query the excerpts of the footers that it scans.
#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <optional>
#include <stop_token>
#include <string>

#include "base/executor.h"
#include "base/mutex.h"
#include "fill/filler.h"
#include "mirror/mirror.h"
#include "query/source.h"

namespace lacuna::host {

// Thread-safe. Its arguments must outlive it.
class FooterLoader {
 public:
  // Totals over distinct files.
  struct Files {
    uint64_t count = 0;
    uint64_t bytes = 0;
    uint64_t row_groups = 0;
  };
  // What the requests for a sample of one table were given, and what they were not.
  struct Sample {
    Files opened;
    Files skipped;
  };

  FooterLoader(mirror::Mirror& mirror, fill::Filler& filler, uint64_t fetch_limit_bytes,
               std::stop_token stop);

  // As query::Source::Footers.
  Result<query::LoadedFooters> Load(const query::FooterRequest& request);
  // Begins to fetch them into the mirror, unless they seem to be there. Failures are left to Load.
  void FetchAhead(const query::FooterRequest& request);
  Sample SampleOf(const std::string& table) const;

 private:
  struct Sampled {
    uint64_t bytes = 0;
    uint64_t row_groups = 0;
    bool opened = false;
  };

  Result<std::vector<format::FooterPtr>> Fetch(const query::FooterRequest& request,
                                               const std::stop_token& stop);
  // Notes the file, and returns whether it is in the sample.
  bool TakeIntoSample(const std::string& table, const format::FileEntry& file,
                      std::optional<uint64_t> bytes_to_fetch);

  mirror::Mirror& mirror_;
  fill::Filler& filler_;
  const uint64_t fetch_limit_bytes_;
  const std::stop_token stop_;

  mutable Mutex mutex_;
  uint64_t sample_bytes_left_ LACUNA_GUARDED_BY(mutex_);
  std::map<std::string, std::map<Digest, Sampled>> sampled_ LACUNA_GUARDED_BY(mutex_);
  // The last few. They come last, so that they end first.
  std::list<BackgroundJob> fetches_ahead_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::host
