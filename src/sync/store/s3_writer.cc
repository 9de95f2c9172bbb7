#include "sync/store/s3_writer.h"

#include <aws/core/utils/HashingUtils.h>
#include <aws/s3/model/AbortMultipartUploadRequest.h>
#include <aws/s3/model/CompleteMultipartUploadRequest.h>
#include <aws/s3/model/CreateMultipartUploadRequest.h>
#include <aws/s3/model/DeleteObjectRequest.h>
#include <aws/s3/model/PutObjectRequest.h>
#include <aws/s3/model/UploadPartRequest.h>

#include <sstream>
#include <tuple>
#include <utility>
#include <vector>

#include "base/parallel.h"
#include "base/text.h"
#include "sync/store/s3_link.h"

namespace lacuna::sync {
namespace {

namespace model = Aws::S3::Model;

constexpr uint64_t kPartBytes = uint64_t{16} << 20;
constexpr uint64_t kPartsMax = 10'000;  // Of one object, by S3's rules.
// Of all objects together. Each is in memory.
constexpr size_t kPartsAtOnce = 16;
// A few beyond the parts, so that a Put never waits for one.
constexpr size_t kConnectionsMax = kPartsAtOnce + 8;
constexpr int kUploadsMax = 3;  // Of one object.

template <typename Request>
Request RequestFor(const std::string& url) {
  const Place place(url);
  Request request;
  request.WithBucket(place.bucket).WithKey(place.key);
  return request;
}

template <typename Request>
void SetBody(std::string bytes, Request& request) {
  using Aws::Utils::HashingUtils;
  request.SetContentMD5(HashingUtils::Base64Encode(HashingUtils::CalculateMD5(bytes)));
  request.SetContentLength(static_cast<int64_t>(bytes.size()));
  request.SetContentType("application/octet-stream");
  request.SetBody(std::make_shared<std::stringstream>(std::move(bytes)));
}

// The SDK takes any 200 for success, even one that a proxy made up or ended before its result.
Status CheckConfirmed(std::string_view tag, const std::string& url) {
  if (!tag.empty()) return {};
  return Fail(Code::kUnavailable, Reason::kWriteFailed,
              "the server's reply does not confirm that it stored {}; run the command again",
              Printable(url));
}

}  // namespace

S3Writer::S3Writer(const S3Patience& patience)
    : link_(std::make_unique<S3Link>(kConnectionsMax, patience)), turns_(kPartsAtOnce) {}

S3Writer::~S3Writer() = default;

void S3Writer::Shutdown() { link_->DisableRequestProcessing(); }

Result<std::string> S3Writer::Put(const std::string& url, std::string_view bytes,
                                  const std::optional<std::string>& over) const {
  auto request = RequestFor<model::PutObjectRequest>(url);
  SetBody(std::string(bytes), request);
  if (over && over->empty()) request.SetIfNoneMatch("*");
  if (over && !over->empty()) request.SetIfMatch(*over);
  const model::PutObjectOutcome outcome = link_->PutObject(request);
  if (outcome.IsSuccess()) {
    LACUNA_TRY(CheckConfirmed(outcome.GetResult().GetETag(), url));
    return QuotedTag(outcome.GetResult().GetETag());
  }
  const bool raced = outcome.GetError().GetResponseCode() == Aws::Http::HttpResponseCode::CONFLICT;
  return over && raced ? Changed(url) : link_->Explain(outcome.GetError(), url, Access::kWrite);
}

Status S3Writer::Upload(const std::string& url, const File& file, uint64_t size) const {
  if (size <= kPartBytes) {
    const auto turn = turns_.Take(++uploads_);
    LACUNA_ASSIGN(const std::string bytes, file.ReadString(0, size));
    return Put(url, bytes).status();
  }
  // If the reply to its end is lost, the SDK asks again, and some servers have then forgotten the
  // upload. So they have one that was aborted, and no tag tells on every server whether the object
  // is this one. Sending it again is right in both cases.
  for (int count = 1;; ++count) {
    const auto begun =
        link_->CreateMultipartUpload(RequestFor<model::CreateMultipartUploadRequest>(url));
    if (!begun.IsSuccess()) return link_->Explain(begun.GetError(), url, Access::kWrite);
    const std::string& id = begun.GetResult().GetUploadId();
    const Status sent = UploadParts(url, id, file, size);
    if (sent.ok()) return {};
    std::ignore = link_->AbortMultipartUpload(
        RequestFor<model::AbortMultipartUploadRequest>(url).WithUploadId(id));
    if (sent.error().code != Code::kNotFound) return sent.error();
    if (count == kUploadsMax)
      return Fail(Code::kUnavailable, Reason::kWriteFailed,
                  "the server forgot the upload of {} {} times; run the command again",
                  Printable(url), count);
  }
}

Status S3Writer::UploadParts(const std::string& url, const std::string& upload_id, const File& file,
                             uint64_t size) const {
  const uint64_t part_bytes = std::max(kPartBytes, (size / kPartsMax) + 1);
  Aws::Vector<model::CompletedPart> parts((size + part_bytes - 1) / part_bytes);
  const uint64_t upload = ++uploads_;
  LACUNA_TRY(ParallelFor(parts.size(), kPartsAtOnce, [&](size_t i) -> Status {
    const auto turn = turns_.Take(upload);
    const uint64_t offset = i * part_bytes;
    LACUNA_ASSIGN(std::string bytes, file.ReadString(offset, std::min(part_bytes, size - offset)));
    auto request = RequestFor<model::UploadPartRequest>(url);
    request.WithUploadId(upload_id).SetPartNumber(static_cast<int>(i + 1));
    SetBody(std::move(bytes), request);
    const model::UploadPartOutcome outcome = link_->UploadPart(request);
    if (!outcome.IsSuccess()) return link_->Explain(outcome.GetError(), url, Access::kWrite);
    parts[i].WithPartNumber(request.GetPartNumber()).SetETag(outcome.GetResult().GetETag());
    return {};
  }));
  const auto done = link_->CompleteMultipartUpload(
      RequestFor<model::CompleteMultipartUploadRequest>(url)
          .WithUploadId(upload_id)
          .WithMultipartUpload(model::CompletedMultipartUpload().WithParts(std::move(parts))));
  if (!done.IsSuccess()) return link_->Explain(done.GetError(), url, Access::kWrite);
  return CheckConfirmed(done.GetResult().GetETag(), url);
}

Result<unsigned> S3Writer::Remove(const std::string& url) const {
  const auto turn = turns_.Take(++uploads_);
  unsigned tries = 1;
  auto request = RequestFor<model::DeleteObjectRequest>(url);
  request.SetRequestRetryHandler([&tries](const Aws::AmazonWebServiceRequest&) { ++tries; });
  const auto done = link_->DeleteObject(request);
  if (!done.IsSuccess()) return link_->Explain(done.GetError(), url, Access::kWrite);
  return tries;
}

}  // namespace lacuna::sync
