#include "publish/share.h"

#include "publish/command/publication.h"

namespace lacuna::publish {

Status UploadShare(Table& table, const PublishRequest& request, const std::string& share,
                   const Workspace& workspace) {
  Publication publication(table, request, workspace);
  LACUNA_TRY(publication.Prepare());
  ResumeLog log(workspace, table.name(), table.tier().StageOf(table.name()),
                publication.PathsDigest(), share);
  // An upload that the log lacks is of no use to anyone.
  const auto while_logging = [&](const StagedFile&) -> Result<bool> {
    LACUNA_TRY(log.status());
    return true;
  };
  LACUNA_TRY(log.status());
  Problems problems;
  LACUNA_TRY(publication.StageInputs({.should_upload = while_logging, .log = &log}, problems));
  LACUNA_TRY(log.status());
  LACUNA_TRY(problems.ToStatus());
  table.tier().TakeOpenStages();  // It is kept for the sync that commits all the shares.
  return {};
}

}  // namespace lacuna::publish
