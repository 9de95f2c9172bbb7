// The keys of a role that an AWS profile assumes with `role_arn`.
//
// The SDK's chain of providers passes over such a profile when STS refuses, and goes on to other
// keys. Its provider for these profiles sends no `external_id`, and does not say why it failed.
#pragma once

#include <aws/core/auth/AWSCredentialsProvider.h>
#include <aws/core/client/ClientConfiguration.h>

#include <memory>
#include <optional>
#include <set>
#include <string>

#include "base/clock.h"
#include "base/mutex.h"
#include "base/result.h"

namespace lacuna::sync {

// Thread-safe.
class AssumedRole final : public Aws::Auth::AWSCredentialsProvider {
 public:
  // Whether the configuration's profile assumes a role, and no key in the environment overrides it.
  static bool IsChosen(const Aws::Client::ClientConfiguration& configuration);

  explicit AssumedRole(const Aws::Client::ClientConfiguration& configuration)
      : configuration_(configuration) {}

  // They are renewed before they expire. Empty if there are none, and then status() says why.
  Aws::Auth::AWSCredentials GetAWSCredentials() override;
  Status status() const;

 private:
  // `passed` has the profiles that led to this one.
  Result<Aws::Auth::AWSCredentials> Assume(const std::string& profile,
                                           std::set<std::string> passed) const;
  Result<Aws::Auth::AWSCredentials> SourceKeys(const std::string& profile,
                                               const std::set<std::string>& passed) const;

  const Aws::Client::ClientConfiguration configuration_;
  mutable Mutex mutex_;
  Aws::Auth::AWSCredentials keys_ LACUNA_GUARDED_BY(mutex_);
  Status status_ LACUNA_GUARDED_BY(mutex_);
  Deadline next_try_ LACUNA_GUARDED_BY(mutex_);
};

}  // namespace lacuna::sync
