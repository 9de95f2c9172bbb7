#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <stop_token>
#include <vector>

#include "base/result.h"
#include "fill/fill.h"
#include "fill/transfers.h"
#include "format/footer.h"
#include "mirror/mirror.h"

namespace lacuna::fill {

struct FillTally {
  std::atomic<uint64_t> active = 0;
  std::atomic<uint64_t> chunks_refetched = 0;
};

// As Filler::Start. All three references must outlive the fill.
Result<std::unique_ptr<Fill>> StartFill(mirror::Mirror& mirror, Transfers& transfers,
                                        FillTally& tally, std::vector<format::FileChunks> needs,
                                        std::stop_token stop, mirror::Tenant tenant = {});

}  // namespace lacuna::fill
