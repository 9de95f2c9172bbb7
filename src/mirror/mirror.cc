#include "mirror/mirror.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/text.h"
#include "mirror/parts.h"
#include "mirror/seated_admission.h"
#include "mirror/upkeep/disk_room.h"

namespace lacuna::mirror {
namespace {

constexpr std::string_view kSparseFolder = "mirror";
constexpr std::string_view kDatabaseName = "presence.db";
constexpr uint64_t kBudgetBytesMax = uint64_t{1} << 60U;
// The database's write-ahead log counts against the budget, so a small budget gets a small log.
constexpr uint64_t kLogShare = 64;
constexpr uint64_t kLogBytesMin = uint64_t{128} << 10U;
constexpr uint64_t kLogBytesMax = uint64_t{4} << 20U;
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
  LACUNA_ASSIGN(const uint64_t room, RoomOnDisk(file_system, options.folder, held.allocated_bytes));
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

// It sets the bits that differ from most, and passes over eight that don't at a time.
std::vector<bool> BitsOf(const FileRow& row, size_t chunks) {
  const bool most = row.held.chunks > chunks / 2;
  std::vector<bool> bits(chunks, most);
  for (size_t first = 0; first < chunks; first += 8) {
    if (row.map[first / 8] == (most ? '\xff' : '\0')) continue;
    for (size_t index = first; index < std::min(first + 8, chunks); ++index) {
      bits[index] = row.Holds(index);
    }
  }
  return bits;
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
      pinned(file_system, options.folder / "pinned", options.folder / kSparseFolder, presence,
             pins),
      disk{file_system, options.folder / kSparseFolder,
           DescriptorCache(file_system, options.descriptors_max, options.io_threads_max,
                           options.frees_whole_extents)},
      derived(file_system, options.folder / "partials"),
      clock(presence.totals().clock, options.half_life_budgets, folder.budget_bytes),
      segments(file_system, disk.descriptors, disk.folder, presence,
               // Neighbouring windows would share extents, which no eviction of one could free.
               options.frees_whole_extents ? UINT64_MAX : options.own_small_files_max),
      files(disk, presence, segments,
            options.cache_bytes - (options.cache_bytes / kPageCacheShare)),
      pages(presence, clock, options.cache_bytes / kPageCacheShare),
      recorder(disk, presence, pinned, files, pages, clock, options.io_threads_max),
      evictor(presence, pins, files, recorder, clock),
      survey({presence, files, pages, recorder}, options.survey_wait),
      budget(folder.budget_bytes,
             options.budget_bytes ? Budget::Kind::kGiven : Budget::Kind::kDefault, disk, presence,
             pins, pinned, derived, files, pages, recorder, evictor, survey, clock),
      tenancy(budget, options.room_wait),
      janitor(options, disk, presence, pinned, segments, files, pages, recorder, budget),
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

Result<std::unique_ptr<Admission>> Mirror::Begin(std::vector<format::FileChunks> needed,
                                                 const std::stop_token& stop, Tenant tenant) {
  // The janitor alone would not keep up with queries of many small files.
  const uint64_t files_max = parts_->janitor.FilesMax();
  if (parts_->presence.totals().files > files_max + (files_max / 4)) {
    LACUNA_TRY(parts_->recorder.Healing([&] { return parts_->budget.LimitFiles(files_max); }));
  }
  return SeatAdmission(*parts_, std::move(needed), stop, tenant);
}

Status Mirror::Write(const std::string& table, const format::VerifiedChunk& chunk) {
  const SparseFilePtr file = parts_->files.Peek({table, chunk.footer()->id()});
  return file ? parts_->recorder.Write(file, chunk) : Status();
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

std::shared_ptr<void> Mirror::CountAsWaiting(uint64_t tenant) {
  return parts_->tenancy.CountAsWaiting(tenant);
}

uint64_t Mirror::budget_bytes() const { return parts_->budget.bytes(); }

DerivedFile& Mirror::derived() { return parts_->derived; }

uint64_t Mirror::RoomForDerived() { return parts_->budget.RoomForDerived(); }

Status Mirror::Pin(const std::string& name, std::span<const format::FileChunks> chunks,
                   std::span<const Digest> metadata, std::span<const PinRecord> records,
                   const ColumnsByTable* columns, const std::stop_token& stop) {
  std::map<Digest, uint64_t> lengths;
  if (columns != nullptr) {
    if (!parts_->pins.Current()->contains(name)) lengths[MarkOfColumns()] = 0;
    for (const auto& [table, names] : *columns) {
      for (const std::string& column : names) lengths[MarkOfColumn(table, column)] = 0;
    }
  }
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
  {
    const Budget::Turn no_eviction = parts_->budget.TakeTurn(0, Budget::Dead::kAsKnown);
    LACUNA_TRY(parts_->pins.Add(name, lengths, records, stop));
  }
  if (!records.empty()) SavePinnedCopy(*parts_);
  return {};
}

bool Mirror::PinKeepsColumn(const std::string& name, const std::string& table,
                            std::string_view column) const {
  const std::shared_ptr<const PinSet> pins = parts_->pins.Current();
  const auto pin = pins->find(name);
  return pin != pins->end() && pin->second.KeepsColumn(table, column);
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
  if (existed) {
    SavePinnedCopy(*parts_);
    return {};
  }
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
    LACUNA_ASSIGN(const EvictReport report, parts_->budget.Evict(request));
    LACUNA_TRY(parts_->segments.RemoveEmptied());
    return report;
  });
}

AskLog::Since Mirror::WatchAsks() { return AskLog::Since(parts_->disk.asks); }

Result<VerifyReport> Mirror::Verify(const VerifyProgress& progress, const std::stop_token& stop) {
  parts_->errands.Finish();
  const uint64_t used_before = parts_->budget.used_bytes();
  LACUNA_TRY(floor().Rewrite());
  LACUNA_TRY(parts_->pins.Rewrite());
  LACUNA_ASSIGN(VerifyReport report, parts_->janitor.Verify(progress, stop));
  SavePinnedCopy(*parts_);
  if (report.damaged_pages > 0) {
    parts_->pages.DropCache();
    parts_->disk.claims.NoteLossOfAll();
  }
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
      files.push_back(
          {row.name.id, row.row_groups, row.leaves, row.held, BitsOf(row, chunks), row.layout});
    }
    return files;
  });
}

}  // namespace lacuna::mirror
