// Tells the mirror which versions are current, so that it can evict what they have replaced.
#pragma once

#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "fill/filler.h"
#include "host/freshness/heard.h"
#include "mirror/mirror.h"

namespace lacuna::host {

// Thread-safe. It is the mirror's source while it lives. Its arguments must outlive it.
class NewestVersions final : public mirror::VersionSource {
 public:
  NewestVersions(mirror::Mirror& mirror, fill::Filler& filler, const Heard& heard);
  NewestVersions(const NewestVersions&) = delete;
  NewestVersions& operator=(const NewestVersions&) = delete;
  ~NewestVersions() override;

  Result<format::Root> Newest(const std::string& table) override;
  Result<std::vector<format::PagePtr>> Pages(const std::string& table,
                                             std::span<const Digest> ids) override;
  Result<std::vector<format::FooterPtr>> Footers(const std::string& table,
                                                 std::span<const format::FileEntry> files,
                                                 std::span<const std::string> columns) override;
  // Cancels the calls above, for shutdown.
  void Stop() { stopping_.request_stop(); }

 private:
  mirror::Mirror& mirror_;
  fill::Filler& filler_;
  const Heard& heard_;
  std::stop_source stopping_;
};

}  // namespace lacuna::host
