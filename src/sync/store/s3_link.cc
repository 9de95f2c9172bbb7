#include "sync/store/s3_link.h"

#include <aws/core/Aws.h>
#include <aws/core/auth/AWSCredentialsProviderChain.h>
#include <aws/core/client/DefaultRetryStrategy.h>
#include <aws/core/config/ConfigAndCredentialsCacheManager.h>
#include <aws/core/utils/xml/XmlSerializer.h>

#include <cstdlib>
#include <mutex>

#include "base/text.h"
#include "sync/store/assumed_role.h"
#include "sync/store/authorities.h"

namespace lacuna::sync {
namespace {

Aws::S3::S3ClientConfiguration Configuration(size_t connections_max, const S3Patience& patience) {
  // The SDK is never shut down, which the end of the process does as well.
  static std::once_flag started;
  static Aws::SDKOptions options;
  std::call_once(started, [] {
    options.httpOptions.preservePathSeparators = true;  // "a//b" is another key than "a/b".
    Aws::InitAPI(options);
  });
  Aws::S3::S3ClientConfiguration configuration;
  configuration.maxConnections = static_cast<unsigned>(connections_max);
  // This covers the lookup of the server's name, which takes 5 s if one name server is down.
  constexpr int kConnectMsMax = 10'000;
  configuration.connectTimeoutMs = kConnectMsMax;
  configuration.requestTimeoutMs = patience.silence.count();
  if (patience.retries) {
    configuration.retryStrategy =
        std::make_shared<Aws::Client::DefaultRetryStrategy>(*patience.retries);
  }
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

struct S3Link::Setup {
  Setup(size_t connections_max, const S3Patience& patience)
      : configuration(Configuration(connections_max, patience)) {
    if (AssumedRole::IsChosen(configuration)) {
      credentials = role = std::make_shared<AssumedRole>(configuration);
    } else {
      credentials = std::make_shared<Aws::Auth::DefaultAWSCredentialsProviderChain>(
          configuration.credentialProviderConfig);
    }
    const char* payer = std::getenv("AWS_REQUEST_PAYER");
    requester_pays = payer != nullptr && ToLower(payer) == "requester";
  }

  Aws::S3::S3ClientConfiguration configuration;
  std::shared_ptr<AssumedRole> role;
  std::shared_ptr<Aws::Auth::AWSCredentialsProvider> credentials;
  bool requester_pays = false;
};

S3Link::S3Link(size_t connections_max, const S3Patience& patience)
    : S3Link(Setup(connections_max, patience)) {}

S3Link::S3Link(const Setup& setup)
    : S3Client(setup.credentials, nullptr, setup.configuration),
      role_(setup.role),
      requester_pays_(setup.requester_pays) {}

void S3Link::BuildHttpRequest(const Aws::AmazonWebServiceRequest& request,
                              const std::shared_ptr<Aws::Http::HttpRequest>& http) const {
  S3Client::BuildHttpRequest(request, http);
  if (requester_pays_) http->SetHeaderValue("x-amz-request-payer", "requester");
}

AwsError S3Link::BuildAWSError(const std::shared_ptr<Aws::Http::HttpResponse>& response) const {
  // The SDK crashes on XML that has no element, as when a proxy ends a reply after its first line.
  Aws::IOStream& body = response->GetResponseBody();
  const auto start = body.tellg();
  const auto xml = Aws::Utils::Xml::XmlDocument::CreateFromXmlStream(body);
  body.clear();
  if (xml.WasParseSuccessful() && xml.GetRootElement().IsNull()) body << "<Error/>";
  body.seekg(start);
  auto error = S3Client::BuildAWSError(response);
  DecideOnRetry(error);
  return error;
}

// Without the role's keys, the request went unsigned.
Error S3Link::Explain(const Aws::S3::S3Error& error, const std::string& url, Access access) const {
  if (const Status assumed = role_ ? role_->status() : Status(); !assumed.ok())
    return assumed.error();
  return ExplainError(AwsError(error), url, access);
}

// Servers and proxies differ in whether they quote a tag, and one may do both.
std::string QuotedTag(std::string_view tag) {
  if (tag.starts_with("W/")) tag.remove_prefix(2);
  return tag.empty() || tag.starts_with('"') ? std::string(tag) : std::format("\"{}\"", tag);
}

}  // namespace lacuna::sync
