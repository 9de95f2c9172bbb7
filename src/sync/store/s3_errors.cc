#include "sync/store/s3_errors.h"

#include <algorithm>
#include <array>

#include "base/text.h"

namespace lacuna::sync {
namespace {

using Aws::Http::HttpResponseCode;

enum class Kind : uint8_t {
  kUnknown,
  kBusy,
  kMissing,
  kChanged,
  kDenied,
  kBadCredentials,
  kExpired,
  kClock,
  kWrongRegion,
  kBadBucket,
  kArchived,
  kKey,
};

constexpr std::string_view kBusyAdvice = "the server stays busy, so try again later";

struct KnownCode {
  std::string_view code;
  Kind kind;
};

// AWS answers many of these with the status 400, and other servers choose their own.
constexpr auto kCodes = std::to_array<KnownCode>({
    {"AccessDenied", Kind::kDenied},
    {"AccountProblem", Kind::kDenied},
    {"AllAccessDisabled", Kind::kDenied},
    {"AuthorizationHeaderMalformed", Kind::kWrongRegion},
    {"ConditionalRequestConflict", Kind::kChanged},
    {"ExpiredToken", Kind::kExpired},
    {"ExpiredTokenException", Kind::kExpired},
    {"IllegalLocationConstraintException", Kind::kWrongRegion},
    {"InvalidAccessKeyId", Kind::kBadCredentials},
    {"InvalidBucketName", Kind::kBadBucket},
    {"InvalidClientTokenId", Kind::kBadCredentials},
    {"InvalidObjectState", Kind::kArchived},
    {"InvalidRange", Kind::kChanged},
    {"InvalidRegion", Kind::kWrongRegion},
    {"InvalidSecurity", Kind::kBadCredentials},
    {"InvalidToken", Kind::kBadCredentials},
    {"InvalidTokenId", Kind::kBadCredentials},
    {"KMS.AccessDeniedException", Kind::kKey},
    {"KMS.DisabledException", Kind::kKey},
    {"KMS.KMSInvalidStateException", Kind::kKey},
    {"KMS.NotFoundException", Kind::kKey},
    {"KMS.ThrottlingException", Kind::kBusy},
    {"NoSuchBucket", Kind::kMissing},
    {"NoSuchKey", Kind::kMissing},
    {"NoSuchUpload", Kind::kMissing},
    {"NotSignedUp", Kind::kDenied},
    {"PermanentRedirect", Kind::kWrongRegion},
    {"PreconditionFailed", Kind::kChanged},
    {"RequestLimitExceeded", Kind::kBusy},
    {"RequestTimeTooSkewed", Kind::kClock},
    {"RequestTimeout", Kind::kBusy},
    {"ServiceUnavailable", Kind::kBusy},
    {"SignatureDoesNotMatch", Kind::kBadCredentials},
    {"SlowDown", Kind::kBusy},
    {"Throttling", Kind::kBusy},
    {"TokenRefreshRequired", Kind::kExpired},
    {"UnauthorizedAccess", Kind::kDenied},
});

Kind KindOf(const AwsError& error) {
  const auto* known = std::ranges::find(kCodes, error.GetExceptionName(), &KnownCode::code);
  if (known != kCodes.end()) return known->kind;
  switch (error.GetResponseCode()) {
    case HttpResponseCode::NOT_FOUND:
      return Kind::kMissing;
    case HttpResponseCode::PRECONDITION_FAILED:
    case HttpResponseCode::REQUESTED_RANGE_NOT_SATISFIABLE:
      return Kind::kChanged;
    case HttpResponseCode::FORBIDDEN:
    case HttpResponseCode::UNAUTHORIZED:
      return Kind::kDenied;
    case HttpResponseCode::TOO_MANY_REQUESTS:
    case HttpResponseCode::SERVICE_UNAVAILABLE:
      return Kind::kBusy;
    default:
      return Kind::kUnknown;
  }
}

}  // namespace

bool MayPass(const AwsError& error) {
  const Kind kind = KindOf(error);
  return kind == Kind::kUnknown || kind == Kind::kBusy;
}

// The SDK tries again only after errors whose names it knows, and other servers have their own. It
// mends a wrong clock by itself.
void DecideOnRetry(AwsError& error) {
  using Aws::Client::RetryableType;
  const Kind kind = KindOf(error);
  if (kind == Kind::kClock) return;
  if (!MayPass(error)) {
    error.SetRetryableType(RetryableType::NOT_RETRYABLE);
  } else if (!error.ShouldRetry() && (kind == Kind::kBusy || Aws::Http::IsRetryableHttpResponseCode(
                                                                 error.GetResponseCode()))) {
    error.SetRetryableType(RetryableType::RETRYABLE_THROTTLING);
  }
}

std::string NameOf(const AwsError& error) {
  constexpr size_t kCodeBytesMax = 60;
  if (error.GetErrorType() == Aws::Client::CoreErrors::NETWORK_CONNECTION) return "no answer";
  const std::string code = Printable(error.GetExceptionName().substr(0, kCodeBytesMax));
  return code.empty() ? std::format("HTTP {}", static_cast<int>(error.GetResponseCode())) : code;
}

Error Changed(const std::string& url) {
  return Fail(Code::kConflict, Reason::kSourceChanged,
              "{} was overwritten while it was being copied", Printable(url));
}

bool IsThrottled(const Error& error) { return error.message.ends_with(kBusyAdvice); }

Error ExplainError(const AwsError& error, const std::string& url, Access access) {
  const bool reads = access == Access::kRead;
  const auto cannot = [&](Code code, Reason reason, std::string_view advice) {
    return Fail(code, reason, "can't {} {} ({}); {}", reads ? "read" : "write", Printable(url),
                NameOf(error), advice);
  };
  const auto denied = std::bind_front(cannot, Code::kDenied, Reason::kSourceDenied);
  const auto invalid = std::bind_front(cannot, Code::kInvalid, Reason::kBadSource);
  const auto unreachable = std::bind_front(cannot, Code::kUnavailable, Reason::kSourceUnreachable);
  switch (KindOf(error)) {
    case Kind::kMissing:
      return Fail(Code::kNotFound, Reason::kSourceMissing, "{} does not exist ({})", Printable(url),
                  NameOf(error));
    case Kind::kChanged:
      return Changed(url);
    case Kind::kDenied:
      return denied(std::format(
          "check the AWS credentials, and that they may list the bucket and {} its objects. If the "
          "bucket charges those who use it, set AWS_REQUEST_PAYER=requester",
          reads ? "get" : "put and delete"));
    case Kind::kBadCredentials:
      return denied(
          "the server does not accept the AWS credentials, so check the key, the secret and any "
          "session token");
    case Kind::kExpired:
      return denied("the AWS credentials have expired, so get new ones");
    case Kind::kClock:
      return denied("this machine's clock is too far from the server's, so set it right");
    case Kind::kKey:
      return denied("the KMS key that encrypts it can't be used with these AWS credentials");
    case Kind::kWrongRegion:
      return invalid("the bucket is in another region, so set AWS_REGION to that");
    case Kind::kBadBucket:
      return invalid("no bucket can have that name");
    case Kind::kArchived:
      return invalid("it is in archive storage, so restore it first");
    case Kind::kBusy:
      return unreachable(kBusyAdvice);
    case Kind::kUnknown:
      break;
  }
  return unreachable("check AWS_ENDPOINT_URL and AWS_REGION, or try again");
}

}  // namespace lacuna::sync
