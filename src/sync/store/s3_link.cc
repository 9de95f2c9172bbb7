#include "sync/store/s3_link.h"

#include <aws/core/Aws.h>
#include <aws/core/config/ConfigAndCredentialsCacheManager.h>
#include <aws/core/utils/xml/XmlSerializer.h>

#include <cstdlib>
#include <mutex>

#include "base/text.h"
#include "sync/store/authorities.h"

namespace lacuna::sync {
namespace {

using Aws::Http::HttpResponseCode;

constexpr int kStallMillisMax = 30'000;

Aws::S3::S3ClientConfiguration Configuration(size_t connections_max) {
  // The SDK is never shut down, which the end of the process does as well.
  static std::once_flag started;
  static Aws::SDKOptions options;
  std::call_once(started, [] {
    options.httpOptions.preservePathSeparators = true;  // "a//b" is another key than "a/b".
    Aws::InitAPI(options);
  });
  Aws::S3::S3ClientConfiguration configuration;
  configuration.maxConnections = static_cast<unsigned>(connections_max);
  configuration.requestTimeoutMs = kStallMillisMax;
  configuration.allowSystemProxy = true;
  // Writes carry an MD5, which every server checks. Many don't know the SDK's newer checksums.
  configuration.checksumConfig.requestChecksumCalculation =
      Aws::Client::RequestChecksumCalculation::WHEN_REQUIRED;
  // Other servers than AWS's seldom have a host name for each bucket.
  configuration.useVirtualAddressing =
      std::getenv("AWS_ENDPOINT_URL") == nullptr && std::getenv("AWS_ENDPOINT_URL_S3") == nullptr &&
      Aws::Config::GetCachedConfigValue(configuration.profileName, "endpoint_url").empty();
  configuration.caFile = AuthoritiesFile("AWS_CA_BUNDLE");
  configuration.proxyCaFile = configuration.caFile;
  return configuration;
}

}  // namespace

S3Link::S3Link(size_t connections_max) : S3Client(Configuration(connections_max)) {}

// The SDK tries again only after errors whose names it knows, and other servers have their own.
Aws::Client::AWSError<Aws::Client::CoreErrors> S3Link::BuildAWSError(
    const std::shared_ptr<Aws::Http::HttpResponse>& response) const {
  // The SDK crashes on XML that has no element, as when a proxy ends a reply after its first line.
  Aws::IOStream& body = response->GetResponseBody();
  const auto start = body.tellg();
  const auto xml = Aws::Utils::Xml::XmlDocument::CreateFromXmlStream(body);
  body.clear();
  if (xml.WasParseSuccessful() && xml.GetRootElement().IsNull()) body << "<Error/>";
  body.seekg(start);
  auto error = S3Client::BuildAWSError(response);
  if (!error.ShouldRetry() && Aws::Http::IsRetryableHttpResponseCode(error.GetResponseCode())) {
    error.SetRetryableType(Aws::Client::RetryableType::RETRYABLE_THROTTLING);
  }
  return error;
}

Error Changed(const std::string& url) {
  return Fail(Code::kConflict, Reason::kSourceChanged,
              "{} was overwritten while it was being copied", Printable(url));
}

// Servers and proxies differ in whether they quote a tag, and one may do both.
std::string QuotedTag(std::string_view tag) {
  if (tag.starts_with("W/")) tag.remove_prefix(2);
  return tag.empty() || tag.starts_with('"') ? std::string(tag) : std::format("\"{}\"", tag);
}

// Of the server's words only the error's name is passed on, since the rest can quote a request's
// signature and key.
Error Explain(const Aws::S3::S3Error& error, const std::string& url, Access access) {
  const std::string_view verb = access == Access::kRead ? "read" : "write";
  const std::string name = Printable(error.GetExceptionName().substr(0, 60));
  const int status = static_cast<int>(error.GetResponseCode());
  const std::string said = name.empty() ? std::format("HTTP {}", status) : name;
  switch (error.GetResponseCode()) {
    case HttpResponseCode::NOT_FOUND:
      return Fail(Code::kNotFound, Reason::kSourceMissing, "{} does not exist ({})", Printable(url),
                  said);
    case HttpResponseCode::PRECONDITION_FAILED:
    case HttpResponseCode::REQUESTED_RANGE_NOT_SATISFIABLE:
      return Changed(url);
    case HttpResponseCode::FORBIDDEN:
    case HttpResponseCode::UNAUTHORIZED:
      return Fail(Code::kDenied, Reason::kSourceDenied,
                  "can't {} {} ({}); check the AWS credentials, and that they may list the bucket "
                  "and {} its objects",
                  verb, Printable(url), said, access == Access::kRead ? "get" : "put and delete");
    case HttpResponseCode::TOO_MANY_REQUESTS:
    case HttpResponseCode::SERVICE_UNAVAILABLE:
      return Fail(Code::kUnavailable, Reason::kSourceUnreachable,
                  "can't {} {} ({}); the server stays busy, so try again later", verb,
                  Printable(url), said);
    default:
      return Fail(
          Code::kUnavailable, Reason::kSourceUnreachable,
          "can't {} {} ({}); check AWS_ENDPOINT_URL and AWS_REGION, or try again", verb,
          Printable(url),
          error.GetErrorType() == Aws::S3::S3Errors::NETWORK_CONNECTION ? "no answer" : said);
  }
}

}  // namespace lacuna::sync
