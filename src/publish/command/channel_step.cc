#include "publish/command/channel_step.h"

#include <algorithm>

#include "format/live.h"
#include "format/tree/appended.h"

namespace lacuna::publish {
namespace {

constexpr size_t kIdDigits = 8;

Status CheckRoom(const std::optional<Snapshot>& head, std::span<const ChannelStep> steps) {
  if (!head) return {};
  const size_t added = std::ranges::count_if(steps, [&](const ChannelStep& step) {
    return FindChannel(head->root, step.channel).stamp.empty();
  });
  if (added == 0 || ChannelsOf(head->root).size() + added <= kChannelsMax) return {};
  return Fail(Code::kInvalid, Reason::kTooManyChannels,
              "a table has at most {} channels; reuse one, or free its place with `lacuna channels "
              "{} --forget NAME`",
              kChannelsMax, head->root.table);
}

}  // namespace

Result<bool> HasStep(const format::Root& head, const ChannelStep& step) {
  const std::string stamp = StampOf(head, step.channel);
  if (stamp == step.to.stamp || stamp == step.from) return stamp == step.to.stamp;
  const char* const cause = head.number == 0 ? "the table has been dropped"
                            : FindChannel(head, step.channel).stamp.empty()
                                ? "the table no longer has it"
                                : "another writer has opened it, or the table was "
                                  "rolled back";
  return Fail(Code::kConflict, Reason::kShutOut,
              "this writer has lost the channel '{}', since {}; to go on, open the channel again "
              "and continue from its offset",
              step.channel, cause);
}

Result<std::optional<Draft>> DraftSteps(Table& table, const std::optional<Snapshot>& head,
                                        std::span<const ChannelStep> steps,
                                        const Workspace& workspace, Problems& problems) {
  LACUNA_TRY(CheckRoom(head, steps));
  const uint64_t number = DraftAfter(table, head).root.number;
  Change change{.operation = "append", .is_fed = true};
  for (const ChannelStep& step : steps) {
    LACUNA_CHECK(change.properties.emplace(ChannelProperty(step.channel), step.to.Encode()).second);
    if (step.to.stamp.empty()) change.properties[kVacancyProperty] = NewStamp();
    for (StagedFile file : step.files) {
      // Names that rise keep all of a version's changes to the name index in one leaf.
      file.entry.name = std::format("{}{:012}-{}-{}.parquet", kFedFolder, number, step.channel,
                                    file.entry.id.Hex().substr(0, kIdDigits));
      file.seen_in.reset();  // A batch goes by the names that the table has when it lands.
      change.files.push_back(std::move(file));
    }
  }
  LACUNA_ASSIGN(std::optional<Draft> draft, DraftChange(table, head, change, workspace, problems));
  LACUNA_CHECK(draft.has_value());
  // Whoever made a table in another way has not asked for its versions to expire.
  format::MakeLiveUnlessSaid(draft->root,
                             head ? format::kKeepVersionsMax : format::kUsualKeepVersions);
  for (const ChannelStep& step : steps) {
    if (step.keep_versions && format::LiveOf(draft->root))
      format::MakeLive(draft->root, std::chrono::ceil<std::chrono::seconds>(*step.keep_versions));
  }
  if (head) format::MarkOnlyAppended(draft->root, head->root);
  return draft;
}

}  // namespace lacuna::publish
