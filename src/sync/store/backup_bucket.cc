#include "sync/store/backup_bucket.h"

#include <map>
#include <utility>
#include <vector>

#include "base/temporary.h"
#include "sync/store/bucket_lock.h"
#include "sync/store/s3_writer.h"
#include "sync/store/store.h"

namespace lacuna::sync {
namespace {

class BucketPlace final : public backup::BackupPlace {
 public:
  BucketPlace(std::string url, const publish::Workspace& workspace)
      : url_(std::move(url)),
        temp_dir_(workspace.temp_dir),
        store_(workspace.temp_dir, workspace.jobs) {}

  std::string where() const override { return url_; }

  Result<std::vector<std::string>> Glance() override {
    for (const char* name : {backup::kBackupIndexName, backup::kBackupLockName}) {
      const Result<Object> found = store_.Stat(UrlOf(name));
      if (found) return std::vector<std::string>{name};
      if (found.error().code != Code::kNotFound) return found.error();
    }
    return Names({.folder = url_, .deep = true, .first_page_only = true});
  }

  Status Lock() override {
    LACUNA_ASSIGN(lock_, BucketLock::Take(store_, writer_, UrlOf(backup::kBackupLockName)));
    return {};
  }

  Result<std::vector<std::string>> List(const std::string& folder) override {
    return Names({.folder = UrlOf(folder)});
  }

  Result<publish::FetchedFile> Open(const std::string& name) override {
    LACUNA_ASSIGN(const Object object, Look(name));
    return store_.Fetch(object);
  }

  Result<std::string> Read(const std::string& name) override {
    LACUNA_ASSIGN(const Object object, Look(name));
    return store_.Read(object);
  }

  Status Write(const std::string& name, uint64_t size, const Writer& write) override {
    const std::shared_ptr<void> room = store_.Reserve(size);
    LACUNA_ASSIGN(const auto file, OpenTemporary(temp_dir_));
    LACUNA_TRY(write(*file));
    return writer_.Upload(UrlOf(name), *file, size);
  }

  Status WriteIndex(std::string_view bytes) override {
    return Replace(backup::kBackupIndexName, bytes);
  }
  Status WriteDoomed(std::string_view bytes) override {
    return Replace(backup::kBackupDoomedName, bytes);
  }

  // Another holder may be counting on it.
  Result<Removal> Remove(const std::string& name) override {
    LACUNA_TRY(lock_->Confirm());
    LACUNA_ASSIGN(const unsigned tries, writer_.Remove(UrlOf(name)));
    return tries == 1 ? Removal::kOver : Removal::kMayRecur;
  }

 private:
  Result<Object> Look(const std::string& name) {
    Result<Object> object = store_.Stat(UrlOf(name));
    if (const auto known = tags_.find(name); known != tags_.end())
      known->second = object ? object->tag : "";
    return object;
  }

  // A write that arrives late must not undo that of a later holder.
  Status Replace(const std::string& name, std::string_view bytes) {
    LACUNA_TRY(lock_->Confirm());
    std::string& tag = tags_.at(name);
    Result<std::string> put = writer_.Put(UrlOf(name), bytes, tag);
    if (!put && put.error().code == Code::kConflict) {
      // It may have met our own write, whose reply was lost.
      LACUNA_ASSIGN(const Object found, store_.Stat(UrlOf(name)));
      LACUNA_ASSIGN(const std::string stored, store_.Read(found));
      if (stored == bytes) put = found.tag;
    }
    LACUNA_ASSIGN(tag, std::move(put));
    return {};
  }

  std::string UrlOf(const std::string& name) const { return url_ + "/" + name; }

  Result<std::vector<std::string>> Names(const ListRequest& request) {
    LACUNA_ASSIGN(const std::vector<Object> objects, store_.List(request));
    std::vector<std::string> names;
    names.reserve(objects.size());
    for (const Object& object : objects) {
      names.push_back(object.url.substr(request.folder.size() + 1));
    }
    return names;
  }

  const std::string url_;
  const Path temp_dir_;
  Store store_;
  const S3Writer writer_;
  std::unique_ptr<BucketLock> lock_;
  // Of the objects that are replaced, as they were last seen. One thread at a time uses those.
  std::map<std::string, std::string> tags_ = {{backup::kBackupIndexName, ""},
                                              {backup::kBackupDoomedName, ""}};
};

}  // namespace

std::unique_ptr<backup::BackupPlace> PlaceInBucket(std::string url,
                                                   const publish::Workspace& workspace) {
  return std::make_unique<BucketPlace>(std::move(url), workspace);
}

}  // namespace lacuna::sync
