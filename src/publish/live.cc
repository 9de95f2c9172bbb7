#include "publish/live.h"

#include "format/live.h"
#include "format/tree/appended.h"
#include "format/tree/live_merge.h"
#include "net/listing.h"
#include "publish/input/filter_upload.h"
#include "publish/merge/join_files.h"
#include "publish/merge/merge_files.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;
using format::LiveMerge;

// An origin hands a merge back if rows were taken out anywhere since the head that it names.
constexpr int kAttemptsMax = 16;

// False if another commit has changed its files.
Result<bool> CommitMerge(Table& table, const LiveMerge& merge) {
  for (int attempt = 1;; ++attempt) {
    LACUNA_ASSIGN(const std::optional<Snapshot> head, table.Head());
    if (!head) return false;
    format::Root trial = head->root;
    const Status applies = ApplyLiveMerge(merge, head->root, table, trial).status();
    if (!applies && applies.error().reason == Reason::kTableChanged) return false;
    LACUNA_TRY(applies);
    const Status sent =
        table.tier().Append({head->version.token, NewCommitId(), "", merge.Encode()}).status();
    if (sent) return true;
    if (sent.error().reason != Reason::kHeadMoved || attempt == kAttemptsMax) return sent.error();
  }
}

Result<bool> Merge(Table& table, const format::Root& root, std::span<const FileEntry> inputs,
                   format::MergeLevel level, const Rewriter& rewrite, const Workspace& workspace) {
  table.tier().BeginPublish();
  LACUNA_ASSIGN(const std::vector<format::FooterPtr> footers, table.Footers(inputs));
  LACUNA_ASSIGN(const auto parts, AsPublished(table, root.tree, {inputs.begin(), inputs.end()}));
  LACUNA_ASSIGN(const EditedFile joined,
                JoinFiles(table, root, parts, footers, rewrite, workspace));
  LACUNA_ASSIGN(const StoredFile stored,
                UploadWithFilters(table, joined.sealed, workspace.jobs, workspace));
  FileEntry output = DescribeMerged(inputs, *stored.footer, root);
  output.filters = stored.filters;
  output.name = LiveMergeName(inputs, level);
  return CommitMerge(table, LiveMerge::Of(root, inputs, std::move(output)));
}

}  // namespace

Result<Outcome> SetLive(Table& table, const LiveSetting& setting) {
  const auto drafter = [&](const std::optional<Snapshot>& head) -> Result<std::optional<Draft>> {
    if (!head) return net::NoSuchTable(table.tier(), table.name());
    Draft draft = DraftAfter(table, head);
    if (setting.live) {
      const format::Live before = LiveOf(head->root).value_or(format::Live());
      MakeLive(draft.root, setting.keep_versions.value_or(before.keep_versions));
    } else {
      EndLive(draft.root);
    }
    if (draft.root.properties == head->root.properties) return std::nullopt;
    draft.root.operation = "live";
    MarkOnlyAppended(draft.root, head->root);
    return draft;
  };
  return Commit(table, NewCommitId(), drafter);
}

Result<LiveMerged> MergeLive(Table& table, format::MergeLevel level, uint64_t since,
                             const Rewriter& rewrite, const Workspace& workspace) {
  LACUNA_ASSIGN(const Snapshot head, table.Open(""));
  const std::optional<format::Live> live = LiveOf(head.root);
  if (!live) {
    return Fail(Code::kInvalid, Reason::Named("not_live"),
                "{0} is not a live table; run `lacuna live {0}`, or `lacuna compact {0}`",
                table.name());
  }
  LACUNA_ASSIGN(const format::LivePlan plan,
                PlanLiveMerges(head.root, level, std::max(since, live->since), table));
  LiveMerged done;
  Status first_failure;
  for (const std::vector<FileEntry>& inputs : plan.merges) {
    // The version of the plan may have expired by now.
    LACUNA_ASSIGN(const Snapshot now, done.outputs == 0 ? head : table.Open(""));
    const Result<bool> merged = Merge(table, now.root, inputs, level, rewrite, workspace);
    if (merged && *merged) done = {done.inputs + inputs.size(), done.outputs + 1};
    if (merged || !first_failure) continue;
    first_failure = WithContext(
        std::format("merging {} to {}", inputs.front().name, inputs.back().name), merged.error());
  }
  LACUNA_TRY(first_failure);
  return done;
}

net::AppendDrafter WithLiveMerges(net::AppendDrafter draft, std::shared_ptr<net::TlsContext> tls) {
  // It knows no origin, and is never asked.
  const auto tier = std::make_shared<net::Tier>(net::TierOptions{.tls = std::move(tls)});
  draft.alone = [tier, draft_append = std::move(draft.alone)](
                    std::string_view change, const std::string& publisher, const format::Root& head,
                    net::AppendSource& source) -> Result<net::AppendDraft> {
    if (!LiveMerge::Is(change)) return draft_append(change, publisher, head, source);
    LACUNA_ASSIGN(const LiveMerge merge, LiveMerge::Parse(change));
    net::AppendDraft next{.files = merge.output.sealed_ids()};
    next.root = DraftAfter({*tier, head.table, publisher}, Snapshot{{head.token()}, head}).root;
    LACUNA_ASSIGN(next.pages, ApplyLiveMerge(merge, head, source, next.root));
    return next;
  };
  return draft;
}

}  // namespace lacuna::publish
