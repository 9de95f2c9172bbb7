#include "publish/live.h"

#include <algorithm>

#include "base/mutex.h"
#include "base/parallel.h"
#include "format/live.h"
#include "format/tree/appended.h"
#include "format/tree/live_merge.h"
#include "net/listing.h"
#include "publish/input/filter_upload.h"
#include "publish/input/upload.h"
#include "publish/merge/join_files.h"
#include "publish/merge/merge_files.h"

namespace lacuna::publish {
namespace {

using format::FileEntry;
using format::LiveMerge;

// An origin hands a merge back if rows were taken out anywhere since the head that it names.
constexpr int kAttemptsMax = 16;

// Empty if another commit has changed the merge's files.
Result<std::optional<format::Token>> HeadThatTakes(Table& table, const LiveMerge& merge) {
  LACUNA_ASSIGN(const std::optional<Snapshot> head, table.Head());
  if (!head) return std::nullopt;
  format::Root trial = head->root;
  const Status applies = ApplyLiveMerge(merge, head->root, table, trial).status();
  if (!applies && applies.error().reason == Reason::kTableChanged) return std::nullopt;
  LACUNA_TRY(applies);
  return head->version.token;
}

// False in that case.
Result<bool> CommitMerge(Table& table, const LiveMerge& merge) {
  for (int attempt = 1;; ++attempt) {
    LACUNA_ASSIGN(const std::optional<format::Token> head, HeadThatTakes(table, merge));
    if (!head) return false;
    const Status sent = table.tier().Append({*head, NewCommitId(), "", merge.Encode()}).status();
    if (sent) return true;
    if (sent.error().reason != Reason::kHeadMoved || attempt == kAttemptsMax) return sent.error();
  }
}

// Thread-safe. What it is given must outlive it.
class Merging {
 public:
  Merging(Table& table, format::MergeLevel level, const DecoderRunner& decoder,
          const Workspace& workspace)
      : table_(table), level_(level), decoder_(decoder), workspace_(workspace) {}

  void Run(std::span<const FileEntry> planned, size_t threads_max) {
    const Result<std::vector<FileRun>> runs = RunsToMerge(planned);
    if (!runs) Record(planned, runs.error());
    for (const FileRun& run : runs ? *runs : std::vector<FileRun>()) {
      const std::span<const FileEntry> inputs = planned.subspan(run.first, run.count);
      Record(inputs, Merge(inputs, threads_max));
    }
  }

  Result<LiveMerged> outcome() {
    const MutexLock lock(mutex_);
    return outcome_;
  }

 private:
  // The plan goes by the tree alone, which does not say how files store their columns.
  Result<std::vector<FileRun>> RunsToMerge(std::span<const FileEntry> planned) {
    LACUNA_ASSIGN(const Snapshot head, table_.Open(""));
    LACUNA_ASSIGN(const std::vector<format::FooterPtr> footers, table_.Footers(planned));
    std::vector<FileRun> runs = RunsThatKeepChunks(head.root, planned, footers);
    std::erase_if(runs, [&](const FileRun& run) {
      return std::ranges::all_of(planned.subspan(run.first, run.count),
                                 [](const FileEntry& file) { return file.stored_rows == 0; });
    });
    // A lone file is written again only if that alone keeps the same plan from coming back.
    const auto is_lone = [](const FileRun& run) { return run.count == 1; };
    if (!std::ranges::all_of(runs, is_lone)) std::erase_if(runs, is_lone);
    return runs;
  }

  void Record(std::span<const FileEntry> inputs, const Result<bool>& merged) {
    const MutexLock lock(mutex_);
    if (!outcome_) return;
    if (!merged) {
      outcome_ = WithContext(
          std::format("merging {} to {}", inputs.front().name, inputs.back().name), merged.error());
    } else if (*merged) {
      outcome_->inputs += inputs.size();
      ++outcome_->outputs;
    }
  }

  Result<bool> Merge(std::span<const FileEntry> inputs, size_t threads_max) {
    // The version of the plan may have expired by now.
    LACUNA_ASSIGN(const Snapshot head, table_.Open(""));
    LACUNA_ASSIGN(const std::vector<FileEntry> parts,
                  AsPublished(table_, head.root.tree, {inputs.begin(), inputs.end()}));
    LACUNA_ASSIGN(const std::vector<format::FooterPtr> footers, table_.Footers(inputs));
    if (RunsThatKeepChunks(head.root, inputs, footers).size() > 1)
      return false;  // The columns have changed.
    Workspace share = workspace_;
    share.jobs = threads_max;
    LACUNA_ASSIGN(const DecodedMerge made,
                  JoinInDecoder(table_, head.root, parts, footers, decoder_, share));

    LiveMerge merge =
        LiveMerge::Of(head.root, inputs, DescribeMerged(inputs, *made.joined.footer, head.root));
    merge.output.name = LiveMergeName(inputs, level_);

    const MutexLock lock(mutex_);  // A commit ends the leases of all that the Tier has uploaded.
    // An upload in vain would take space until its stage lapses.
    LACUNA_ASSIGN(const std::optional<format::Token> taker, HeadThatTakes(table_, merge));
    if (!taker) return false;
    table_.tier().BeginPublish();
    LACUNA_TRY(Upload(table_, made.joined.bytes, *made.joined.footer));
    LACUNA_ASSIGN(merge.output.filters, UploadFilters(table_, made.filters));
    return CommitMerge(table_, merge);
  }

  Table& table_;
  const format::MergeLevel level_;
  const DecoderRunner& decoder_;
  const Workspace& workspace_;
  Mutex mutex_;
  Result<LiveMerged> outcome_ LACUNA_GUARDED_BY(mutex_) = LiveMerged();
};

}  // namespace

Result<Outcome> SetLive(Table& table, const LiveSetting& setting) {
  const auto drafter = [&](const std::optional<Snapshot>& head) -> Result<std::optional<Draft>> {
    if (!head) return net::NoSuchTable(table.tier(), table.name());
    Draft draft = DraftAfter(table, head);
    if (setting.live) {
      MakeLive(draft.root, setting.keep_versions.value_or(StatedKeepVersions(head->root)));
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
                             const DecoderRunner& decoder, const Workspace& workspace) {
  LACUNA_ASSIGN(const Snapshot head, table.Open(""));
  const std::optional<format::Live> live = LiveOf(head.root);
  if (!live) {
    return Fail(Code::kInvalid, Reason::kNotLive,
                "{0} is not a live table; run `lacuna live {0} --on`, or `lacuna compact {0}`",
                table.name());
  }
  LACUNA_ASSIGN(const format::LivePlan plan,
                PlanLiveMerges(head.root, level, std::max(since, live->since), table));
  uint64_t largest = 1;
  for (const std::vector<FileEntry>& inputs : plan.merges) {
    uint64_t bytes = 0;
    for (const FileEntry& input : inputs) bytes += input.size;
    largest = std::max(largest, bytes);
  }
  const size_t at_once = FilesAtOnce(plan.merges.size(), 2 * largest, workspace.jobs);
  Merging merging(table, level, decoder, workspace);
  LACUNA_TRY(ParallelFor(plan.merges.size(), at_once, [&](size_t i) {
    merging.Run(plan.merges[i], (workspace.jobs + at_once - 1) / at_once);
    return Status();
  }));
  return merging.outcome();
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
