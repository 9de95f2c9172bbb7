#include "publish/command/publication.h"

#include <algorithm>
#include <memory>
#include <ranges>
#include <utility>

#include "base/bytes.h"
#include "format/request.h"
#include "format/tree/tree.h"
#include "publish/change/facts.h"
#include "publish/change/folder_removals.h"
#include "publish/change/held_files.h"
#include "publish/change/sift.h"
#include "publish/command/append.h"
#include "publish/input/local_state.h"
#include "publish/input/reencoding.h"
#include "publish/input/table_formats.h"

namespace lacuna::publish {
namespace {

// A commit may be drafted many times.
Workspace WithoutRepeatedNotes(Workspace workspace) {
  struct Told {
    Mutex mutex;
    std::set<std::string> notes;
  };
  workspace.note = [tell = workspace.note,
                    told = std::make_shared<Told>()](const std::string& note) {
    const MutexLock lock(told->mutex);
    if (told->notes.insert(note).second) tell(note);
  };
  return workspace;
}

// A spread is announced to every origin, which would be most of such a publish's cost.
Result<bool> IsSmallAndOneOfMany(Table& table, const net::Version& head,
                                 std::span<const InputFile> inputs) {
  constexpr uint64_t kSmallBytes = 1 << 20;
  constexpr uint64_t kManyCommits = 32;
  constexpr int64_t kWithinMs = 4'000;
  uint64_t bytes = 0;
  for (const InputFile& input : inputs) bytes += input.stamp.size;
  if (bytes > kSmallBytes || head.token.number <= kManyCommits) return false;
  LACUNA_ASSIGN(const net::Version earlier,
                table.tier().Resolve(table.name(), head.token.number - kManyCommits));
  return head.time_ms - earlier.time_ms < kWithinMs;
}

}  // namespace

Result<StagedList> ReadStagedList(const Path& path) {
  LACUNA_ASSIGN(const std::string bytes, ReadStagedListBytes(path));
  StagedList list = DecodeStagedList(bytes);
  if (list.id.empty()) list.id = ListIdOf(bytes);
  if (list.complete && format::CheckTableName(list.table).ok()) return list;
  return Fail(Code::kInvalid, Reason::kBadStagedList,
              "{} is not a whole list from `lacuna publish --stage`; copy or stage it again",
              path.string());
}

Publication::Publication(Table& table, PublishRequest request, const Workspace& workspace)
    : table_(table), request_(std::move(request)), workspace_(WithoutRepeatedNotes(workspace)) {}

Publication::Scoped Publication::Scoped::Of(const PublishRequest& request) {
  return {{.appends = request.append || !request.before.empty(),
           .replaces = !request.replace.empty(),
           .rewrites = !request.based_on.empty(),
           .doubles = request.allow_duplicates},
          request.before,
          request.columns.allow_changes};
}

Status Publication::Prepare() {
  LACUNA_TRY(FindInputs());
  std::ranges::copy(request_.replace, std::back_inserter(request_.remove));
  asked_removals_.insert(request_.remove.begin(), request_.remove.end());
  for (const Path& list : request_.staged_lists) LACUNA_TRY(ReadList(list));
  LACUNA_ASSIGN(head_, request_.start ? request_.start : table_.Head());
  if (!head_ && inputs_.empty() && change_.files.empty() && !request_.amend)
    return table_.Resolve("").status();
  start_ = DraftAfter(table_, head_).root;
  if (!change_.options_seen_in) change_.options_seen_in = start_.number - 1;
  change_.lists.insert(change_.lists.end(), request_.other_lists.begin(),
                       request_.other_lists.end());
  if (request_.split_compacted || !request_.delete_where.empty())
    change_.split = std::bind_front(&FileSplitter::Split, &splitter_);
  change_.replace_all = request_.replace_all;
  if (request_.staged_lists.empty()) {
    change_.typed = request_.typed;
  } else if (change_.typed.table.empty() && !request_.delete_where.empty()) {
    change_.typed.words = {{"--delete-where", request_.delete_where}};
  }
  change_.columns = request_.columns;
  change_.declared_columns = request_.declared_columns;
  if (!inputs_.empty() || !change_.files.empty())
    change_.columns.allow_changes = own_.allow_column_changes;
  if (request_.spread) request_.properties[kSpreadProperty] = *request_.spread ? "" : "off";
  change_.properties = request_.properties;
  change_.remarks = request_.remarks;
  change_.delete_where = request_.delete_where;
  change_.remover = &remover_;
  LACUNA_TRY(ChooseOrder());
  if (request_.keep_encoding)
    change_.properties[kKeepEncodingProperty] = *request_.keep_encoding ? "true" : "";
  change_.partition_types = request_.partition_types;
  LACUNA_TRY(ResolveVersions());
  return ResolveRemovals();
}

Status Publication::ResolveVersions() {
  const auto resolve = [&](const std::string& version) {
    const Result<net::Version> named = table_.Resolve(version);
    if (!named.ok()) basis_status_ = named.status();
    return ResolveForRetry(table_, version, named);
  };
  if (!request_.if_latest.empty()) {
    LACUNA_ASSIGN(required_head_, resolve(request_.if_latest));
  }
  if (!request_.based_on.empty()) {
    LACUNA_ASSIGN(basis_, resolve(request_.based_on));
    Result<Snapshot> basis = table_.Open(basis_.value());
    if (basis.ok()) change_.based_on = std::move(basis->root);
    if (basis_status_.ok()) basis_status_ = basis.status();
    if (!basis.ok() && basis.error().code != Code::kStale) return basis.error();
  }
  return {};
}

Status Publication::CheckEarly() {
  std::vector<std::string> names;
  names.reserve(inputs_.size());
  for (const InputFile& input : inputs_) names.push_back(input.name);
  LACUNA_ASSIGN(const auto found, format::FindFiles(start_.tree, table_, names));
  if (std::ranges::all_of(found, [](const auto& named) { return named.has_value(); })) return {};
  LACUNA_TRY(basis_status_);
  LACUNA_TRY(CheckHead(head_));
  if (change_.removals.empty()) return {};
  // Edits of columns may name those of files that have not been read yet.
  const Change removals{
      .removals = change_.removals, .split = change_.split, .based_on = change_.based_on};
  Problems problems;
  std::ignore = DraftChange(table_, head_, removals, workspace_, problems);
  return problems.ToStatus();
}

Result<bool> Publication::CheckEarly(const StagedFile& file) const {
  if (change_.replace_all || request_.amend || !change_.delete_where.empty() || !basis_status_.ok())
    return true;
  if (!removed_.contains(file.entry.name)) {
    LACUNA_ASSIGN(const auto found, format::FindFiles(start_.tree, table_, {&file.entry.name, 1}));
    if (found.front()) {
      LACUNA_ASSIGN(const bool arrives, Arrives(file));
      if (!arrives) return false;
    }
  }
  if (!removed_.empty()) return true;  // The values that stand in its way may be leaving.
  const Status admitted = CheckSchema(file);
  if (admitted.ok()) return true;
  // A file that is to be left out need not suit the table.
  LACUNA_ASSIGN(const bool arrives, Arrives(file));
  return arrives ? Result<bool>(admitted.error()) : false;
}

Status Publication::CheckSchema(const StagedFile& file) const {
  format::Root root = start_;
  SchemaChange schema(root, [](const format::Column&) { return true; });
  Problems judged_later;
  schema.Edit(change_.columns, {&file, 1}, judged_later);
  return schema.Admit(file);
}

// Stricter than CheckEarly, which lets pass what only the commit can judge.
Result<bool> Publication::IsToBeSpread(const StagedFile& file) const {
  if (change_.replace_all) return true;
  LACUNA_ASSIGN(const auto found, format::FindFiles(start_.tree, table_, {&file.entry.name, 1}));
  if (found.front() && !removed_.contains(file.entry.name)) {
    LACUNA_TRY(CheckEarly(file));
    return false;
  }
  LACUNA_TRY(CheckSchema(file));
  return true;
}

Result<bool> Publication::Arrives(const StagedFile& file) const {
  const Change alone = change_.Only(file);
  LACUNA_ASSIGN(const Arrivals arrivals, SiftFiles(table_, start_, alone, change_.removals));
  if (!arrivals.refused.empty()) return arrivals.refused.front().second;
  return !arrivals.files.empty();
}

Result<std::vector<const StagedFile*>> Publication::NewFiles() const {
  format::Root root = start_;
  if (change_.replace_all) root.tree = {};
  LACUNA_ASSIGN(Arrivals arrivals, SiftFiles(table_, root, change_, change_.removals));
  std::erase_if(arrivals.files, [&](const StagedFile* file) { return !CheckEarly(*file).ok(); });
  return std::move(arrivals.files);
}

Status Publication::Recall(const FolderMemory& memory) {
  // Other commands take the place of rows, and may need any file.
  if (!head_ || change_.replace_all || change_.based_on || !change_.delete_where.empty()) return {};
  LACUNA_ASSIGN(held_, FindHeldFiles(table_, start_, change_, inputs_, memory));
  return {};
}

Status Publication::StartSpreading() {
  const bool wanted = request_.spread.value_or(!start_.properties.contains(kSpreadProperty));
  if (!wanted || !head_ || inputs_.size() == held_.size()) return {};
  if (!request_.spread && request_.hold == Duration()) {
    LACUNA_ASSIGN(const bool is_pointless, IsSmallAndOneOfMany(table_, head_->version, inputs_));
    if (is_pointless) return {};
  }
  std::vector<InputFile> inputs = inputs_;
  std::erase_if(inputs, [this](const InputFile& input) { return held_.contains(input.name); });
  Spreader::Options options{.replaces_all = change_.replace_all,
                            .doubtful = FirstOfEachSchema(inputs, workspace_.jobs),
                            .check = std::bind_front(&Publication::IsToBeSpread, this),
                            .hold = request_.hold};
  std::vector<std::string> names(removed_.begin(), removed_.end());
  for (const InputFile& input : inputs) names.push_back(input.name);
  LACUNA_ASSIGN(const auto found, format::FindFiles(start_.tree, table_, names));
  for (size_t i = 0; i < names.size() && !change_.replace_all; ++i) {
    if (!found[i]) continue;
    if (i < removed_.size()) options.replaces.push_back(found[i]->entry.id);
    if (!removed_.contains(names[i])) options.doubtful.insert(names[i]);
  }
  spreader_.emplace(table_.tier(), table_.name(), std::move(options));
  return {};
}

void Publication::HoldForFollowers() {
  if (const uint64_t late = spreader_ ? spreader_->Hold() : 0; late > 0) {
    workspace_.note(std::format("going on, though {} {} still fetching", late,
                                late == 1 ? "host is" : "hosts are"));
  }
}

void Publication::LeaveSpreadOpen() {
  if (spreader_) spreader_->LeaveOpen();
}

void Publication::EndSpread(uint64_t committed_version) {
  if (spreader_) spreader_->Committed(committed_version);
}

Status Publication::StageInputs(StageOptions options, Problems& problems) {
  format::Root renamed = start_;
  Problems judged_later;
  SchemaChange(renamed, {}).Edit({.rename = change_.columns.rename}, {}, judged_later);
  if (change_.declared_columns) SchemaChange(renamed, {}).Declare(*change_.declared_columns);
  for (const std::string& name : change_.columns.add) AwaitColumn(renamed, name);
  for (const auto& [name, type] : change_.partition_types) AwaitColumn(renamed, name);
  options.root = &renamed;
  options.order = order_;
  options.held = &held_;
  if (!KeepsEncoding()) {
    options.should_reencode = [this, rehearses = options.keep_going](const StagedFile& file) {
      if (!rehearses) return ShouldReencode(file);
      // A dry run gives the true size of each new file, and lists the bad ones later.
      const Result<bool> is_new = CheckEarly(file);
      return Result<bool>(is_new.ok() && *is_new && order_.keys.empty());
    };
  }
  options.has_base = !request_.base.empty() || request_.amend;
  // A sync reads each file as it would for a new table.
  options.first_files = request_.amend || ((!head_ || change_.replace_all) && !options.has_base);
  options.makes_table = !head_ && !options.has_base;
  options.spreader = spreader_ ? &*spreader_ : nullptr;
  // Other commands take the place of rows, or ask for them twice.
  if (!change_.replace_all && !own_.intent.doubles && !inputs_.empty()) {
    LACUNA_ASSIGN(options.predates_mending, rules::PredatesContentNotes(start_.tree, table_));
    options.has_unmended = std::bind_front(&Publication::HasRowsOf, this);
  }
  LACUNA_ASSIGN(auto files, StageFiles(table_, inputs_, options, workspace_, problems));
  for (StagedFile& file : files) {
    const std::string source = file.source;
    file.seen_in = start_.number - 1;
    problems.Check(source, Include(std::move(file), own_));
  }
  return request_.amend && problems.empty() ? request_.amend(change_) : Status();
}

Result<std::optional<Draft>> Publication::DraftOn(const std::optional<Snapshot>& head,
                                                  Problems& problems) const {
  LACUNA_TRY(basis_status_);
  LACUNA_ASSIGN(std::optional<Draft> draft,
                DraftChange(table_, head, change_, workspace_, problems));
  if (draft) {
    LACUNA_TRY(CheckHead(head));
  }
  return draft;
}

Ask Publication::AsAsk() const {
  const auto drafter = [this](const std::optional<Snapshot>& head) {
    Problems problems;
    return DraftOn(head, problems);
  };
  const auto is_folder = [](const std::string& name) { return name.ends_with('/'); };
  Ask ask{
      .part = {table_, drafter},
      .request = change_.remarks.at(format::kRequestRemark),
      .keeps_encoding = request_.keep_encoding,
      .lists = change_.lists,
      .reaches_later_rows = change_.replace_all || !change_.delete_where.empty() ||
                            (change_.based_on && std::ranges::any_of(asked_removals_, is_folder))};
  for (const StagedFile& file : change_.files) ask.files[file.entry.name] = file.published_id();
  // A condition on the head is a race by its nature.
  if (!required_head_ && !request_.if_absent) {
    ask.part.as_append = std::bind_front(AsAppend, std::cref(change_));
  }
  // The outputs of a rewrite keep its inputs' names.
  if (change_.based_on) return ask;
  ask.removed_names = [this](const format::Root& root) {
    const auto keys = std::views::keys(change_.terms);
    const std::vector<std::string> terms(keys.begin(), keys.end());
    rules::PlaceComparer places(root.columns, change_.columns.rename);
    return ExpandRemovals(root.tree, table_, root, places, terms, {});
  };
  return ask;
}

Status Publication::CheckFitsOneList() const {
  const Scoped all = Scoped::Of(request_);
  const auto has_all = [&](const StagedFile& file) {
    return file.intent == all.intent && file.before == all.before &&
           file.allow_column_changes == all.allow_column_changes;
  };
  if (std::ranges::all_of(change_.files, has_all)) return {};
  return Fail(Code::kInvalid, Reason::kBadStagedList,
              "the files were given different options, such as --append or --based-on, which one "
              "list can't say; give `lacuna commit` the lists as they are");
}

Digest Publication::CommandDigest() const {
  ByteWriter out;
  out.String(table_.name());
  for (const InputFile& input : inputs_) out.String(input.name);
  for (const Path& list : request_.staged_lists) out.String(list.filename().native());
  for (const std::string& name : request_.remove) out.String("--remove=" + name);
  for (const auto& [name, id] : request_.resolved_removals) out.String("--remove=" + name);
  for (const std::string& name : request_.replace) out.String("--replace=" + name);
  if (request_.append || !request_.before.empty()) out.String("--before=" + request_.before);
  for (const std::string& name : request_.columns.drop) out.String("--drop-column=" + name);
  for (const std::string& name : request_.columns.add) out.String("--add-column=" + name);
  for (const auto& [from, to] : request_.columns.rename) {
    out.String(std::format("--rename-column={}={}", from, to));
  }
  if (request_.columns.allow_changes && inputs_.empty() && request_.staged_lists.empty()) {
    out.String("--allow-column-changes");
  }
  if (!request_.delete_where.empty()) out.String("--delete-where=" + request_.delete_where);
  // With no files, these are all that tells one command from another.
  if (inputs_.empty() && request_.staged_lists.empty()) {
    for (const auto& [name, type] : request_.partition_types)
      out.String(std::format("{}={}", name, type));
    for (const auto& [key, value] : request_.properties)
      out.String(std::format("{}={}", key, value));
    if (request_.sort_by || request_.row_group_rows != 0) out.String("--sort-by=" + order_.Text());
    if (request_.keep_encoding) out.String(std::format("--keep-encoding={}", KeepsEncoding()));
  }
  out.U8(request_.replace_all ? 1 : 0);
  return Sha256(out.view());
}

Digest Publication::ContentsDigest() const {
  ByteWriter out;
  for (const StagedFile& file : change_.files) {
    out.String(file.entry.name);
    out.Hash(file.published_id());
    for (const auto& value : file.entry.partition) out.String(value.text.value_or(""));
  }
  return Sha256(out.view());
}

StagedOptions Publication::AskedOptions() const {
  StagedOptions options = Options();
  const auto is_removal = [](const StagedOption& option) { return option.name == "remove"; };
  std::erase_if(options, is_removal);
  for (const std::string& name : asked_removals_) options.push_back({"remove", name});
  return options;
}

Digest Publication::ListsDigest() const {
  std::string summary = ContentsDigest().Hex();
  for (const StagedOption& option : AskedOptions()) {
    // A job that is run again may look the latest version up again.
    if (option.name != "based-on" && option.name != "if-latest")
      summary += StagedListEncoder::Add(option);
  }
  return Sha256(summary);
}

std::string Publication::RequestDigest() const {
  // A retry may give the lists in another order.
  std::set<std::string> items;
  for (const StagedOption& option : AskedOptions()) {
    // The table remembers its encoding, which changes no row, so a retry need not say it again.
    if (option.name != "keep-encoding" && option.name != "re-encode")
      items.insert(StagedListEncoder::Add(option));
  }
  if (request_.spread.value_or(false)) items.insert("--spread");
  for (const StagedFile& file : change_.files) {
    ByteWriter out;
    out.String(file.entry.name);
    out.Hash(file.published_id());
    for (const auto& value : file.entry.partition) {
      // Once the command has dropped a column, its folder above a file's name gives no value.
      const auto is_it = std::bind_front(format::SameColumnName, value.column);
      if (std::ranges::none_of(change_.columns.drop, is_it))
        out.String(value.text ? "=" + *value.text : "");
    }
    for (const bool given : {file.intent.doubles, file.allow_column_changes, !file.intent.rewrites})
      out.U8(given ? 1 : 0);
    items.insert(out.Take());
  }
  ByteWriter all;
  for (const std::string& item : items) all.String(item);
  return Sha256(all.view()).Hex().substr(0, format::kRequestDigits);
}

Digest Publication::PathsDigest() const {
  ByteWriter out;
  out.String(table_.name());
  for (const Path& path : request_.paths) out.String(AbsolutePath(path).native());
  out.Raw(request_.inputs_source);
  out.Raw(order_.Text());
  if (KeepsEncoding()) out.Raw(kKeepEncodingProperty);
  return Sha256(out.view());
}

void Publication::StartWriting() {
  change_.remarks[format::kRequestRemark] = RequestDigest();
  splitter_.StartWriting();
  remover_.StartWriting();
}

StagedOptions Publication::Options() const {
  PublishRequest resolved = request_;
  for (const Removal& removal : change_.removals)
    resolved.resolved_removals[removal.name] = removal.id;
  if (required_head_) resolved.if_latest = required_head_->token.ToString();
  if (basis_) resolved.based_on = basis_->token.ToString();
  return OptionsOf(resolved);
}

Status Publication::ChooseOrder() {
  const SortOrder known = SortOrder::Of(start_.properties);
  order_ = implied_order_.value_or(known);
  order_.keys = request_.sort_by.value_or(order_.keys);
  if (order_.keys.empty() && request_.row_group_rows != 0) {
    return Fail(Code::kInvalid, Reason::kNoOrder,
                "the table has no order, so --row-group-rows needs --sort-by");
  }
  if (order_.keys.empty() || request_.row_group_rows != 0)
    order_.row_group_rows = request_.row_group_rows;
  if (order_ != known) change_.properties.merge(order_.Properties());
  return {};
}

bool Publication::KeepsEncoding() const {
  return request_.keep_encoding.value_or(start_.properties.contains(kKeepEncodingProperty));
}

Result<bool> Publication::IsOnOrigins(const Digest& id) const {
  const net::BlobId blob{net::BlobKind::kFile, id};
  LACUNA_ASSIGN(const std::vector<bool> present, table_.tier().Claim(table_.name(), {&blob, 1}));
  return static_cast<bool>(present.front());
}

// A file that was stored as it is stays so, or a job that stages or syncs a whole lake would upload
// all of it again.
Result<bool> Publication::ShouldReencode(const StagedFile& file) const {
  if (!head_ || change_.replace_all) return true;
  if (IsKnownLost(file.entry.id) && !removed_.contains(file.entry.name)) return false;
  LACUNA_ASSIGN(const bool stored, IsOnOrigins(file.entry.id));
  return !stored;
}

// It may be removed and freed before the commit. That is too rare to pay for sorting or re-encoding
// a whole lake again, and an origin then refuses the commit.
Result<bool> Publication::UploadsAgain(const StagedFile& file) {
  LACUNA_ASSIGN(const auto found, format::FindFiles(start_.tree, table_, {&file.entry.name, 1}));
  const std::optional<format::NamedFile>& named = found.front();
  if (!named) return false;
  const Digest& holder = named->entry.id;
  MutexLock lock(stored_mutex_);
  if (!stored_.contains(holder)) {
    lock.unlock();
    LACUNA_ASSIGN(const bool stored, IsOnOrigins(holder));
    lock.lock();
    stored_[holder] = {named->entry.name, stored};
  }
  return !stored_.at(holder).present;
}

bool Publication::IsKnownLost(const Digest& id) const {
  const MutexLock lock(stored_mutex_);
  const auto found = stored_.find(id);
  return found != stored_.end() && !found->second.present;
}

// In a tier, a copy that is missing is no sign that the file is lost.
Status Publication::CheckMended() const {
  const MutexLock lock(stored_mutex_);
  for (const auto& [id, file] : stored_) {
    if (file.present) continue;
    LACUNA_ASSIGN(const net::Membership tier, table_.tier().GetMembership());
    LACUNA_ASSIGN(const bool mended, tier.lone ? IsOnOrigins(id) : true);
    if (mended) continue;
    return Fail(Code::kConflict, Reason::kAlreadyPublished,
                "the table has these files, but the origin's copy of '{0}' is lost or damaged, and "
                "its bytes differ from theirs. Add `--remove {0}`, and give every file whose rows "
                "it has. Rows that were deleted from those come back",
                file.name);
  }
  return {};
}

Result<bool> Publication::HasRowsOf(const StagedFile& file) {
  if (file.entry.rows == 0 || removed_.contains(file.entry.name)) return false;
  // A named file is meant to take the place of the rows that leave.
  const bool deletes = !change_.delete_where.empty();
  if ((change_.based_on || deletes) && !file.from_folder) return false;
  const MutexLock lock(contents_mutex_);
  if (!contents_) {
    LACUNA_ASSIGN(rules::Contents contents,
                  rules::Contents::Open(start_, table_, removed_, change_.columns.rename));
    contents_.emplace(std::move(contents));
  }
  LACUNA_TRY(contents_->Load({&file.entry.id, 1}));
  LACUNA_ASSIGN(const rules::Twin twin,
                contents_->Find({file.entry.name, file.entry.id},
                                rules::Place::Of(file.entry.partition, file.source)));
  // A deletion frees the name of a file whose rows it takes, and otherwise that is in the way.
  if (twin.fate == rules::Fate::kStays) return !deletes || twin.name != file.entry.name;
  if (twin.fate == rules::Fate::kRemoved) return file.from_folder;
  return twin.fate != rules::Fate::kNew && twin.fate != rules::Fate::kLeaves;
}

Status Publication::FindInputs() {
  LACUNA_ASSIGN(FoundFiles found, FindInputFiles(request_.paths, request_.base));
  for (const std::string& note : NotesOn(found)) workspace_.note(note);
  if (!request_.plain_files) LACUNA_TRY(RefuseTableFormats(found));
  inputs_ = std::move(found.files);
  inputs_.insert(inputs_.end(), request_.inputs.begin(), request_.inputs.end());
  return {};
}

Status Publication::ReadList(const Path& path) {
  LACUNA_ASSIGN(StagedList list, ReadStagedList(path));
  if (list.table != table_.name()) {
    return Fail(Code::kInvalid, Reason::kBadStagedList,
                "{} was staged for the table '{}', not '{}'", path.string(), list.table,
                table_.name());
  }
  PublishRequest alone;
  for (PublishRequest* request : {&alone, &request_}) {
    if (const Status added = AddOptions(list.options, *request); !added.ok())
      return WithContext(path.native(), added.error());
  }
  const Scoped given = Scoped::Of(alone);
  change_.lists.push_back({path, list.id});
  if (request_.typed.table.empty() && request_.staged_lists.size() == 1 && !list.typed.empty()) {
    change_.typed = {list.table, std::move(list.typed), {path}};
    for (const GivenList& other : request_.other_lists)
      change_.typed.committed.push_back(other.path);
  }
  const bool names_columns = !alone.delete_where.empty() || !alone.columns.drop.empty() ||
                             !alone.columns.rename.empty() || !alone.partition_types.empty();
  if (names_columns && list.staged_at != 0)
    change_.options_seen_in =
        std::min(list.staged_at, change_.options_seen_in.value_or(UINT64_MAX));
  for (const auto& [name, id] : alone.resolved_removals) {
    staged_at_.emplace(name, list.staged_at);
    if (given.intent.rewrites) rewritten_.insert(name);
    if (!list.asked_removals) asked_removals_.insert(name);
  }
  if (list.asked_removals) asked_removals_.merge(*list.asked_removals);
  for (StagedFile& file : list.files) {
    if (!list.asked_removals && !file.order.keys.empty()) implied_order_ = file.order;
    if (list.asked_removals || list.staged_at != 0) file.seen_in = list.staged_at;
    if (const Status added = Include(std::move(file), given); !added.ok()) {
      return WithContext(path.native(), added.error());
    }
  }
  return {};
}

Status Publication::Include(StagedFile file, const Scoped& given) {
  file.intent = own_.intent | given.intent;
  file.before = given.before.empty() ? own_.before : given.before;
  file.allow_column_changes = own_.allow_column_changes || given.allow_column_changes;
  const auto [place, first] = included_.emplace(file.entry.name, change_.files.size());
  if (first) {
    change_.files.push_back(std::move(file));
    return {};
  }
  StagedFile& earlier = change_.files[place->second];
  const auto texts = [](const StagedFile& each) { return rules::Place::Of(each.entry.partition); };
  if (earlier.published_id() != file.published_id() ||
      rules::PlaceComparer({}).Contradicts(texts(earlier), texts(file))) {
    return Fail(Code::kInvalid, Reason::kDuplicateName,
                "two different files are staged under the name '{}'; stage them with --base",
                file.entry.name);
  }
  earlier.from_folder = earlier.from_folder && file.from_folder;
  earlier.intent = earlier.intent | file.intent;
  earlier.allow_column_changes = earlier.allow_column_changes || file.allow_column_changes;
  return {};
}

Status Publication::ResolveRemovals() {
  const uint64_t basis = change_.based_on ? change_.based_on->number : 0;
  const format::Tree& tree =
      own_.intent.rewrites && change_.based_on ? change_.based_on->tree : start_.tree;
  rules::PlaceComparer places(start_.columns, change_.columns.rename);
  LACUNA_ASSIGN(auto expanded,
                ExpandRemovals(tree, table_, start_, places, request_.remove, request_.replace));
  removed_.merge(expanded);
  for (const std::string& term : asked_removals_) change_.terms[term] = false;
  for (const std::string& term : request_.replace) change_.terms[term] = true;
  for (const auto& [term, replaces] : change_.terms) {
    if (change_.typed.table.empty())
      change_.typed.words.push_back({replaces ? "--replace" : "--remove", term});
  }
  const Terms terms(change_.terms, places);
  std::set<std::optional<size_t>> filled;
  for (const InputFile& input : inputs_) filled.insert(terms.Of(input.name));
  for (const StagedFile& file : change_.files) filled.insert(terms.Of(file.entry.name));
  const std::vector<std::string> names(removed_.begin(), removed_.end());
  LACUNA_ASSIGN(const auto found, format::FindFiles(tree, table_, names));
  for (size_t i = 0; i < names.size(); ++i) {
    const auto& named = found[i];
    // A job's first run has nothing to replace yet. A name that no file fills may be mistyped.
    const std::optional<size_t> term = terms.Of(names[i]);
    if (!named && term && terms.all()[*term].replaces && filled.contains(term)) {
      removed_.erase(names[i]);
      continue;
    }
    change_.removals.push_back({.name = names[i],
                                .id = named ? std::optional(named->id) : std::nullopt,
                                .seen_in = own_.intent.rewrites ? basis : start_.number - 1,
                                .apart_from_rewrite = !own_.intent.rewrites});
  }
  for (const auto& [name, id] : request_.resolved_removals) {
    if (!removed_.insert(name).second) continue;
    const bool rewritten = own_.intent.rewrites || rewritten_.contains(name);
    change_.removals.push_back({.name = name,
                                .id = id,
                                .seen_in = rewritten ? basis : staged_at_[name],
                                .apart_from_rewrite = !rewritten});
  }
  for (Removal& removal : change_.removals) {
    const std::optional<size_t> term = terms.Of(removal.name);
    removal.is_replaced = term && terms.all()[*term].replaces;
  }
  return {};
}

Status Publication::CheckHead(const std::optional<Snapshot>& head) const {
  if (request_.if_absent && head) {
    return Fail(Code::kConflict, Reason::kTableChanged, "another command has made the table");
  }
  if (!required_head_ || (head && head->version.token == required_head_->token)) return {};
  return Fail(Code::kConflict, Reason::kTableChanged,
              "{} is no longer the latest version, so nothing was committed", request_.if_latest);
}

}  // namespace lacuna::publish
