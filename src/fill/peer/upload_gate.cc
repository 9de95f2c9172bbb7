#include "fill/peer/upload_gate.h"

#include <algorithm>

namespace lacuna::fill::peer {
namespace {

// With framing and metadata, this keeps a host's upload under twice its download.
constexpr double kAllowancePerByteFetched = 1.7;
constexpr uint64_t kAllowanceBytesMin = uint64_t{1} << 20U;

constexpr size_t kUploadsPerLinkMax = 256;
constexpr uint64_t kLinkBytesMax = uint64_t{8} << 20U;
constexpr Duration kRateBurst = std::chrono::milliseconds(50);

// Everyone wants the same few footers at the same moment. Sent to all askers at once, none of them
// could pass one on until all had it. So the others are turned away, and ask those who have it by
// then. Chunks wait too, since the last host to have its footers is the last to end. An upload
// that drags on is to a slow host, and stops counting.
constexpr uint64_t kMetadataBytesAtOnce = uint64_t{256} << 10U;
constexpr Duration kMetadataPatience = std::chrono::milliseconds(250);

uint64_t AllowanceFor(uint64_t need_bytes) {
  return std::max(kAllowanceBytesMin, static_cast<uint64_t>(kAllowancePerByteFetched *
                                                            static_cast<double>(need_bytes)));
}

}  // namespace

void UploadGate::Earn(uint64_t bytes) {
  if (AllowanceFor(bytes) + sent_bytes_ < AllowanceFor(need_bytes_)) return;  // More is left.
  need_bytes_ = bytes;
  sent_bytes_ = 0;
}

bool UploadGate::spent() const { return sent_bytes_ >= AllowanceFor(need_bytes_); }

bool UploadGate::Admits(const Link& link, bool metadata, Deadline now) const {
  uint64_t all_bytes = 0;
  uint64_t link_bytes = 0;
  uint64_t metadata_bytes = 0;
  size_t link_uploads = 0;
  for (const Upload& upload : uploads_) {
    all_bytes += upload.bytes;
    if (upload.metadata && now < upload.started_at + kMetadataPatience) {
      metadata_bytes += upload.bytes;
    }
    if (upload.link != &link) continue;
    link_bytes += upload.bytes;
    ++link_uploads;
  }
  return all_bytes < memory_bytes_max_ && link_bytes < kLinkBytesMax &&
         link_uploads < kUploadsPerLinkMax && paid_until_ <= now + kRateBurst &&
         (metadata ? metadata_bytes < kMetadataBytesAtOnce : metadata_bytes == 0);
}

void UploadGate::Begin(const Upload& upload, Deadline now) {
  uploads_.push_back(upload);
  paid_until_ = std::max(paid_until_, now);
  Pay(static_cast<double>(upload.bytes));
}

void UploadGate::Loaded(const Link& link, uint32_t stream, uint32_t piece, uint64_t bytes) {
  const auto upload = Find(link, stream, piece);
  if (upload == uploads_.end()) return;
  Pay(static_cast<double>(bytes) - static_cast<double>(upload->bytes));
  upload->bytes = bytes;
  if (!upload->metadata) sent_bytes_ += bytes;
}

void UploadGate::End(const Link& link, uint32_t stream, uint32_t piece) {
  if (const auto upload = Find(link, stream, piece); upload != uploads_.end()) {
    uploads_.erase(upload);
  }
}

void UploadGate::EndStream(const Link& link, uint32_t stream) {
  std::erase_if(uploads_, [&](const Upload& u) { return u.link == &link && u.stream == stream; });
}

std::vector<UploadGate::Upload>::iterator UploadGate::Find(const Link& link, uint32_t stream,
                                                           uint32_t piece) {
  return std::ranges::find_if(uploads_, [&](const Upload& u) {
    return u.link == &link && u.stream == stream && u.piece == piece;
  });
}

void UploadGate::Pay(double bytes) {
  if (rate_ == 0) return;
  paid_until_ += std::chrono::duration_cast<Duration>(std::chrono::duration<double>(bytes / rate_));
}

}  // namespace lacuna::fill::peer
