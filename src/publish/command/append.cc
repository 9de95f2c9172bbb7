#include "publish/command/append.h"

#include <algorithm>
#include <set>

#include "base/bytes.h"

namespace lacuna::publish {
namespace {

// An origin may have to copy the files again before it commits, and the whole batch waits for that.
constexpr uint64_t kFileBytesMax = uint64_t{64} << 20;
constexpr size_t kFilesMax = 256;

constexpr uint8_t kAppends = 1;
constexpr uint8_t kDoubles = 2;
constexpr uint8_t kAllowsColumnChanges = 4;

// All of a root that says how files are read and stored.
Digest SettingsOf(const format::Root& root) {
  return Sha256(format::Root{.columns = root.columns,
                             .next_column_id = root.next_column_id,
                             .dropped_columns = root.dropped_columns,
                             .properties = root.properties}
                    .Encode());
}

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
  return !files.empty() && files.size() <= kFilesMax && bytes <= kFileBytesMax;
}

bool OnlyAddsFiles(const Change& change) {
  const auto goes_last = [](const StagedFile& file) {
    return file.before.empty() && !file.intent.replaces && !file.intent.rewrites;
  };
  return change.removals.empty() && change.terms.empty() && change.delete_where.empty() &&
         !change.replace_all && change.columns.empty() && change.partition_types.empty() &&
         !change.based_on && change.lists.empty() && !change.declared_columns &&
         !change.refit_columns && change.index_notes.empty() && change.operation.empty() &&
         std::ranges::all_of(change.files, goes_last);
}

bool HasProperties(const format::Root& root, const std::map<std::string, std::string>& wanted) {
  return std::ranges::all_of(wanted, [&](const auto& property) {
    const auto found = root.properties.find(property.first);
    return property.second == (found == root.properties.end() ? "" : found->second);
  });
}

Result<Change> DecodeChange(std::string_view bytes, const format::Root& head) {
  ByteReader in(bytes);
  const Digest settings = in.Hash();
  StagedList list = DecodeStagedList(in.String());
  Change change{.files = std::move(list.files)};
  for (StagedFile& file : change.files) {
    const uint8_t flags = in.U8();
    file.intent = {.appends = (flags & kAppends) != 0, .doubles = (flags & kDoubles) != 0};
    file.allow_column_changes = (flags & kAllowsColumnChanges) != 0;
    file.seen_in = in.Varint();
  }
  for (size_t left = in.Count(2); left > 0; --left) {
    const std::string key(in.String());
    change.remarks[key] = in.String();
  }
  if (!in.done() || !list.complete || !AreFewAndDistinct(change.files)) {
    return Fail(Code::kInvalid, Reason::kBadMessage, "its change is malformed");
  }
  if (settings != SettingsOf(head)) {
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

Result<net::AppendDraft> DraftAppend(Table& table, std::string_view bytes,
                                     const format::Root& head) {
  LACUNA_ASSIGN(const Change change, DecodeChange(bytes, head));
  Error does_more = Fail(Code::kConflict, Reason::kColumnsChanged, "it would change the columns");
  std::vector<std::string> notes;
  const Workspace workspace{.bind = [&](auto /*columns*/) { return Status(does_more); },
                            .note = [&](const std::string& note) { notes.push_back(note); }};
  Problems problems;
  LACUNA_ASSIGN(std::optional<Draft> draft,
                DraftChange(table, Snapshot{{head.token()}, head}, change, workspace, problems));
  if (!draft) return Fail(Code::kConflict, Reason::kAlreadyPublished, "it would add nothing");
  if (SettingsOf(draft->root) != SettingsOf(head)) return does_more;
  return net::AppendDraft{std::move(draft->root), std::move(draft->pages), std::move(notes)};
}

}  // namespace

std::string AsAppend(const Change& change, const format::Root& head) {
  if (!OnlyAddsFiles(change) || !HasProperties(head, change.properties) ||
      !AreFewAndDistinct(change.files)) {
    return "";
  }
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
  return out.size() <= net::kAppendChangeBytesMax ? out.Take() : "";
}

net::AppendDrafter MakeAppendDrafter(std::shared_ptr<net::TlsContext> tls) {
  // It knows no origin, so a rule that asks for an earlier version fails, and the append goes back.
  const auto tier = std::make_shared<net::Tier>(net::TierOptions{.tls = std::move(tls)});
  return [tier](std::string_view change, const std::string& publisher, const format::Root& head,
                net::AppendSource& source) {
    TableAtOrigin table(*tier, head.table, publisher, source);
    return DraftAppend(table, change, head);
  };
}

}  // namespace lacuna::publish
