#include "publish/loss/scrub.h"

#include <optional>
#include <set>

#include "base/parallel.h"
#include "publish/head/download.h"
#include "publish/loss/damage.h"

namespace lacuna::publish {
namespace {

Status ReadEveryByte(Table& table, const Digest& id, const Workspace& workspace) {
  const format::FileEntry entry{.id = id};
  LACUNA_ASSIGN(const auto footers, table.Footers({&entry, 1}));
  return CheckEveryByte(table, footers.front(), workspace.temp_dir);
}

}  // namespace

Result<std::vector<Result<bool>>> FindLost(Table& table, std::span<const Digest> files,
                                           ScrubDepth depth, const Workspace& workspace) {
  std::vector<net::BlobId> blobs;
  blobs.reserve(files.size());
  for (const Digest& id : files) blobs.push_back({net::BlobKind::kFile, id});
  LACUNA_ASSIGN(const net::CensusReply census, TakeCensus(table, blobs));
  const std::set<std::string> silent(census.silent.begin(), census.silent.end());
  std::vector<Result<bool>> lost(files.size(), false);
  std::vector<size_t> to_read;
  std::optional<Error> doubt;
  for (size_t i = 0; i < files.size(); ++i) {
    if (census.suspect.contains(i) || (census.present[i] && depth == ScrubDepth::kEveryByte)) {
      to_read.push_back(i);
    } else if (!census.present[i] && silent.empty()) {
      lost[i] = true;
    } else if (!census.present[i]) {
      if (!doubt) doubt = WhyUntold(table, blobs[i], silent);
      lost[i] = *doubt;
    }
  }
  LACUNA_TRY(ParallelFor(to_read.size(), workspace.jobs, [&](size_t n) -> Status {
    const size_t i = to_read[n];
    Status read = ReadEveryByte(table, files[i], workspace);
    if (read) return {};
    if (read.error().code == Code::kCancelled) return read;
    if (!IsAnswerOfLoss(read.error()) && read.error().code != Code::kCorrupt) {
      lost[i] = read.error();
    } else if (!silent.empty()) {
      lost[i] = WhyUntold(table, blobs[i], silent);
    } else {
      lost[i] = true;
    }
    return {};
  }));
  return lost;
}

}  // namespace lacuna::publish
