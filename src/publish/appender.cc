#include "publish/appender.h"

#include <algorithm>

#include "net/append.h"
#include "publish/command/publication.h"

namespace lacuna::publish {

Result<std::optional<Outcome>> Appender::AppendAfter(const Snapshot& head, PublishRequest request) {
  const std::string commit_id = request.commit_id;
  request.start = head;
  Publication publication(table_, std::move(request), workspace_);
  LACUNA_TRY(publication.Prepare());
  Problems bad_files;
  const auto always = [](const StagedFile&) { return true; };
  LACUNA_TRY(publication.StageInputs({.should_upload = always}, bad_files));
  LACUNA_TRY(bad_files.ToStatus());
  publication.StartWriting();
  return TryAppend(publication.AsAsk().part, head, commit_id);
}

Result<Outcome> Appender::Append(PublishRequest request) {
  if (request.commit_id.empty())
    request.commit_id = std::string(net::kPassingIdPrefix) + NewCommitId();
  if (!head_) {
    LACUNA_ASSIGN(head_, table_.OnLiveHead([&] { return table_.Head(); }));
  }
  if (head_) {
    Result<std::optional<Outcome>> appended = AppendAfter(*head_, request);
    if (std::optional<Outcome> outcome = appended.ok() ? *appended : std::nullopt) {
      std::ranges::for_each(outcome->notes, workspace_.note);
      return *std::move(outcome);
    }
    head_.reset();
    // Any other failure may be due to the head, which is old and may have expired.
    const Code code = appended.ok() ? Code::kStale : appended.error().code;
    if (code == Code::kUnavailable || code == Code::kOverloaded) return appended.error();
  }
  LACUNA_ASSIGN(Outcome outcome,
                table_.OnLiveHead([&] { return Publish(table_, request, workspace_); }));
  outcome.open_ids.clear();
  return outcome;
}

}  // namespace lacuna::publish
