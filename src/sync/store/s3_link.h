// What reading from S3 and writing to it share. Only their source files include this.
#pragma once

#include <aws/s3/S3Client.h>

#include <algorithm>
#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"
#include "sync/store/object.h"
#include "sync/store/s3_errors.h"

namespace lacuna::sync {

struct Place {
  explicit Place(std::string_view url) {
    url.remove_prefix(kS3Scheme.size());
    bucket = url.substr(0, url.find('/'));
    key = url.substr(std::min(bucket.size() + 1, url.size()));
  }

  std::string bucket;
  std::string key;
};

class AssumedRole;

// With the usual sources for credentials, region and endpoint.
class S3Link : public Aws::S3::S3Client {
 public:
  S3Link(size_t connections_max, const S3Patience& patience);

  Error Explain(const Aws::S3::S3Error& error, const std::string& url,
                Access access = Access::kRead) const;

 protected:
  AwsError BuildAWSError(const std::shared_ptr<Aws::Http::HttpResponse>& response) const override;
  void BuildHttpRequest(const Aws::AmazonWebServiceRequest& request,
                        const std::shared_ptr<Aws::Http::HttpRequest>& http) const override;

 private:
  struct Setup;
  explicit S3Link(const Setup& setup);

  const std::shared_ptr<AssumedRole> role_;  // null unless the profile assumes one
  const bool requester_pays_;
};

std::string QuotedTag(std::string_view tag);

}  // namespace lacuna::sync
