// The part of BlobStore that only an origin with a bucket uses.
#include <algorithm>

#include "origin/store/blob_store.h"

namespace lacuna::origin {

Status BlobStore::PutStub(const std::string& table, const Digest& id, const Stub& stub,
                          std::string_view footer) {
  const Key key(table, {BlobKind::kFile, id});
  const std::string head = EncodeStubHead(id, stub);
  if (head.size() > kStubHeadBytesMax || Sha256(footer) != id) {
    return Fail(Code::kInvalid, Reason::kBadMessage, "{:.200} can't stand for file {}",
                stub.object.url, id.Hex());
  }
  // It may use the reserve, since it is what lets the file go.
  Upload upload(*this, NewUploadPath(), head.size() + footer.size());
  LACUNA_ASSIGN(upload.file_, file_system_.Open(upload.path_, OpenMode::kReplace));
  LACUNA_TRY(upload.Append(head));
  LACUNA_TRY(upload.Append(footer));
  LACUNA_TRY(MakeTableFolder(table));
  LACUNA_TRY(Name(upload, key, Form::kStub));
  LACUNA_TRY(SyncNames(table, {}));
  const MutexLock lock(names_mutex_);
  unsynced_stubs_.erase(key);
  return {};
}

Result<Stub> BlobStore::ReadStub(const std::string& table, const Digest& id) {
  const Path path = PathOf(table, {BlobKind::kFile, id}, Form::kStub);
  LACUNA_ASSIGN(const auto file, file_system_.Open(path, OpenMode::kRead));
  LACUNA_ASSIGN(const FileInfo info, file->Stat());
  LACUNA_ASSIGN(const std::string head,
                file->ReadString(0, std::min<uint64_t>(info.size, kStubHeadBytesMax)));
  std::string_view rest = head;
  Result<Stub> stub = DecodeStubHead(id, rest);
  if (!stub) DistrustStub(table, id, stub.error());
  return stub;
}

Result<std::string> BlobStore::ReadStubFooter(const std::string& table, const Digest& id) {
  LACUNA_ASSIGN(const std::string bytes,
                file_system_.ReadFile(PathOf(table, {BlobKind::kFile, id}, Form::kStub)));
  std::string_view footer = bytes;
  if (DecodeStubHead(id, footer) && Sha256(footer) == id) return std::string(footer);
  const Error damage =
      Fail(Code::kCorrupt, Reason::kHashMismatch, "the stub of file {} is damaged", id.Hex());
  DistrustStub(table, id, damage);
  return damage;
}

// The removal is not synced: a crash may bring back a form that is not needed.
Result<bool> BlobStore::DropForm(const Key& key, Form form) {
  LACUNA_TRY(SyncOldNames(key.first));
  const Path path = PathOf(key.first, key.second, form);
  // Freeing a large file's blocks takes time, and waits for this to close.
  const auto kept_open = file_system_.Open(path, OpenMode::kRead);
  const MutexLock lock(names_mutex_);
  const bool other_will_do = form == Form::kWhole
                                 ? InfoOf(key, Form::kStub) && !unsynced_stubs_.contains(key)
                                 : InfoOf(key, Form::kWhole) && !unsynced_.contains(key);
  if (!other_will_do || damaged_.contains(key)) return false;
  const std::optional<FileInfo> dropped = InfoOf(key, form);
  if (!dropped) return true;
  LACUNA_TRY(file_system_.Remove(path));
  CountLocked(key.first, dropped->size, 0);
  (form == Form::kWhole ? unsynced_ : unsynced_stubs_).erase(key);
  NoteChangeLocked(key);
  return true;
}

Result<bool> BlobStore::DropWhole(const std::string& table, const Digest& id) {
  return DropForm({table, {BlobKind::kFile, id}}, Form::kWhole);
}

Result<bool> BlobStore::DropStub(const std::string& table, const Digest& id) {
  return DropForm({table, {BlobKind::kFile, id}}, Form::kStub);
}

void BlobStore::DistrustStub(const std::string& table, const Digest& id, const Error& damage) {
  const Key key(table, {BlobKind::kFile, id});
  // If this fails, the whole file stays all the same, since each drop examines the stub first.
  std::ignore = DropForm(key, Form::kStub);
  const MutexLock lock(names_mutex_);
  if (InfoOf(key, Form::kStub) && !InfoOf(key, Form::kWhole)) {
    MarkDamagedLocked(key, Form::kStub, damage);
  }
}

Status BlobStore::SyncRemovals(const std::string& table) {
  const Status synced = SyncNames(table, {});
  return !synced && synced.error().code == Code::kNotFound ? Status() : synced;
}

std::set<BlobStore::Key> BlobStore::TakeChangedFiles() {
  const MutexLock lock(names_mutex_);
  return std::exchange(changed_files_, {});
}

}  // namespace lacuna::origin
