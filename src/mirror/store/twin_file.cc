#include "mirror/store/twin_file.h"

#include <utility>

#include "base/bytes.h"
#include "base/format_tag.h"
#include "base/hash.h"

namespace lacuna::mirror {
namespace {

// Old bytes past the checksum are ignored, and cut off only if there are more than this.
constexpr uint64_t kTailBytesMax = 4096;

struct Copy {
  uint64_t generation = 0;
  TwinFile::Contents contents;
};

std::string Encode(std::string_view magic, uint64_t generation,
                   const TwinFile::Contents& contents) {
  ByteWriter file;
  file.Raw(magic);
  file.U32(contents.format);
  file.Varint(sizeof generation + contents.body.size());
  file.U64(generation);
  file.Raw(contents.body);
  file.Hash(Sha256(file.view()));
  return file.Take();
}

std::optional<Copy> Decode(std::string_view magic, std::string_view bytes) {
  ByteReader file(bytes);
  if (file.Raw(magic.size()) != magic) return std::nullopt;
  const uint32_t format = file.U32();
  ByteReader body(file.String());
  const Digest checksum = Sha256(bytes.substr(0, bytes.size() - file.rest().size()));
  if (file.Hash() != checksum) return std::nullopt;
  const uint64_t generation = body.U64();
  return Copy{generation, {format, std::string(body.rest())}};
}

}  // namespace

TwinFile::TwinFile(FileSystem& file_system, const Path& folder, const Kind& kind)
    : file_system_(file_system),
      folder_(folder),
      kind_(kind),
      copies_{(folder / kind.name) += ".a", (folder / kind.name) += ".b"} {}

Result<std::optional<TwinFile::Contents>> TwinFile::Load() {
  std::optional<Copy> newest;
  bool first_is_newest = false;
  for (const Path& path : copies_) {
    const Result<std::string> bytes = file_system_.ReadFile(path);
    if (!bytes.ok() && bytes.error().code == Code::kDenied) return bytes.error();
    std::optional<Copy> copy = bytes.ok() ? Decode(kind_.magic, *bytes) : std::nullopt;
    if (!copy) continue;
    if (const uint32_t format = copy->contents.format; format < 1 || format > kind_.format_max) {
      return WithContext(path.string(), UnknownFormat(Code::kInvalid, "it", std::to_string(format),
                                                      std::to_string(kind_.format_max)));
    }
    if (newest && copy->generation < newest->generation) continue;
    newest = std::move(copy);
    first_is_newest = path == copies_[0];
  }
  if (!newest) return std::nullopt;
  if (first_is_newest) std::swap(copies_[0], copies_[1]);
  generation_ = newest->generation;
  unsettled_ = Encode(kind_.magic, generation_, newest->contents);
  const Status settled = SettleLoaded();
  if (!settled.ok() && settled.error().code != Code::kNoSpace) return settled.error();
  return std::move(newest->contents);
}

// The copy that we rely on may be only in the page cache, and after a failed sync it would stay
// there. Writing the same bytes over it can't tear it if it is on disk.
Status TwinFile::SettleLoaded() {
  if (!unsettled_.empty()) LACUNA_TRY(WriteCopy(copies_[1], unsettled_));
  unsettled_.clear();
  return {};
}

// The second copy is made only once the first is whole.
bool TwinFile::WasSaved() const { return file_system_.Stat(copies_[1]).ok(); }

Status TwinFile::WriteCopy(const Path& path, std::string_view bytes) {
  Status written = WriteInPlace(path, bytes);
  if (written.ok() || written.error().code != Code::kIo) return written;
  // A bad sector fails every write to a part of it, and only a new file is rid of it.
  const Result<std::string> read = file_system_.ReadFile(path);
  if (read.ok() || read.error().code != Code::kIo) return written;
  return file_system_.WriteFile(path, bytes);
}

// It works on a full disk.
Status TwinFile::WriteInPlace(const Path& path, std::string_view bytes) {
  LACUNA_ASSIGN(const auto file, file_system_.Open(path, OpenMode::kCreate));
  LACUNA_ASSIGN(const FileInfo before, file->Stat());
  name_unsynced_ = name_unsynced_ || before.size == 0;
  LACUNA_TRY(file->Write(0, bytes));
  if (before.size > bytes.size() + kTailBytesMax) LACUNA_TRY(file->Resize(bytes.size()));
  LACUNA_TRY(file->Sync());
  if (name_unsynced_) {
    LACUNA_TRY(file_system_.SyncDirectory(folder_));
    name_unsynced_ = false;
  }
  return {};
}

Status TwinFile::Save(const Contents& contents) {
  LACUNA_TRY(SettleLoaded());
  const std::string bytes = Encode(kind_.magic, ++generation_, contents);
  // A crash here tears one copy, and the other has the old contents.
  LACUNA_TRY(WriteCopy(copies_[0], bytes));
  std::swap(copies_[0], copies_[1]);
  // A crash here tears the other, and the first has the new contents, which nobody has relied on.
  return WriteCopy(copies_[0], bytes);
}

}  // namespace lacuna::mirror
