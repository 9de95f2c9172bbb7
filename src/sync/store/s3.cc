#include "sync/store/s3.h"

#include <aws/core/Aws.h>
#include <aws/core/config/ConfigAndCredentialsCacheManager.h>
#include <aws/s3/S3Client.h>
#include <aws/s3/model/GetObjectRequest.h>
#include <aws/s3/model/HeadObjectRequest.h>
#include <aws/s3/model/ListObjectsV2Request.h>

#include <algorithm>
#include <cstdlib>
#include <mutex>
#include <sstream>

#include "base/parallel.h"
#include "base/text.h"

namespace lacuna::sync {
namespace {

namespace model = Aws::S3::Model;
using Aws::Http::HttpResponseCode;

// One connection to AWS gives under 100 MB/s, so a large object comes in parts, several at once.
constexpr uint64_t kPartBytes = uint64_t{16} << 20;
constexpr size_t kPartsAtOnce = 16;
// Of all objects together, unless there are more jobs.
constexpr size_t kAllPartsAtOnce = 32;
constexpr size_t kListingsAtOnce = 16;
constexpr size_t kErrorBytesMax = size_t{16} << 10;
constexpr size_t kWriteBytes = size_t{512} << 10;
constexpr int kStallMillisMax = 30'000;

struct Place {
  explicit Place(std::string_view url) {
    url.remove_prefix(kS3Scheme.size());
    bucket = url.substr(0, url.find('/'));
    key = url.substr(std::min(bucket.size() + 1, url.size()));
  }

  std::string bucket;
  std::string key;
};

Error Changed(const std::string& url) {
  return Fail(Code::kConflict, Reason::kSourceChanged,
              "{} was overwritten while it was being copied", Printable(url));
}

// Of the server's words only the error's name is passed on, since the rest can quote a request's
// signature and key.
Error Explain(const Aws::S3::S3Error& error, const std::string& url) {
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
      return Fail(
          Code::kDenied, Reason::kSourceDenied,
          "can't read {} ({}); check the AWS credentials, and that they may list the bucket "
          "and get its objects",
          Printable(url), said);
    default:
      return Fail(
          Code::kUnavailable, Reason::kSourceUnreachable,
          "can't read {} ({}); check AWS_ENDPOINT_URL and AWS_REGION, or try again", Printable(url),
          error.GetErrorType() == Aws::S3::S3Errors::NETWORK_CONNECTION ? "no answer" : said);
  }
}

// Takes a response's body into a range of a file. The SDK reads an error's body back from the same
// stream, so the start is kept too.
class PartBuffer : public std::stringbuf {
 public:
  PartBuffer(File& out, uint64_t offset, uint64_t length)
      : out_(out), offset_(offset), length_(length) {}

  // The number of bytes that came.
  Result<uint64_t> Finish() {
    Flush();
    LACUNA_TRY(status_);
    return received_;
  }

 protected:
  std::streamsize xsputn(const char* bytes, std::streamsize count) override {
    if (received_ + pending_.size() < kErrorBytesMax) std::stringbuf::xsputn(bytes, count);
    pending_.append(bytes, static_cast<size_t>(count));
    if (pending_.size() >= kWriteBytes) Flush();
    return count;
  }

 private:
  void Flush() {
    if (status_.ok() && received_ + pending_.size() <= length_) {
      status_ = out_.Write(offset_ + received_, pending_);
    }
    received_ += pending_.size();
    pending_.clear();
  }

  File& out_;
  const uint64_t offset_;
  const uint64_t length_;
  uint64_t received_ = 0;
  std::string pending_;
  Status status_;
};

class PartStream : public Aws::IOStream {
 public:
  PartStream(File& out, uint64_t offset, uint64_t length)
      : Aws::IOStream(&buffer), buffer(out, offset, length) {}

  PartBuffer buffer;
};

Aws::S3::S3ClientConfiguration Configuration(size_t connections_max) {
  // The SDK is never shut down, which the end of the process does as well.
  static std::once_flag started;
  static const Aws::SDKOptions options;
  std::call_once(started, [] { Aws::InitAPI(options); });
  Aws::S3::S3ClientConfiguration configuration;
  configuration.maxConnections = static_cast<unsigned>(connections_max);
  configuration.requestTimeoutMs = kStallMillisMax;
  // Other servers than AWS's seldom have a host name for each bucket.
  configuration.useVirtualAddressing =
      std::getenv("AWS_ENDPOINT_URL") == nullptr && std::getenv("AWS_ENDPOINT_URL_S3") == nullptr &&
      Aws::Config::GetCachedConfigValue(configuration.profileName, "endpoint_url").empty();
  // The bundled curl would look for certificates where it was built.
  for (const char* bundle :
       {static_cast<const char*>(std::getenv("AWS_CA_BUNDLE")),
        "/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt"}) {
    if (bundle == nullptr || !PosixFileSystem().Stat(bundle).ok()) continue;
    configuration.caFile = bundle;
    break;
  }
  return configuration;
}

}  // namespace

class S3::Client : public Aws::S3::S3Client {
 public:
  using S3Client::S3Client;

  // Goes on to the end of the page that reaches `until`, or to the last if that is empty.
  Result<std::vector<Object>> ListRange(const ListRequest& request, const std::string& after,
                                        const std::string& until) const {
    const Place place(request.folder + "/");
    model::ListObjectsV2Request page;
    page.WithBucket(place.bucket).WithPrefix(place.key);
    if (!after.empty()) page.SetStartAfter(place.key + after);
    if (!request.deep) page.SetDelimiter("/");
    if (request.first_page_only) page.SetMaxKeys(16);
    std::vector<Object> objects;
    while (true) {
      const model::ListObjectsV2Outcome outcome = ListObjectsV2(page);
      if (!outcome.IsSuccess()) return Explain(outcome.GetError(), request.folder);
      for (const model::Object& found : outcome.GetResult().GetContents()) {
        if (found.GetKey().ends_with('/')) continue;  // Some tools mark a folder so.
        objects.push_back({std::format("{}{}/{}", kS3Scheme, place.bucket, found.GetKey()),
                           static_cast<uint64_t>(found.GetSize()), found.GetETag()});
      }
      if (request.first_page_only || !outcome.GetResult().GetIsTruncated()) return objects;
      if (!until.empty() && !objects.empty() && objects.back().url >= request.folder + "/" + until)
        return objects;
      const std::string& token = outcome.GetResult().GetNextContinuationToken();
      if (token.empty() || token == page.GetContinuationToken()) {
        return Fail(Code::kUnavailable, Reason::kSourceUnreachable,
                    "the server cut the listing of {} short, and gave no way to go on",
                    Printable(request.folder));
      }
      page.SetContinuationToken(token);
    }
  }

  // Returns the tag of what was read.
  Result<std::string> DownloadPart(const Object& object, uint64_t part, File& out) const {
    const Place place(object.url);
    const uint64_t offset = part * kPartBytes;
    const uint64_t length = std::min(kPartBytes, object.size - offset);
    model::GetObjectRequest request;
    request.WithBucket(place.bucket).WithKey(place.key);
    if (length < object.size)
      request.SetRange(std::format("bytes={}-{}", offset, offset + length - 1));
    if (!object.tag.empty()) request.SetIfMatch(object.tag);
    request.SetResponseStreamFactory([&] { return Aws::New<PartStream>("", out, offset, length); });
    const model::GetObjectOutcome outcome = GetObject(request);
    if (!outcome.IsSuccess()) return Explain(outcome.GetError(), object.url);
    const model::GetObjectResult& result = outcome.GetResult();
    LACUNA_ASSIGN(const uint64_t received,
                  dynamic_cast<PartStream&>(result.GetBody()).buffer.Finish());
    // Some servers ignore If-Match.
    const bool same_tag = object.tag.empty() || result.GetETag() == object.tag;
    const bool same_size = length == object.size ||
                           result.GetContentRange().ends_with(std::format("/{}", object.size));
    if (!same_tag || !same_size || received != length) return Changed(object.url);
    return result.GetETag();
  }
};

S3::S3(size_t jobs)
    : client_(std::make_unique<Client>(Configuration(std::max(jobs, kAllPartsAtOnce)))),
      turns_(std::max(jobs, kAllPartsAtOnce)) {}

S3::~S3() = default;

Result<std::vector<Object>> S3::List(const ListRequest& request) const {
  const std::vector<std::string>& marks = request.landmarks;
  std::vector<std::vector<Object>> parts(marks.size() + 1);
  LACUNA_TRY(ParallelFor(parts.size(), kListingsAtOnce, [&](size_t i) -> Status {
    LACUNA_ASSIGN(parts[i], client_->ListRange(request, i == 0 ? request.after : marks[i - 1],
                                               i == marks.size() ? "" : marks[i]));
    return {};
  }));
  std::vector<Object> objects;
  for (size_t i = 0; i < parts.size(); ++i) {
    // A server that keeps no order can't be asked for ranges.
    if (!marks.empty() && !std::ranges::is_sorted(parts[i], {}, &Object::url)) {
      return client_->ListRange(request, request.after, "");
    }
    for (Object& object : parts[i]) {
      const std::string_view name = std::string_view(object.url).substr(request.folder.size() + 1);
      if (i == marks.size() || name <= marks[i]) objects.push_back(std::move(object));
    }
  }
  return objects;
}

Result<Object> S3::Stat(const std::string& url) const {
  const Place place(url);
  const model::HeadObjectOutcome outcome =
      client_->HeadObject(model::HeadObjectRequest().WithBucket(place.bucket).WithKey(place.key));
  if (!outcome.IsSuccess()) return Explain(outcome.GetError(), url);
  return Object{url, static_cast<uint64_t>(outcome.GetResult().GetContentLength()),
                outcome.GetResult().GetETag()};
}

Status S3::Download(const Object& object, File& out) const {
  Object pinned = object;
  const auto fetch = [&, download = ++downloads_](uint64_t part) {
    const auto turn = turns_.Take(download);
    return client_->DownloadPart(pinned, part, out);
  };
  const uint64_t first = object.tag.empty() ? 1 : 0;
  if (object.tag.empty()) {
    LACUNA_ASSIGN(pinned.tag, fetch(0));
  }
  const uint64_t parts = std::max<uint64_t>((object.size + kPartBytes - 1) / kPartBytes, 1);
  return ParallelFor(parts - first, kPartsAtOnce,
                     [&](size_t i) { return fetch(first + i).status(); });
}

}  // namespace lacuna::sync
