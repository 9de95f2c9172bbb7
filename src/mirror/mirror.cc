#include "mirror/mirror.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/parallel.h"
#include "base/spare_buffers.h"
#include "base/text.h"
#include "mirror/carry.h"
#include "mirror/parts.h"
#include "mirror/seated_admission.h"

namespace lacuna::mirror {
namespace {

constexpr std::string_view kSparseFolder = "mirror";
constexpr std::string_view kDatabaseName = "presence.db";
constexpr uint64_t kBudgetBytesMax = uint64_t{1} << 60U;
// The database's write-ahead log counts against the budget, so a small budget gets a small log.
constexpr uint64_t kLogShare = 64;
constexpr uint64_t kLogBytesMin = uint64_t{128} << 10U;
constexpr uint64_t kLogBytesMax = uint64_t{4} << 20U;
constexpr uint64_t kPendingPageBytesMax = uint64_t{8} << 20U;
// The share of the cache's memory that goes to pages. Footers get the rest.
constexpr uint64_t kPageCacheShare = 4;

Result<std::unique_ptr<File>> LockFolder(FileSystem& file_system, const Path& folder) {
  LACUNA_TRY(file_system.MakeDirectories(folder));
  LACUNA_ASSIGN(std::unique_ptr<File> lock, file_system.Open(folder / "lock", OpenMode::kCreate));
  const Status locked = lock->Lock();
  if (locked.ok()) return lock;
  if (locked.error().code != Code::kConflict) return locked.error();
  return Fail(
      Code::kConflict, Reason::kFolderInUse,
      "another host is already running on {}; stop it, or give this one its own data folder",
      folder.string());
}

Result<uint64_t> ChooseBudget(FileSystem& file_system, const Options& options, const Totals& held) {
  LACUNA_ASSIGN(const DiskSpace space, file_system.Space(options.folder));
  const uint64_t room = space.free_bytes + held.allocated_bytes;
  if (!options.budget_bytes) return room / 2;
  if (*options.budget_bytes > room) {
    spdlog::warn(
        "disk_budget is {}, but the disk has room for {}; only the budget evicts, so fills will be "
        "refused once the disk is full",
        FormatSize(*options.budget_bytes), FormatSize(room));
  }
  return std::min(*options.budget_bytes, kBudgetBytesMax);
}

Result<OpenFolder> OpenStores(FileSystem& file_system, const Options& options) {
  OpenFolder opened;
  LACUNA_ASSIGN(opened.lock, LockFolder(file_system, options.folder));
  // The floor is made before anything else, so anything else proves that there was one.
  const bool used_before = file_system.Stat(options.folder / kSparseFolder).ok() ||
                           file_system.Stat(options.folder / kDatabaseName).ok();
  LACUNA_ASSIGN(opened.floor,
                Floor::Open(file_system, options.folder,
                            used_before ? Floor::IfAbsent::kDamaged : Floor::IfAbsent::kCreate));
  LACUNA_TRY(file_system.MakeDirectories(options.folder / kSparseFolder));
  LACUNA_ASSIGN(opened.presence, Presence::Open(file_system, options.folder / kDatabaseName));
  LACUNA_ASSIGN(opened.pins, PinStore::Open(file_system, options.folder, *opened.presence));
  if (opened.presence->damaged()) LACUNA_TRY(opened.presence->Recreate());
  LACUNA_ASSIGN(opened.budget_bytes, ChooseBudget(file_system, options, opened.presence->totals()));
  LACUNA_TRY(opened.presence->LimitLog(
      std::clamp(opened.budget_bytes / kLogShare, kLogBytesMin, kLogBytesMax)));
  return opened;
}

// For lookups, to which a failure is the same as absence.
template <typename Action>
auto OrNothing(Parts& parts, const Action& action) {
  auto outcome = parts.recorder.Healing(action);
  using Value = std::remove_cvref_t<decltype(*outcome)>;
  if (outcome.ok()) return Value(std::move(*outcome));
  spdlog::warn("{}", outcome.error().message);
  return Value();
}

// A query has its metadata in memory, so a budget that other queries have filled is no obstacle.
Status UnlessOverBudget(const Status& room) {
  return !room.ok() && room.error().reason == Reason::kOverBudget ? Status() : room;
}

Status AfterPuttingPages(Parts& parts) {
  if (parts.pages.pending_bytes() > kPendingPageBytesMax) {
    LACUNA_TRY(parts.recorder.Commit({}));
  }
  return parts.recorder.Healing([&] {
    return UnlessOverBudget(parts.budget.MakeRoom(parts.budget.TakeTurn(0, Budget::Dead::kAsKnown),
                                                  "the list of a version's files"));
  });
}

Status StoreFooters(Parts& parts, const std::string& table,
                    std::span<const format::FooterPtr> footers) {
  std::vector<Claim> claims;
  std::vector<std::pair<SparseFilePtr, format::FooterPtr>> excerpts;
  for (const format::FooterPtr& footer : footers) {
    LACUNA_ASSIGN(const SparseFilePtr file, parts.files.Obtain(table, footer));
    if (!footer->whole()) excerpts.emplace_back(file, footer);
    parts.clock.Advance(footer->whole() ? footer->size() : footer->excerpt_bytes().size());
    file->Warm(file->footer_slot(), static_cast<float>(parts.clock.now()));
    claims.emplace_back(file, std::vector<uint32_t>());
  }
  {
    const Budget::Turn turn = parts.budget.TakeTurn(0, Budget::Dead::kAsKnown);
    for (const Claim& claim : claims) claim.file()->Reserve({});
    const Status room = parts.budget.MakeRoom(turn, "footers of " + table);
    if (!room.ok()) claims.clear();
    LACUNA_TRY(UnlessOverBudget(room));
  }
  // Not on a full disk, where every later query of the file would fail to store its wider excerpt.
  for (const auto& [file, excerpt] : excerpts) file->Widen(excerpt);
  for (const Claim& claim : claims) LACUNA_TRY(claim.file()->WriteFooter());
  return {};
}

// Null unless its footer is readable.
SparseFilePtr LookUp(Parts& parts, const FileName& name) {
  SparseFilePtr file = OrNothing(parts, [&] { return parts.files.Find(name); });
  if (!file || !file->Readable(file->footer_slot())) return nullptr;
  // Not a use, or a footer that one scan looked up thrice would outlast all that is fetched later.
  file->Warm(file->footer_slot(), static_cast<float>(parts.clock.now()));
  parts.recorder.TrimCache();
  return file;
}

// Returns the chunks that it counted as lacking.
Result<std::vector<uint32_t>> ExamineFile(Parts& parts, const format::FileChunks& needed,
                                          Coverage& coverage) {
  LACUNA_ASSIGN(const SparseFilePtr file,
                parts.files.Obtain(needed.table, needed.footer, needed.chunks));
  // A move is recorded under that lock, and a query that holds its chunks must not wait for the
  // disk.
  std::shared_lock<std::shared_mutex> no_moves;
  std::vector<uint32_t> unheld = file->Unheld(needed.chunks);
  if (!unheld.empty()) {
    no_moves = parts.recorder.HoldOffMoves();
    unheld = file->Unheld(needed.chunks);
  }
  LACUNA_ASSIGN(const std::vector<Donor> sources,
                FindDonors(parts.presence, parts.files, *file, unheld));
  std::vector<uint32_t> lacking;
  for (const uint32_t index : needed.chunks) {
    const uint64_t length = needed.footer->chunk_range(index).length;
    if (length == 0) continue;
    if (!std::ranges::binary_search(unheld, index)) {
      coverage.held.Add(length);
    } else if (std::ranges::binary_search(sources, index, {}, &Donor::wanted)) {
      coverage.elsewhere.Add(length);
    } else {
      coverage.lacking.Add(length);
      lacking.push_back(index);
    }
  }
  return lacking;
}

// The chunks that `choose` lists, and all those of a file that can't be loaded.
std::vector<format::FileChunks> Select(
    Parts& parts, std::span<const format::FileChunks> needed,
    std::vector<uint32_t> (SparseFile::*choose)(std::span<const uint32_t>) const) {
  std::vector<format::FileChunks> chosen;
  for (const auto& [table, footer, chunks] : needed) {
    const SparseFilePtr file =
        OrNothing(parts, [&] { return parts.files.Obtain(table, footer, chunks); });
    chosen.push_back({table, footer, file ? (*file.*choose)(chunks) : chunks});
    if (chosen.back().chunks.empty()) chosen.pop_back();
    parts.recorder.TrimCache();
  }
  return chosen;
}

Result<std::optional<std::string>> ReadPlace(Parts& parts, const Place& place,
                                             const Digest& sha256) {
  LACUNA_ASSIGN(const SparseFilePtr file, ConfirmPlace(parts.files, place, sha256));
  if (!file) return std::nullopt;
  const Claim claim(file, {place.index});
  const uint64_t length = file->footer()->chunk_range(place.index).length;
  std::string bytes = TakeBuffer(length);
  bytes.resize(length);
  if (!parts.recorder.ReadChecked(file, place.index, bytes).ok()) return std::nullopt;
  return bytes;
}

class Reservation {
 public:
  Reservation(Parts& parts, uint64_t bytes, uint64_t tenant)
      : counted_(parts.tenancy.CountReservation(tenant)),
        disk_(parts.disk),
        bytes_(static_cast<int64_t>(bytes)) {
    disk_.reserved_bytes += bytes_;
  }
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;
  ~Reservation() {
    disk_.reserved_bytes -= bytes_;
    if (granted_) disk_.spilled_bytes -= bytes_;
  }

  void Grant() {
    disk_.spilled_bytes += bytes_;
    granted_ = true;
  }

 private:
  std::shared_ptr<void> counted_;
  Disk& disk_;
  const int64_t bytes_;
  bool granted_ = false;
};

}  // namespace

Parts::Parts(FileSystem& file_system, Options given, OpenFolder opened)
    : options(std::move(given)),
      folder(std::move(opened)),
      presence(*folder.presence),
      pins(*folder.pins),
      disk{file_system, options.folder / kSparseFolder,
           DescriptorCache(file_system, options.descriptors_max, options.io_threads_max,
                           options.frees_whole_extents)},
      derived(file_system, options.folder / "partials"),
      clock(presence.totals().clock,
            options.half_life_budgets * static_cast<double>(folder.budget_bytes)),
      files(disk, presence, options.cache_bytes - (options.cache_bytes / kPageCacheShare)),
      pages(presence, clock, options.cache_bytes / kPageCacheShare),
      recorder(disk, presence, files, pages, clock, options.io_threads_max),
      evictor(presence, pins, files, recorder, clock),
      survey({presence, files, pages, recorder}, options.survey_wait),
      budget(folder.budget_bytes,
             options.budget_bytes ? Budget::Kind::kGiven : Budget::Kind::kDefault, disk, presence,
             pins, derived, files, pages, recorder, evictor, survey, clock),
      tenancy(budget, options.room_wait),
      janitor(options, disk, presence, files, pages, recorder, budget),
      errands(options.tidy_interval > Duration::zero()) {}

Mirror::Mirror(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}

Mirror::~Mirror() {
  for (const Status& saved : {floor().Rewrite(), parts_->pins.Rewrite()}) {
    if (!saved.ok()) spdlog::warn("{}", saved.error().message);
  }
}

Result<std::unique_ptr<Mirror>> Mirror::Open(FileSystem& file_system, Options options) {
  LACUNA_ASSIGN(OpenFolder opened, OpenStores(file_system, options));
  return std::unique_ptr<Mirror>(
      new Mirror(std::make_unique<Parts>(file_system, std::move(options), std::move(opened))));
}

Floor& Mirror::floor() { return *parts_->folder.floor; }

void Mirror::SetVersionSource(VersionSource* source) { parts_->survey.SetSource(source); }

std::shared_ptr<const format::Root> Mirror::GetRoot(const std::string& table, const Digest& id) {
  return OrNothing(*parts_, [&] { return parts_->pages.GetRoot({table, id}); });
}

format::PagePtr Mirror::GetPage(const std::string& table, const Digest& id) {
  return OrNothing(*parts_, [&] { return parts_->pages.GetPage({table, id}); });
}

format::FooterPtr Mirror::GetFooter(const std::string& table, const Digest& id) {
  const SparseFilePtr file = LookUp(*parts_, {table, id});
  return file ? OrNothing(*parts_, [&] { return parts_->recorder.WholeFooter(file); }) : nullptr;
}

bool Mirror::HasFooter(const std::string& table, const Digest& id) {
  const SparseFilePtr file = LookUp(*parts_, {table, id});
  return file && !file->marked();
}

format::FooterPtr Mirror::GetExcerpt(const std::string& table, const Digest& id,
                                     std::span<const std::string> columns) {
  const SparseFilePtr file = LookUp(*parts_, {table, id});
  return file ? OrNothing(*parts_, [&] { return parts_->recorder.Excerpt(file, columns); })
              : nullptr;
}

bool Mirror::NeedsWholeFooter(const std::string& table, const Digest& id) {
  return parts_->files.IsUnplaced({table, id});
}

Status Mirror::PutRoot(const format::Root& root) {
  if (parts_->pages.Put(root)) parts_->janitor.NoteNewVersion(root.table);
  parts_->survey.NoteNews(root.table);
  return AfterPuttingPages(*parts_);
}

Status Mirror::PutPages(const std::string& table, std::span<const format::PagePtr> pages) {
  for (const format::PagePtr& page : pages) parts_->pages.Put(table, page);
  return AfterPuttingPages(*parts_);
}

Status Mirror::PutFooters(const std::string& table, std::span<const format::FooterPtr> footers) {
  Status status = parts_->recorder.Healing([&] { return StoreFooters(*parts_, table, footers); });
  parts_->survey.NoteNews(table);
  parts_->recorder.TrimCache();
  return status;
}

Status Mirror::Flush(std::span<const Digest> ids, const ColumnsByTable& columns) {
  Batch batch;
  std::vector<Claim> claims;
  for (const SparseFilePtr& file : parts_->files.PeekAll(ids)) {
    const SparseFile::Chores chores = file->chores();
    if (!chores.hold_footer && !chores.save_excerpt) continue;
    const auto used = columns.find(file->name().table);
    if (!chores.hold_footer && used != columns.end() && file->HasRecorded(used->second)) continue;
    claims.emplace_back(file, std::vector<uint32_t>());
    batch[file].hold_footer = chores.hold_footer;
  }
  if (batch.empty() && !parts_->pages.AnyPending(ids)) return parts_->presence.SettleRemovals();
  return parts_->recorder.Commit(batch);
}

Result<std::vector<format::Token>> Mirror::HeldVersions(const std::string& table) {
  LACUNA_TRY(parts_->recorder.Commit({}));
  return parts_->recorder.Healing([&] { return parts_->presence.ListRoots(table); });
}

std::optional<format::Token> Mirror::Recall(const std::string& table, uint64_t number) {
  const std::optional<Digest> id =
      OrNothing(*parts_, [&] { return parts_->pages.FindRoot(table, number); });
  if (!id) return std::nullopt;
  // The root vouches for the row, which has no checksum of its own.
  const auto root = GetRoot(table, *id);
  if (!root || root->table != table || root->number != number) return std::nullopt;
  return format::Token{table, number, *id};
}

Status Mirror::ForgetNumbers(const std::string& table) {
  LACUNA_TRY(parts_->recorder.Commit({}));
  return parts_->recorder.Healing([&] { return parts_->presence.ForgetNumbers(table); });
}

Result<std::unique_ptr<Admission>> Mirror::Begin(std::vector<format::FileChunks> needed,
                                                 const std::stop_token& stop, Tenant tenant) {
  return SeatAdmission(*parts_, std::move(needed), stop, tenant);
}

Status Mirror::Write(const std::string& table, const format::VerifiedChunk& chunk) {
  const SparseFilePtr file = parts_->files.Peek({table, chunk.footer()->id()});
  return file ? parts_->recorder.Write(file, chunk) : Status();
}

Coverage Mirror::Examine(std::span<const format::FileChunks> needed) {
  Coverage coverage;
  for (const format::FileChunks& file : needed) {
    if (!parts_->recorder.Healing([&] { return ExamineFile(*parts_, file, coverage); }).ok()) {
      for (const uint32_t index : file.chunks) {
        coverage.lacking.Add(file.footer->chunk_range(index).length);
      }
    }
    parts_->recorder.TrimCache();
  }
  return coverage;
}

std::vector<format::FileChunks> Mirror::Holes(std::span<const format::FileChunks> needed) {
  return Select(*parts_, needed, &SparseFile::Holes);
}

std::vector<format::FileChunks> Mirror::Lacking(std::span<const format::FileChunks> needed) {
  std::vector<format::FileChunks> holes = Holes(needed);
  for (format::FileChunks& file : holes) {
    Coverage unused;
    auto lacking = parts_->recorder.Healing([&] { return ExamineFile(*parts_, file, unused); });
    if (lacking.ok()) file.chunks = *std::move(lacking);
    parts_->recorder.TrimCache();
  }
  std::erase_if(holes, [](const format::FileChunks& file) { return file.chunks.empty(); });
  return holes;
}

std::vector<format::FileChunks> Mirror::Unheld(std::span<const format::FileChunks> needed) {
  return Select(*parts_, needed, &SparseFile::Unheld);
}

Result<std::string> Mirror::ReadByHash(const std::string& table, const Digest& sha256,
                                       const Digest& id, uint32_t index) {
  std::optional<std::string> bytes;
  if (id != Digest()) {
    LACUNA_ASSIGN(bytes, ReadPlace(*parts_, {{table, id}, index}, sha256));
  }
  if (!bytes) {
    LACUNA_ASSIGN(const auto places, parts_->presence.FindPlaces({&sha256, 1}));
    for (const Place& place : places.front()) {
      if (bytes || place.file.table != table) continue;
      LACUNA_ASSIGN(bytes, ReadPlace(*parts_, place, sha256));
    }
  }
  parts_->recorder.TrimCache();
  if (bytes) return std::move(*bytes);
  return Fail(Code::kNotFound, Reason::kChunkAbsent, "this host has no chunk {} of {}",
              sha256.Hex(), Printable(table));
}

std::vector<bool> Mirror::HasByHash(const std::string& table, std::span<const Digest> hashes) {
  const auto places = OrNothing(*parts_, [&] { return parts_->presence.FindPlaces(hashes); });
  std::vector<bool> held(hashes.size());
  for (size_t i = 0; i < places.size(); ++i) {
    held[i] = std::ranges::any_of(places[i],
                                  [&](const Place& place) { return place.file.table == table; });
  }
  return held;
}

bool Mirror::HasWritten(const std::string& table, const Digest& id, uint32_t index) {
  const SparseFilePtr file = parts_->files.Peek({table, id});
  return file && file->footer()->ColumnOf(index) && file->Readable(index);
}

void Mirror::ListHeld(uint64_t first, uint64_t last, size_t count_max,
                      const HeldPrefixesTaker& take) {
  const Status listed = parts_->presence.ListHeld(first, last, count_max, take);
  if (!listed.ok()) spdlog::warn("{}", listed.error().message);
}

FileUses Mirror::Uses(const std::string& table, const Digest& id) {
  const SparseFilePtr file = OrNothing(*parts_, [&] { return parts_->files.Find({table, id}); });
  parts_->recorder.TrimCache();
  if (!file) return {};
  // In this order, since the excerpt only grows.
  FileUses uses{.chunks = file->Uses(parts_->clock.now())};
  uses.footer = file->footer();
  return uses;
}

void Mirror::Revive(const std::string& table, const Digest& id) {
  const SparseFilePtr file = OrNothing(*parts_, [&] { return parts_->files.Find({table, id}); });
  if (file) file->Revive();
  parts_->recorder.TrimCache();
}

Result<std::shared_ptr<void>> Mirror::Reserve(uint64_t bytes, uint64_t tenant, Evicting evicting) {
  return parts_->recorder.Healing([&]() -> Result<std::shared_ptr<void>> {
    const bool evicts = evicting == Evicting::kIfItMust;
    const Budget::Turn turn = parts_->budget.TakeTurn(
        bytes, evicts ? Budget::Dead::kFindBriefly : Budget::Dead::kAsKnown);
    auto reservation =
        std::make_shared<Reservation>(*parts_, std::min(bytes, kBudgetBytesMax), tenant);
    if (!evicts && parts_->budget.used_bytes() > parts_->budget.bytes()) {
      return Fail(Code::kNoSpace, Reason::kOverBudget, "the disk budget has no {} free",
                  FormatSize(bytes));
    }
    LACUNA_TRY(parts_->budget.MakeRoom(turn, FormatSize(bytes) + " of a query's working space"));
    reservation->Grant();
    return reservation;
  });
}

DerivedFile& Mirror::derived() { return parts_->derived; }

uint64_t Mirror::RoomForDerived() { return parts_->budget.RoomForDerived(); }

Status Mirror::Pin(const std::string& name, std::span<const format::FileChunks> chunks,
                   std::span<const Digest> metadata, std::span<const PinRecord> records) {
  std::map<Digest, uint64_t> lengths;
  for (const Digest& id : metadata) lengths[id] = 0;
  for (const format::FileChunks& file : chunks) {
    lengths[file.footer->id()] = 0;
    lengths[MarkOfPlaces(file.footer->id())] = 0;
    for (const uint32_t index : file.chunks) {
      const format::Chunk chunk = file.footer->chunk(index);
      lengths[chunk.sha256] = chunk.length;
      lengths[MarkOfPlace(file.footer->id(), index)] = 0;
    }
  }
  const Budget::Turn no_eviction = parts_->budget.TakeTurn(0, Budget::Dead::kAsKnown);
  return parts_->pins.Add(name, lengths, records);
}

Status Mirror::CheckPinName(const std::string& name) const {
  return CheckOneSpelling(name, *parts_->pins.Current());
}

Status Mirror::AddToPin(const std::string& name, std::span<const PinRecord> records) {
  return parts_->pins.Note(name, records);
}

Status Mirror::NoteTags(std::span<const PinRecord> tags) { return parts_->pins.NoteTags(tags); }

Status Mirror::Unpin(const std::string& name) {
  LACUNA_ASSIGN(const bool existed, parts_->pins.Remove(name));
  if (existed) return {};
  const std::vector<PinInfo> pins = Pins();
  std::vector<std::string> names;
  names.reserve(pins.size());
  for (const PinInfo& pin : pins) names.push_back(pin.name);
  return Fail(Code::kNotFound, Reason::kNoSuchPin, "there is no pin named '{}'{}", Printable(name),
              DidYouMean(name, names));
}

std::vector<PinInfo> Mirror::Pins() const { return parts_->pins.List(); }

bool Mirror::PinKeeps(const std::string& name, const Digest& hash) const {
  return parts_->pins.Keeps(name, hash);
}

Result<EvictReport> Mirror::Evict(const EvictRequest& request) {
  parts_->errands.Finish();
  return parts_->recorder.Healing([&]() -> Result<EvictReport> {
    LACUNA_TRY(parts_->janitor.ScanOnce());
    return parts_->budget.Evict(request);
  });
}

AskLog::Since Mirror::WatchAsks() { return AskLog::Since(parts_->disk.asks); }

Result<VerifyReport> Mirror::Verify(const VerifyProgress& progress, const std::stop_token& stop) {
  parts_->errands.Finish();
  const uint64_t used_before = parts_->budget.used_bytes();
  LACUNA_TRY(floor().Rewrite());
  LACUNA_TRY(parts_->pins.Rewrite());
  LACUNA_ASSIGN(VerifyReport report, parts_->janitor.Verify(progress, stop));
  if (report.damaged_pages > 0) parts_->pages.DropCache();
  report.reclaimed_bytes = used_before - std::min(used_before, parts_->budget.used_bytes());
  return report;
}

Status Mirror::Tidy() {
  parts_->errands.Finish();
  return parts_->janitor.Tidy();
}

Usage Mirror::usage() {
  const Totals totals = parts_->presence.totals();
  return {.held = totals.held,
          .files = totals.files,
          .footer_bytes = totals.footer_bytes,
          .budget_bytes = parts_->budget.bytes(),
          .used_bytes = parts_->budget.used_bytes(),
          .fills_waiting = parts_->tenancy.waiting(),
          .takeovers = parts_->tenancy.takeovers(),
          .carried = {parts_->carried_chunks, parts_->carried_bytes},
          .evicted = parts_->evictor.evicted(),
          .damaged_chunks = parts_->disk.damaged_chunks,
          .damaged_files = parts_->disk.damaged_files,
          .failed_syncs = parts_->disk.failed_syncs,
          .database_rebuilds = parts_->presence.rebuilds()};
}

Result<std::vector<TableUsage>> Mirror::Tables() {
  return parts_->recorder.Healing([&] { return parts_->presence.ListTables(); });
}

Result<std::vector<std::string>> Mirror::TableNames() {
  return parts_->recorder.Healing([&] { return parts_->presence.ListTableNames(); });
}

Result<std::vector<FilePresence>> Mirror::Presence(const std::string& table) {
  return parts_->recorder.Healing([&]() -> Result<std::vector<FilePresence>> {
    LACUNA_ASSIGN(const std::vector<FileRow> rows, parts_->presence.ListMaps(table));
    std::vector<FilePresence> files;
    for (const FileRow& row : rows) {
      const size_t chunks = size_t{row.row_groups} * row.leaves;
      if ((chunks + 7) / 8 != row.map.size()) continue;
      std::vector<bool> map(chunks);
      for (size_t index = 0; index < chunks; ++index) map[index] = row.Holds(index);
      files.push_back({row.name.id, row.row_groups, row.leaves, row.held, std::move(map)});
    }
    return files;
  });
}

}  // namespace lacuna::mirror
