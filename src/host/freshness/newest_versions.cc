#include "host/freshness/newest_versions.h"

namespace lacuna::host {

NewestVersions::NewestVersions(mirror::Mirror& mirror, fill::Filler& filler, const Heard& heard)
    : mirror_(mirror), filler_(filler), heard_(heard) {
  mirror_.SetVersionSource(this);
}

NewestVersions::~NewestVersions() {
  Stop();
  mirror_.SetVersionSource(nullptr);
}

Result<format::Root> NewestVersions::Newest(const std::string& table) {
  const std::optional<format::Token> token = heard_.NewestKnown(table);
  if (!token) {
    return Fail(Code::kNotFound, Reason::kNoSuchVersion,
                "this host knows no version of {}; query it first", table);
  }
  return filler_.Root(*token, stopping_.get_token());
}

Result<std::vector<format::PagePtr>> NewestVersions::Pages(const std::string& table,
                                                           std::span<const Digest> ids) {
  return filler_.Pages(table, ids, stopping_.get_token());
}

Result<std::vector<format::FooterPtr>> NewestVersions::Footers(
    const std::string& table, std::span<const format::FileEntry> files,
    std::span<const std::string> columns) {
  return filler_.Footers(table, files, columns, stopping_.get_token());
}

}  // namespace lacuna::host
