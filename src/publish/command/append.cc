#include "publish/command/append.h"

#include <algorithm>
#include <set>

#include "base/bytes.h"
#include "format/live.h"
#include "format/rules_since.h"
#include "publish/change/growing.h"
#include "publish/command/new_zones.h"

namespace lacuna::publish {
namespace {

// An origin may have to copy the files again before it commits, and the whole batch waits for that.
constexpr uint64_t kFileBytesMax = uint64_t{64} << 20;
constexpr size_t kFilesMax = 256;

constexpr uint8_t kAppends = 1;
constexpr uint8_t kDoubles = 2;
constexpr uint8_t kAllowsColumnChanges = 4;

// Only the publisher's disk tells whether two equal files are one.
bool AreFewAndDistinct(const std::vector<StagedFile>& files) {
  std::set<Digest> ids;
  std::set<std::string_view> names;
  uint64_t bytes = 0;
  for (const StagedFile& file : files) {
    if (!ids.insert(file.published_id()).second || !names.insert(file.entry.name).second)
      return false;
    bytes += file.entry.size;
  }
  return files.size() <= kFilesMax && bytes <= kFileBytesMax;
}

bool OnlyAddsFiles(const Change& change) {
  const auto goes_last = [](const StagedFile& file) {
    return file.before.empty() && !file.intent.replaces && !file.intent.rewrites;
  };
  return !change.files.empty() && change.removals.empty() && change.terms.empty() &&
         !change.deletes() && !change.replace_all && change.columns.empty() &&
         change.partition_types.empty() && !change.based_on && change.lists.empty() &&
         !change.declared_columns && !change.refit_columns && change.index_notes.empty() &&
         change.rulings.rolled_back.empty() && change.rulings.copies.empty() &&
         change.operation.empty() && std::ranges::all_of(change.files, goes_last);
}

bool HasProperties(const format::Root& root, const std::map<std::string, std::string>& wanted) {
  return std::ranges::all_of(wanted, [&](const auto& property) {
    const auto found = root.properties.find(property.first);
    return property.second == (found == root.properties.end() ? "" : found->second);
  });
}

Error Malformed() { return Fail(Code::kInvalid, Reason::kBadMessage, "its change is malformed"); }

Result<Change> DecodeChange(std::string_view bytes, const Digest& heads_settings) {
  ByteReader in(bytes);
  const Digest settings = in.Hash();
  StagedList list = DecodeStagedList(in.String());
  Change change{.files = std::move(list.files)};
  for (StagedFile& file : change.files) {
    const uint8_t flags = in.U8();
    const bool appends = (flags & kAppends) != 0;
    file.intent = {.appends = appends, .only_new = appends, .doubles = (flags & kDoubles) != 0};
    file.allow_column_changes = (flags & kAllowsColumnChanges) != 0;
    file.seen_in = in.Varint();
  }
  for (size_t left = in.Count(2); left > 0; --left) {
    const std::string key(in.String());
    change.remarks[key] = in.String();
  }
  if (!in.done() || !list.complete || !AreFewAndDistinct(change.files)) return Malformed();
  if (settings != heads_settings) {
    return Fail(Code::kConflict, Reason::kTableChanged,
                "the table's columns or settings have changed");
  }
  return change;
}

class TableAtOrigin final : public Table {
 public:
  TableAtOrigin(net::Tier& tier, std::string name, std::string publisher, net::AppendSource& source)
      : Table(tier, std::move(name), std::move(publisher)), source_(source) {}

  Result<std::vector<format::PagePtr>> Load(std::span<const Digest> ids) override {
    return source_.Load(ids);
  }

  Result<std::vector<format::FooterPtr>> Footers(
      std::span<const format::FileEntry> files) override {
    std::vector<format::FooterPtr> footers;
    for (const format::FileEntry& file : files) {
      LACUNA_ASSIGN(std::string bytes, source_.Footer(file.id));
      LACUNA_ASSIGN(footers.emplace_back(), format::Footer::Parse(std::move(bytes), file.id));
    }
    return footers;
  }

 private:
  net::AppendSource& source_;
};

using DraftWith = std::function<Result<std::optional<Draft>>(const Workspace&, Problems&)>;

Result<net::AppendDraft> DraftAtOrigin(const format::Root& head, const DraftWith& draft_with) {
  Error does_more = Fail(Code::kConflict, Reason::kColumnsChanged, "it would change the columns");
  std::vector<std::string> notes;
  const Workspace workspace{.bind = [&](auto /*columns*/) { return Status(does_more); },
                            .note = [&](const std::string& note) { notes.push_back(note); }};
  Problems problems;
  LACUNA_ASSIGN(std::optional<Draft> draft, draft_with(workspace, problems));
  if (!draft) return Fail(Code::kConflict, Reason::kAlreadyPublished, "it would add nothing");
  if (SettingsOf(draft->root) != SettingsOf(head)) return does_more;
  return net::AppendDraft{std::move(draft->root), std::move(draft->pages), std::move(notes)};
}

Result<net::AppendDraft> DraftAppend(Table& table, std::string_view bytes,
                                     const format::Root& head) {
  LACUNA_ASSIGN(const Change change, DecodeChange(bytes, SettingsOf(head)));
  return DraftAtOrigin(head, [&](const Workspace& workspace, Problems& problems) {
    return DraftChange(table, Snapshot{{head.token()}, head}, change, workspace, problems);
  });
}

Result<ChannelStep> DecodeStep(std::string_view bytes, const Digest& settings) {
  ByteReader in(bytes);
  ChannelStep step{std::string(in.String()), std::string(in.String()), {std::string(in.String())}};
  if (const uint8_t counts = in.U8(); counts != 0) {
    step.to.offset = static_cast<int64_t>(in.U64());
    step.to.counts = static_cast<Channel::Counts>(counts);
  }
  LACUNA_ASSIGN(Change change, DecodeChange(in.rest(), settings));
  LACUNA_TRY(CheckChannelName(step.channel));
  if (!IsStamp(step.to.stamp)) return Malformed();
  step.files = std::move(change.files);
  return step;
}

net::SharedDraft DraftShared(Table& table, std::span<const std::string_view> changes,
                             const format::Root& head) {
  const std::optional<Snapshot> snapshot = Snapshot{{head.token()}, head};
  const auto draft = [&](std::span<const ChannelStep> steps) {
    return DraftAtOrigin(head, [&](const Workspace& workspace, Problems& problems) {
      return DraftSteps(table, snapshot, steps, workspace, problems);
    });
  };
  const Digest settings = SettingsOf(head);
  // Each is tried by itself only once they have been refused together.
  for (const bool tries_each : {false, true}) {
    std::vector<ChannelStep> steps;
    const auto admit = [&](std::string_view change) -> Result<std::vector<Digest>> {
      LACUNA_ASSIGN(ChannelStep step, DecodeStep(change, settings));
      LACUNA_ASSIGN(const bool has_step, HasStep(head, step));
      std::vector<Digest> files;
      if (has_step) return files;
      if (std::ranges::count(steps, step.channel, &ChannelStep::channel) > 0)
        return Fail(Code::kConflict, Reason::kHeadMoved, "its channel is moving");
      if (tries_each) LACUNA_TRY(draft({&step, 1}));
      for (const StagedFile& file : step.files)
        std::ranges::copy(file.entry.sealed_ids(), std::back_inserter(files));
      steps.push_back(std::move(step));
      return files;
    };
    net::SharedDraft shared;
    std::ranges::transform(changes, std::back_inserter(shared.files), admit);
    if (steps.empty()) return shared;
    if (Result<net::AppendDraft> all = draft(steps)) {
      shared.draft = *std::move(all);
      return shared;
    }
  }
  const Error clash = Fail(Code::kConflict, Reason::kHeadMoved, "it clashes with another");
  return {.files = std::vector<Result<std::vector<Digest>>>(changes.size(), clash)};
}

std::string EncodeChange(const Change& change, const format::Root& head) {
  StagedListEncoder encoder;
  std::string list = StagedListEncoder::Begin(head.table);
  for (const StagedFile& file : change.files) list += encoder.Add(file);
  list += StagedListEncoder::End("append", head.number, change.files);

  ByteWriter out;
  out.Hash(SettingsOf(head));
  out.String(list);
  for (const StagedFile& file : change.files) {
    out.U8((file.intent.appends ? kAppends : 0U) | (file.intent.doubles ? kDoubles : 0U) |
           (file.allow_column_changes ? kAllowsColumnChanges : 0U));
    out.Varint(file.seen_in.value_or(head.number));
  }
  out.Varint(change.remarks.size());
  for (const auto& [key, value] : change.remarks) {
    out.String(key);
    out.String(value);
  }
  return out.Take();
}

std::string IfItRides(std::string prefix, const Change& change, const format::Root& head) {
  if (!HasProperties(head, change.properties) || !AreFewAndDistinct(change.files)) return "";
  prefix += EncodeChange(change, head);
  return prefix.size() <= net::kAppendChangeBytesMax ? prefix : "";
}

}  // namespace

Digest SettingsOf(const format::Root& root) {
  format::Root settings{.columns = root.columns,
                        .next_column_id = root.next_column_id,
                        .dropped_columns = root.dropped_columns};
  for (const auto& property : root.properties) {
    if (!IsChannelProperty(property.first)) settings.properties.insert(property);
  }
  return Sha256(settings.Encode());
}

std::string AsAppend(const Change& change, const format::Root& head) {
  // Only the publisher's disk tells whether a growing file is still there.
  if (head.properties.contains(kGrowingProperty)) return "";
  // An origin upgrades no table, since its publisher may be of an earlier release.
  if (!format::RulesSince(head)) return "";
  if (!OnlyAddsFiles(change) || BringsZone(head, change.files)) return "";
  return IfItRides("", change, head);
}

std::string AsSharedAppend(const ChannelStep& step, const format::Root& head) {
  const std::optional<format::Live> live = format::LiveOf(head);
  if (step.keep_versions && (!live || live->keep_versions != *step.keep_versions)) return "";
  ByteWriter out;
  out.String(step.channel);
  out.String(step.from);
  out.String(step.to.stamp);
  out.U8(step.to.offset ? static_cast<uint8_t>(step.to.counts) : 0);
  if (step.to.offset) out.U64(static_cast<uint64_t>(*step.to.offset));
  return IfItRides(out.Take(), {.files = step.files}, head);
}

net::AppendDrafter MakeAppendDrafter(std::shared_ptr<net::TlsContext> tls) {
  // It knows no origin, so a rule that asks for an earlier version fails, and the append goes back.
  const auto tier = std::make_shared<net::Tier>(net::TierOptions{.tls = std::move(tls)});
  const auto with_table = [&tier](auto draft) {
    return [tier, draft](auto change, const std::string& publisher, const format::Root& head,
                         net::AppendSource& source) {
      TableAtOrigin table(*tier, head.table, publisher, source);
      return draft(table, change, head);
    };
  };
  return {with_table(DraftAppend), with_table(DraftShared)};
}

}  // namespace lacuna::publish
