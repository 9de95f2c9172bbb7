#include "mirror/store/pinned_copy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/bytes.h"
#include "format/excerpt.h"
#include "mirror/store/sparse_file.h"

namespace lacuna::mirror {
namespace {

enum class Kind : uint8_t {
  kPage = 1,
  kMarkedFile = 2,
  kFileWithFooter = 3,
  kNumberedRoot = 4,
  // These two have the window, as a string, before the excerpt.
  kMarkedFileInSegment = 5,
  kFileWithFooterInSegment = 6
};

constexpr uint64_t kHeadBytes = 12;
constexpr uint64_t kCheckPieceBytes = uint64_t{1} << 20U;
// A chunk that many files have can be news at every commit. So saves keep to this rate.
constexpr uint64_t kSavedBytesPerSecond = uint64_t{1} << 20U;

constexpr Duration kRetryPause = std::chrono::minutes(1);

using Sink = std::function<Status(std::string_view record)>;

template <typename T>
T OrEmpty(Result<T> result) {
  return result.ok() ? *std::move(result) : T();
}

std::vector<uint32_t> PinnedChunks(const format::Footer& excerpt, const PinStore& pins) {
  std::vector<uint32_t> chunks;
  for (uint32_t index = 0; index < excerpt.chunk_count(); ++index) {
    if (!excerpt.ColumnOf(index)) continue;
    const format::Chunk chunk = excerpt.chunk(index);
    if (chunk.length > 0 && pins.Keeps(chunk.sha256)) chunks.push_back(index);
  }
  return chunks;
}

// Gives the sink a record for each thing that the pins need and the database has.
class Walk {
 public:
  Walk(Presence& presence, const PinStore& pins, Sink sink)
      : presence_(presence), pins_(pins), sink_(std::move(sink)) {}

  Status Run() {
    for (const PinInfo& pin : pins_.List()) {
      for (const format::Token& version : pin.versions) LACUNA_TRY(VisitVersion(version));
    }
    return {};
  }

 private:
  Status Emit(Kind kind, const FileName& name, std::string_view bytes) {
    ByteWriter body;
    body.U8(static_cast<uint8_t>(kind));
    body.String(name.table);
    body.Hash(name.id);
    body.Raw(bytes);
    ByteWriter record;
    record.U32(static_cast<uint32_t>(body.view().size()));
    record.U64(FastHash(body.view()));
    record.Raw(body.view());
    return sink_(record.view());
  }

  // Empty if it is not pinned, has been met, or is not there.
  Result<std::string> EmitPage(const FileName& name, Kind kind = Kind::kPage) {
    if (!pins_.Keeps(name.id) || !met_.insert(name).second) return "";
    LACUNA_ASSIGN(std::optional<std::string> bytes, presence_.FindPage(name));
    if (!bytes || Sha256(*bytes) != name.id) return "";
    LACUNA_TRY(Emit(kind, name, *bytes));
    return *std::move(bytes);
  }

  // Also the versions before it that rows_since has read.
  Status VisitVersion(const format::Token& version) {
    uint64_t number = version.number;
    for (std::optional<Digest> id = version.root; id; --number) {
      // A number is forgotten once its table may have had another history.
      LACUNA_ASSIGN(const std::optional<Digest> meant, presence_.FindRoot(version.table, number));
      LACUNA_ASSIGN(
          const std::string bytes,
          EmitPage({version.table, *id}, meant == id ? Kind::kNumberedRoot : Kind::kPage));
      const Result<format::Root> root = format::Root::Parse(bytes);
      if (!root.ok()) break;
      for (const std::optional<Digest>& top :
           {root->tree.files, root->tree.names, root->tree.moves}) {
        if (top) LACUNA_TRY(VisitPage({version.table, *top}));
      }
      id = root->parent;
    }
    return {};
  }

  Status VisitPage(const FileName& name) {
    LACUNA_ASSIGN(std::string bytes, EmitPage(name));
    const Result<format::PagePtr> page = format::Page::Parse(std::move(bytes));
    if (!page.ok()) return {};
    for (const auto& child : (*page)->children()) LACUNA_TRY(VisitPage({name.table, child.page}));
    for (const auto& file : (*page)->files()) {
      for (const Digest& id : file.entry.sealed_ids()) LACUNA_TRY(VisitFile({name.table, id}));
    }
    return {};
  }

  Status VisitFile(const FileName& name) {
    if (!pins_.Keeps(name.id) || !met_.insert(name).second) return {};
    LACUNA_ASSIGN(const std::vector<Digest> moved, EmitFile(name));
    LACUNA_ASSIGN(const auto places, presence_.FindPlaces(moved));
    for (const std::vector<Place>& of_one : places) {
      for (const Place& place : of_one) {
        if (place.file.table == name.table && !emitted_.contains(place.file))
          LACUNA_TRY(EmitFile(place.file));
      }
    }
    return {};
  }

  // Returns its pinned chunks that it does not hold.
  Result<std::vector<Digest>> EmitFile(const FileName& name) {
    std::vector<Digest> unheld;
    LACUNA_ASSIGN(const std::optional<FileRow> row, presence_.FindFile(name));
    if (!row) return unheld;
    const Result<format::FooterPtr> excerpt = format::ParseExcerpt(row->excerpt, name.id);
    if (!excerpt.ok()) return unheld;
    const bool has_footer = row->footer_size == (*excerpt)->size();
    Kind kind = has_footer ? Kind::kFileWithFooter : Kind::kMarkedFile;
    ByteWriter bytes;
    if (row->window) {
      kind = has_footer ? Kind::kFileWithFooterInSegment : Kind::kMarkedFileInSegment;
      bytes.String(row->window->Encode(name.id));
    }
    bytes.Raw(row->excerpt);
    if (emitted_.insert(name).second) LACUNA_TRY(Emit(kind, name, bytes.view()));
    for (const uint32_t index : PinnedChunks(**excerpt, pins_)) {
      if (!row->Holds(index)) unheld.push_back((*excerpt)->chunk(index).sha256);
    }
    return unheld;
  }

  Presence& presence_;
  const PinStore& pins_;
  const Sink sink_;
  std::set<FileName> met_;
  std::set<FileName> emitted_;  // files
};

bool IsSound(const File& file, uint64_t start, const format::Chunk& chunk) {
  FastHashStream hash;
  std::string buffer;
  for (uint64_t done = 0; done < chunk.length; done += buffer.size()) {
    buffer.resize(std::min(chunk.length - done, kCheckPieceBytes));
    if (!file.Read(start + chunk.offset + done, buffer).ok()) return false;
    hash.Update(buffer);
  }
  return hash.Finish() == chunk.xxh3;
}

void Hold(FileRow& row, uint32_t index, uint64_t bytes) {
  row.map[index / 8] = static_cast<char>(row.map[index / 8] | (1 << (index % 8)));
  row.held.Add(bytes);
}

// Takes the chunks of columns that `excerpt` does not describe out of the row. Without their places
// the file could not be opened, and its pinned chunks would be lost with them.
void ForgetUndescribedChunks(const format::Footer& excerpt, FileRow& row) {
  const std::vector<uint32_t> held = row.HeldChunks(excerpt.chunk_count());
  row.map.assign(row.map.size(), '\0');
  row.held = {};
  for (const uint32_t index : held) {
    if (excerpt.ColumnOf(index)) Hold(row, index, excerpt.chunk(index).length);
  }
}

// Whether the window ends in the file's footer or mark. Otherwise the file has left it since the
// copy was saved.
bool EndsAsItsFile(const File& segment, const Window& window, const format::Footer& excerpt,
                   bool has_footer) {
  const std::string mark = MarkOf(excerpt.id()).substr(0, excerpt.size());
  const uint64_t length = has_footer ? excerpt.size() : mark.size();
  const std::string end =
      OrEmpty(segment.ReadString(window.offset + excerpt.file_size() - length, length));
  return has_footer ? Sha256(end) == excerpt.id() : end == mark;
}

// Adds the pinned chunks that the file has to its row, which may be new, or older than the copy.
// `file` is the row's own file or its segment, and null if that is gone.
void MendRow(FileRow row, bool copy_has_footer, format::FooterPtr excerpt, File* file,
             const PinStore& pins, Update& update) {
  FileInfo info = file != nullptr ? OrEmpty(file->Stat()) : FileInfo();
  const uint64_t start = row.window ? row.window->offset : 0;
  if (row.window) {
    // Loading the file counts its blocks exactly.
    info = {.size = std::min(excerpt->file_size(), info.size - std::min(info.size, start)),
            .allocated_bytes = WholeBlocks(excerpt->file_size())};
  }
  const format::FooterPtr known =
      row.lost_window ? nullptr : OrEmpty(format::ParseExcerpt(row.excerpt, row.name.id));
  if (known) excerpt = format::JoinExcerpts(known, excerpt);
  const auto may_be_there = [&](uint32_t index) {
    const format::ByteRange range = excerpt->chunk_range(index);
    // A chunk that has moved away costs no more than a look at its first blocks.
    const std::string first =
        file == nullptr || row.Holds(index)
            ? ""
            : OrEmpty(
                  file->ReadString(start + range.offset, std::min(range.length, 3 * kBlockBytes)));
    return first.find_first_not_of('\0') != std::string::npos &&
           (!first.ends_with(std::string(kBlockBytes, '\0')) ||
            info.allocated_bytes > row.allocated_bytes);
  };
  if (known && std::ranges::none_of(PinnedChunks(*excerpt, pins), may_be_there)) return;
  if (!format::CoversChunks(*excerpt, row.HeldChunks(excerpt->chunk_count()))) {
    // The file has gained columns since the copy was saved. Its own footer describes those too.
    if (row.footer_size == excerpt->size()) return;
    ForgetUndescribedChunks(*excerpt, row);
  }
  const uint64_t held_before = row.held.chunks;
  // Bytes that a fill has only written read back too.
  const bool is_there = file != nullptr && info.size == excerpt->file_size() && file->Sync().ok();
  const bool is_new = row.file_size == 0;
  const bool has_footer = is_new ? is_there && copy_has_footer : row.footer_size == excerpt->size();
  row.excerpt = excerpt->excerpt_bytes();
  row.file_size = excerpt->file_size();
  row.footer_size =
      has_footer ? excerpt->size() : std::min<uint64_t>(row.excerpt.size(), excerpt->size() - 1);
  row.row_groups = excerpt->row_group_count();
  row.leaves = excerpt->leaf_count();
  row.allocated_bytes = info.allocated_bytes;
  row.loose = true;
  row.layout = LayoutOf(*excerpt);
  row.map.resize((excerpt->chunk_count() + 7) / 8);
  for (const uint32_t index : PinnedChunks(*excerpt, pins)) {
    const format::Chunk chunk = excerpt->chunk(index);
    if (!is_there || row.Holds(index) || !IsSound(*file, start, chunk)) continue;
    Hold(row, index, chunk.length);
    update.places.push_back({chunk.sha256.Prefix(), row.key, index, true});
  }
  // A file that no pin names is in the copy because pinned chunks have moved into it.
  if (row.held.chunks > held_before || (!known && (held_before > 0 || pins.Keeps(row.name.id))))
    update.files.push_back(std::move(row));
}

}  // namespace

PinnedCopy::PinnedCopy(FileSystem& file_system, Path path, Path sparse_folder, Presence& presence,
                       const PinStore& pins)
    : file_system_(file_system),
      path_(std::move(path)),
      sparse_folder_(std::move(sparse_folder)),
      presence_(presence),
      pins_(pins),
      restored_for_(presence.rebuilds()),
      disk_bytes_(OrEmpty(file_system.Stat(path_)).allocated_bytes) {
  int64_t key = presence.totals().file_key_max;
  Restore([&key](const FileName&) { return ++key; });
}

void PinnedCopy::NoteChanges(std::span<const PlaceChange> changes) {
  for (const std::shared_ptr<const PinSet> pins = pins_.Current();
       const auto& [name, pin] : *pins) {
    const auto is_news = [&](const PlaceChange& change) {
      return change.held && std::ranges::binary_search(pin.hash_prefixes, change.hash_prefix);
    };
    if (std::ranges::any_of(changes, is_news)) outdated_ = true;
  }
}

Status PinnedCopy::SaveIfDue(const RoomMaker& make_room) {
  return outdated_ && Clock::now() >= rests_until_.load() ? Save(make_room) : Status();
}

Status PinnedCopy::Save(const RoomMaker& make_room) {
  const MutexLock lock(mutex_);
  outdated_ = false;
  Status saved = SaveLocked(make_room);
  if (!saved.ok()) {
    outdated_ = true;
    rests_until_ = After(kRetryPause);
  }
  disk_bytes_ = OrEmpty(file_system_.Stat(path_)).allocated_bytes;
  return saved;
}

Status PinnedCopy::SaveLocked(const RoomMaker& make_room) {
  const uint64_t rebuilds = restored_for_;
  if (pins_.Current()->empty())
    return file_system_.Stat(path_).ok() ? file_system_.Remove(path_) : Status();
  // A page that the database has lost must not leave the copy too.
  LACUNA_TRY(ReadBack([](const FileName&) { return std::nullopt; }));
  const auto old = file_system_.Open(path_, OpenMode::kRead);
  uint64_t size = 0;
  bool differs = false;
  LACUNA_TRY(Walk(presence_, pins_, [&](std::string_view record) {
               differs = differs || !old.ok() ||
                         OrEmpty((*old)->ReadString(size, record.size())) != record;
               size += record.size();
               return Status();
             }).Run());
  rests_until_ = After(std::chrono::seconds(size / kSavedBytesPerSecond));
  if (!differs && size == OrEmpty(file_system_.Stat(path_)).size) return {};

  if (size > disk_bytes_) LACUNA_TRY(make_room(size - disk_bytes_));
  disk_bytes_ = std::max(disk_bytes_.load(), size);
  const Path draft = Path(path_) += ".tmp";
  const auto write = [&]() -> Status {
    LACUNA_ASSIGN(const auto file, file_system_.Open(draft, OpenMode::kReplace));
    uint64_t end = 0;
    LACUNA_TRY(Walk(presence_, pins_, [&](std::string_view record) {
                 return file->Write(std::exchange(end, end + record.size()), record);
               }).Run());
    if (presence_.rebuilds() != rebuilds) {
      return Fail(Code::kIo, Reason::kFillIncomplete,
                  "the database was replaced while {} was saved", path_.string());
    }
    LACUNA_TRY(file->Sync());
    LACUNA_TRY(file_system_.Rename(draft, path_));
    return file_system_.SyncDirectory(path_.parent_path());
  };
  Status written = write();
  if (!written.ok()) std::ignore = file_system_.Remove(draft);
  return written;
}

void PinnedCopy::Restore(const KeySource& key_for) {
  if (const Status restored = ReadBack(key_for); !restored.ok())
    spdlog::warn("the pins must be fetched again: {}", restored.error().message);
}

Status PinnedCopy::ReadBack(const KeySource& key_for) {
  const auto file = file_system_.Open(path_, OpenMode::kRead);
  if (!file.ok()) return file.error().code == Code::kNotFound ? Status() : file.status();
  LACUNA_ASSIGN(const FileInfo info, (*file)->Stat());
  Update update;
  for (uint64_t offset = 0; offset + kHeadBytes < info.size;) {
    const std::string head_bytes = OrEmpty((*file)->ReadString(offset, kHeadBytes));
    ByteReader head(head_bytes);
    const uint64_t length = head.U32();
    offset += kHeadBytes + length;
    if (length == 0 || offset > info.size) break;
    const std::string body = OrEmpty((*file)->ReadString(offset - length, length));
    if (FastHash(body) != head.U64()) continue;
    ByteReader in(body);
    const auto kind = static_cast<Kind>(in.U8());
    const FileName name{std::string(in.String()), in.Hash()};
    if (kind == Kind::kPage || kind == Kind::kNumberedRoot) {
      const std::string bytes(in.rest());
      LACUNA_ASSIGN(const std::optional<std::string> stored, presence_.FindPage(name));
      if (!Keeps(name.id) || stored == bytes) continue;
      const uint64_t number = kind == Kind::kPage ? 0 : OrEmpty(format::Root::Parse(bytes)).number;
      update.pages.push_back({.name = name, .number = number, .bytes = bytes});
    } else if (const std::optional<int64_t> key = key_for(name)) {
      const bool has_footer =
          kind == Kind::kFileWithFooter || kind == Kind::kFileWithFooterInSegment;
      const std::optional<Window> window =
          kind >= Kind::kMarkedFileInSegment ? Window::Decode(in.String(), name.id) : std::nullopt;
      format::FooterPtr excerpt = OrEmpty(format::ParseExcerpt(std::string(in.rest()), name.id));
      if (!excerpt) continue;
      LACUNA_ASSIGN(const std::optional<FileRow> stored, presence_.FindFile(name));
      FileRow row = stored.value_or(FileRow{.key = *key, .name = name});
      const auto open = [&](const std::optional<Window>& at) {
        const std::string entry =
            at ? SegmentName{name.table, at->segment}.ToString() : name.ToString();
        return OrEmpty(file_system_.Open(sparse_folder_ / entry, OpenMode::kWrite));
      };
      if (window && !row.window && (row.lost_window || row.excerpt.empty())) {
        const auto segment = open(window);
        if (segment && EndsAsItsFile(*segment, *window, *excerpt, has_footer)) row.window = window;
      }
      if (row.lost_window && !row.window) continue;
      const auto file = open(row.window);
      MendRow(std::move(row), has_footer, std::move(excerpt), file.get(), pins_, update);
    }
  }
  if (update.empty()) return {};
  if (update.files.empty()) return presence_.Write(update);
  LACUNA_TRY(file_system_.SyncDirectory(sparse_folder_));
  LACUNA_TRY(presence_.Write(update));
  presence_.ShowPlaces(update);
  return {};
}

}  // namespace lacuna::mirror
