#include "net/outcome.h"

#include <algorithm>
#include <string>

namespace lacuna::net {

bool IsAboutItsDisk(const Error& error) {
  return error.reason == Reason::kDiskError || error.reason == Reason::kDamagedDatabase ||
         error.reason == Reason::kNoSuchFile || error.reason == Reason::kPermissionDenied;
}

// Other conflicts can pass, as when the tag that held up a drop is removed.
bool EndsDoubt(const Error& error) {
  const Reason reason = error.reason;
  return error.code == Code::kConflict &&
         (reason == Reason::kHeadMoved || reason == Reason::kCommitIdInUse ||
          reason == Reason::kTableChanged || reason == Reason::kDropUndone ||
          reason == Reason::kGraceEnded || reason == Reason::kTagInUse);
}

std::string ListCauses(const std::vector<Error>& failures) {
  constexpr size_t kShownMax = 3;
  std::string causes;
  for (size_t i = 0; i < std::min(failures.size(), kShownMax); ++i) {
    causes += (i > 0 ? "; " : "") + failures[i].message;
  }
  if (failures.size() > kShownMax) causes += std::format("; {} more", failures.size() - kShownMax);
  return causes;
}

Error Exhausted(const std::vector<Error>& failures, size_t answered) {
  if (failures.empty()) {
    return Fail(Code::kInvalid, Reason::kNoOrigins,
                "no origin is configured; set `origins` to one or more HOST:PORT");
  }
  // What an origin said about us, or about itself, tells more than a dead connection.
  // But if only a few refuse our certificate, the fault is theirs: a wrong clock does that.
  const auto refused = [](const Error& failure) {
    return failure.reason == Reason::kCertificateRefused;
  };
  const auto refusals = static_cast<size_t>(std::ranges::count_if(failures, refused));
  if (2 * refusals >= failures.size() + answered) return *std::ranges::find_if(failures, refused);
  for (const Error& failure : failures) {
    // It is about some files, and others can still be read.
    if (failure.reason == Reason::kBadObject || failure.reason == Reason::kBucketUnreachable) {
      return {Code::kMissing, failure.reason, failure.message};
    }
    if (failure.code == Code::kOverloaded || failure.code == Code::kNoSpace ||
        failure.code == Code::kIo || failure.reason == Reason::kCatalogUnavailable ||
        failure.reason == Reason::kTooFewOrigins ||
        (IsAboutItsDisk(failure) && failure.code != Code::kUnavailable)) {
      return failure;
    }
  }
  // There is no use in waiting for origins then.
  const auto is_other_tier = [](const Error& each) { return each.reason == Reason::kOtherTier; };
  if (std::ranges::all_of(failures, is_other_tier)) return failures.front();
  if (std::ranges::all_of(failures, IsAboutItsDisk)) {
    return Fail(Code::kUnavailable, Reason::kOriginsUnreachable,
                "no origin is fit to serve ({}); see `lacuna cluster status`",
                ListCauses(failures));
  }
  return Fail(Code::kUnavailable, Reason::kOriginsUnreachable,
              "can't reach an origin ({}); check the network and `lacuna cluster status`",
              ListCauses(failures));
}

}  // namespace lacuna::net
