#include "sync/store/assumed_role.h"

#include <aws/core/auth/AWSCredentialsProviderChain.h>
#include <aws/core/config/ConfigAndCredentialsCacheManager.h>
#include <aws/core/config/EndpointResolver.h>
#include <aws/sts/STSClient.h>
#include <aws/sts/model/AssumeRoleRequest.h>

#include <charconv>

#include "base/text.h"
#include "sync/store/s3_errors.h"

namespace lacuna::sync {
namespace {

using Aws::Auth::AWSCredentials;

constexpr auto kRenewAhead = std::chrono::minutes(5);
// So that the requests of one command don't each ask STS after it has failed.
constexpr auto kAskIntervalMin = std::chrono::seconds(1);

// A profile may be in either file.
std::string SettingOf(const std::string& profile, const char* key) {
  std::string value = Aws::Config::GetCachedCredentialsProfile(profile).GetValue(key);
  return value.empty() ? Aws::Config::GetCachedConfigValue(profile, key) : value;
}

// The SDK itself serves a role that comes with `web_identity_token_file`.
bool AssumesRole(const std::string& profile) {
  return !SettingOf(profile, "role_arn").empty() &&
         !(SettingOf(profile, "source_profile") + SettingOf(profile, "credential_source")).empty();
}

AWSCredentials KeysInEnvironment() {
  return Aws::Auth::EnvironmentAWSCredentialsProvider().GetAWSCredentials();
}

Error CannotAssume(const std::string& profile, std::string_view cause) {
  return Fail(Code::kDenied, Reason::kSourceDenied,
              "can't assume the role {} of the AWS profile '{}': {}",
              Printable(SettingOf(profile, "role_arn")), Printable(profile), cause);
}

Aws::STS::Model::AssumeRoleRequest RequestOf(const std::string& profile) {
  Aws::STS::Model::AssumeRoleRequest request;
  const std::string session = SettingOf(profile, "role_session_name");
  request.WithRoleArn(SettingOf(profile, "role_arn"))
      .SetRoleSessionName(session.empty() ? "lacuna" : session);
  if (const std::string id = SettingOf(profile, "external_id"); !id.empty())
    request.SetExternalId(id);
  const std::string duration = SettingOf(profile, "duration_seconds");
  int seconds = 0;
  std::from_chars(duration.data(), duration.data() + duration.size(), seconds);
  if (seconds > 0) request.SetDurationSeconds(seconds);
  return request;
}

}  // namespace

bool AssumedRole::IsChosen(const Aws::Client::ClientConfiguration& configuration) {
  const std::string& profile = configuration.profileName;
  // With `credential_source`, the environment's keys may be the way to the role.
  return AssumesRole(profile) && (KeysInEnvironment().IsEmpty() ||
                                  SettingOf(profile, "credential_source") == "Environment");
}

AWSCredentials AssumedRole::GetAWSCredentials() {
  const MutexLock lock(mutex_);
  const bool is_due =
      keys_.IsEmpty() || keys_.GetExpiration() - Aws::Utils::DateTime::Now() < kRenewAhead;
  if (!is_due || Clock::now() < next_try_) return keys_;
  Result<AWSCredentials> fresh = Assume(configuration_.profileName, {});
  next_try_ = After(kAskIntervalMin);
  if (fresh.ok()) {
    keys_ = *std::move(fresh);
    status_ = {};
  } else if (keys_.IsExpiredOrEmpty()) {
    keys_ = {};
    status_ = fresh.error();
  }
  return keys_;
}

Status AssumedRole::status() const {
  const MutexLock lock(mutex_);
  return status_;
}

Result<AWSCredentials> AssumedRole::Assume(const std::string& profile,
                                           std::set<std::string> passed) const {
  if (!passed.insert(profile).second)
    return CannotAssume(profile, "its source_profile leads back to it");
  if (!SettingOf(profile, "mfa_serial").empty()) {
    return CannotAssume(profile,
                        "it needs an MFA code; put its keys in the environment, as `aws configure "
                        "export-credentials` prints them");
  }
  LACUNA_ASSIGN(const AWSCredentials source, SourceKeys(profile, passed));
  if (source.IsEmpty())
    return CannotAssume(profile, "its source_profile or credential_source gives no credentials");
  Aws::STS::STSClientConfiguration settings(configuration_);
  settings.endpointOverride =
      Aws::Config::EndpointResolver::EndpointSource("sts", configuration_.profileName);
  const Aws::STS::STSClient sts(source, nullptr, settings);
  const auto outcome = sts.AssumeRole(RequestOf(profile));
  if (!outcome.IsSuccess()) {
    const AwsError error(outcome.GetError());
    const bool may_pass = MayPass(error) && error.ShouldRetry();
    Error failure = CannotAssume(
        profile,
        std::format("STS gave {}; {}", NameOf(error),
                    may_pass ? "check AWS_ENDPOINT_URL_STS, or try again"
                             : "check the source's credentials, and that the role trusts them"));
    if (!may_pass) return failure;
    return Fail(Code::kUnavailable, Reason::kSourceUnreachable, "{}", failure.message);
  }
  const Aws::STS::Model::Credentials& keys = outcome.GetResult().GetCredentials();
  if (keys.GetAccessKeyId().empty()) return CannotAssume(profile, "the reply of STS has no keys");
  return AWSCredentials(keys.GetAccessKeyId(), keys.GetSecretAccessKey(), keys.GetSessionToken(),
                        keys.GetExpiration());
}

Result<AWSCredentials> AssumedRole::SourceKeys(const std::string& profile,
                                               const std::set<std::string>& passed) const {
  const std::string source = SettingOf(profile, "source_profile");
  auto chain = configuration_.credentialProviderConfig;
  if (source.empty()) {
    if (SettingOf(profile, "credential_source") == "Environment") return KeysInEnvironment();
    chain.profile = "(none)";  // With no profile to use, the chain comes to the machine's role.
    return Aws::Auth::DefaultAWSCredentialsProviderChain(chain).GetAWSCredentials();
  }
  // Other tools write new keys into these files while a sync runs.
  Aws::Config::ReloadCachedCredentialsFile();
  AWSCredentials own(SettingOf(source, "aws_access_key_id"),
                     SettingOf(source, "aws_secret_access_key"),
                     SettingOf(source, "aws_session_token"));
  if (!own.IsEmpty() || source == profile) return own;
  if (AssumesRole(source)) return Assume(source, passed);
  if (!Aws::Config::HasCachedConfigProfile(source)) return AWSCredentials();
  chain.profile = source;
  return Aws::Auth::DefaultAWSCredentialsProviderChain(chain).GetAWSCredentials();
}

}  // namespace lacuna::sync
