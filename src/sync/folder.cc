#include "sync/folder.h"

#include <algorithm>
#include <iterator>
#include <ranges>

#include "base/hash.h"
#include "base/parallel.h"
#include "base/text.h"
#include "format/columns/partition.h"
#include "publish/input/table_formats.h"
#include "sync/links.h"
#include "sync/spark/sink.h"

namespace lacuna::sync {
namespace {

constexpr uint64_t kParquetBytesMin = 12;

// `url` without the column=value folders at its end.
std::string_view AbovePartitions(std::string_view url) {
  while (url.rfind('/') >= kS3Scheme.size() &&
         format::ParsePartitionFolder(url.substr(url.rfind('/') + 1)))
    url = url.substr(0, url.rfind('/'));
  return url;
}

// A listing shows the tables below a folder, but not the one that the folder is in, nor the marks
// beside a single object. A reader may be allowed its own prefix alone. But a column=value folder
// is a part of something, so there the folder that would have its log must be seen.
Status RefuseTableFormatsAbove(Store& store, std::string_view url, bool is_object) {
  std::vector<ListRequest> probes;
  for (size_t end = url.rfind('/'); end >= kS3Scheme.size(); end = url.rfind('/', end - 1)) {
    for (const std::string_view log : publish::kLogFolders) {
      // Any object in a hidden one tells. The others may be the user's own, and have more.
      const bool hidden = publish::IsHidden(log, true);
      probes.push_back({.folder = std::format("{}/{}", url.substr(0, end), log),
                        .deep = hidden,
                        .first_page_only = log != "metadata"});
    }
  }
  for (const std::string_view prefix : publish::kMarkPrefixes) {
    if (!is_object) break;
    probes.push_back({.folder = std::string(url.substr(0, url.rfind('/'))),
                      .after = std::string(prefix.substr(0, prefix.size() - 1)),
                      .first_page_only = true});
  }
  return ParallelFor(probes.size(), store.jobs(), [&](size_t i) -> Status {
    const Result<std::vector<Object>> found = store.List(probes[i]);
    if (!found.ok() && found.error().code != Code::kDenied) return found.error();
    if (!found.ok()) {
      const std::string_view top = AbovePartitions(url);
      if (is_object || top == url || probes[i].folder != std::format("{}/_delta_log", top))
        return {};
      return Fail(Code::kInvalid, Reason::kTableFormat,
                  "{} is a part of {}, which these credentials may not list, so nothing shows "
                  "whether a table there has deleted some of its rows; allow that listing, or add "
                  "--plain-files to take the files as they are",
                  Printable(url), Printable(top));
    }
    for (const Object& object : *found) LACUNA_TRY(publish::RefuseSignOfTableFormat(object.url));
    return {};
  });
}

bool IsHidden(std::string_view name) {
  for (size_t start = 0;; ++start) {
    const size_t end = name.find('/', start);
    if (publish::IsHidden(name.substr(start, end - start), end != name.npos)) return true;
    if (end == name.npos) return false;
    start = end;
  }
}

// A name has escapes for a key's control characters, which a folder's value must not get.
Status CheckFolderValues(std::string_view key) {
  if (Printable(key) == key) return {};
  const auto values = format::PartitionOf(key);
  if (values.ok()) return {};
  return Fail(Code::kInvalid, Reason::kBadPartition, "{}: {}", Printable(key),
              Printable(values.error().message));
}

// With `if_parquet`, only its first bytes can tell whether to take it.
publish::InputFile InputOf(Store& store, const Object& object, std::string_view name,
                           bool if_parquet) {
  const auto fetch = [&store, object, if_parquet]() -> Result<publish::FetchedFile> {
    LACUNA_ASSIGN(publish::FetchedFile fetched, store.Fetch(object));
    LACUNA_ASSIGN(const bool taken, if_parquet ? publish::StartsAsParquet(*fetched.file) : true);
    if (!taken) fetched.file.reset();
    return fetched;
  };
  // Some gateways keep an object's ETag when its bytes change, so the time counts too.
  const publish::FileStamp stamp{FastHash(object.tag), object.size, object.modified_ms * 1'000'000};
  return {object.url, object.url, FileNameOfKey(name), stamp, fetch};
}

// Some tools mark a folder with an empty object of its name.
bool MarksFolder(const Object& object, const std::vector<Object>& listing) {
  if (object.size > 0) return false;
  const auto next = std::ranges::lower_bound(listing, object.url + "/", {}, &Object::url);
  return next != listing.end() && next->url.starts_with(object.url + "/");
}

Status AddFolder(Store& store, const std::string& url, bool plain_files,
                 publish::FoundFiles& found) {
  LACUNA_ASSIGN(const std::vector<Object> listing, store.List({.folder = url, .deep = true}));
  bool has_parquet = false;
  std::vector<const Object*> bare_objects;
  for (const Object& object : listing) {
    if (!plain_files) LACUNA_TRY(publish::RefuseSignOfTableFormat(object.url));
    if (MarksFolder(object, listing)) continue;
    const std::string_view name = std::string_view(object.url).substr(url.size() + 1);
    const bool named = publish::IsNamedAsParquet(object.base_name());
    const bool bare = !Path(object.base_name()).has_extension() && object.size >= kParquetBytesMin;
    if (IsHidden(name)) {
      if (named) found.hidden.emplace_back(object.url);
    } else if (named || bare) {
      LACUNA_TRY(CheckFolderValues(name));
      found.files.push_back(InputOf(store, object, name, !named));
      found.files.back().from_folder = true;
      has_parquet = has_parquet || named;
      if (!named) bare_objects.push_back(&object);
    } else {
      found.ignored.emplace_back(object.url);
    }
  }
  for (size_t i = 0; i < bare_objects.size() && !has_parquet; ++i) {
    LACUNA_ASSIGN(const std::string magic, store.ReadRange(*bare_objects[i], 0, 4));
    has_parquet = publish::IsParquetMagic(magic);
  }
  if (has_parquet) return {};
  return Fail(Code::kInvalid, Reason::kNoFiles, "there is no Parquet file in {}", Printable(url));
}

Result<publish::FoundFiles> FindObjects(Store& store, const std::string& url, bool plain_files,
                                        AfterPoint reading) {
  publish::FoundFiles found;
  const bool has_key = url.find('/', kS3Scheme.size()) != std::string::npos;
  const Result<Object> one = has_key ? store.Stat(url) : Result<Object>(Error());
  const bool is_object = one.ok() && one->size > 0;
  if (is_object) {
    found.files.push_back(InputOf(store, *one, one->base_name(), false));
  } else {
    LACUNA_TRY(AddFolder(store, url, plain_files, found));
    publish::PutInOrder(found.files, reading);
  }
  if (!plain_files) {
    LACUNA_TRY(publish::RefuseSignOfTableFormat(url));
    LACUNA_TRY(RefuseTableFormatsAbove(store, url, is_object));
    for (const publish::InputFile& file : found.files) {
      LACUNA_TRY(publish::RefuseFileOfTableFormat(file.path.native()));
    }
  }
  return found;
}

Status NameBelow(const Path& base, std::vector<publish::InputFile>& files) {
  LACUNA_ASSIGN(const std::string top, NormalUrl(base.native()));
  for (publish::InputFile& file : files) {
    if (!file.path.native().starts_with(top + "/")) {
      return Fail(Code::kInvalid, Reason::kOutsideBase, "{} is not below --base {}",
                  Printable(file.path.native()), Printable(top));
    }
    const std::string key = file.path.native().substr(top.size() + 1);
    LACUNA_TRY(CheckFolderValues(key));
    file.name = FileNameOfKey(key);
  }
  return {};
}

Result<publish::FoundFiles> FindFiles(Store& store, const std::string& url, bool plain_files,
                                      AfterPoint reading) {
  if (IsS3(url)) return FindObjects(store, url, plain_files, reading);
  const Path path = url;
  LACUNA_ASSIGN(publish::FoundFiles found, publish::FindInputFiles({&path, 1}, {}, reading));
  if (!plain_files) LACUNA_TRY(publish::RefuseTableFormats(found));
  return found;
}

// They come in the log's order.
Status KeepCommitted(const std::string& url, SparkFiles committed,
                     std::vector<publish::InputFile>& files) {
  std::map<uint64_t, publish::InputFile> by_turn;
  for (publish::InputFile& file : std::exchange(files, {})) {
    const auto listed = committed.files.find(file.name);
    if (listed == committed.files.end() || listed->second.size != file.stamp.size) continue;
    by_turn[listed->second.turn] = std::move(file);
    committed.files.erase(listed);
  }
  std::ranges::move(std::views::values(by_turn), std::back_inserter(files));
  if (!committed.files.empty()) {
    const auto& [name, listed] = *committed.files.begin();
    return Fail(Code::kNotFound, Reason::kSourceMissing,
                "{}/_spark_metadata lists {} of {} bytes, but the folder has no such Parquet file; "
                "restore it, or take the files as they are with --plain-files",
                Printable(url), Printable(name), listed.size);
  }
  if (!files.empty()) return {};
  return Fail(Code::kInvalid, Reason::kNoFiles, "{}/_spark_metadata lists no Parquet file yet",
              Printable(url));
}

}  // namespace

Result<FolderFiles> FindFolderFiles(Store& store, const std::string& url,
                                    const publish::PublishRequest& settings) {
  // Spark writes a batch's files before its log, so a later listing has them all.
  LACUNA_ASSIGN(std::optional<SparkFiles> committed,
                settings.plain_files ? std::optional<SparkFiles>() : ReadSparkSink(store, url));
  LACUNA_ASSIGN(publish::FoundFiles found,
                FindFiles(store, url, settings.plain_files || committed, settings.after_point));
  if (!committed && !IsS3(url)) LACUNA_TRY(LeaveOutSecondNames(found.files));
  if (!committed) return FolderFiles{std::move(found)};
  LACUNA_TRY(KeepCommitted(url, *std::move(committed), found.files));
  return FolderFiles{{std::move(found.files)}, true};
}

Status FindObjectsToPublish(Store& store, publish::PublishRequest& request,
                            const publish::Workspace& workspace) {
  if (request.base.native().find("://") != std::string::npos) {
    LACUNA_ASSIGN(request.base, NormalUrl(request.base.native()));
  }
  for (const Path& path : std::exchange(request.paths, {})) {
    std::string url = path.native();
    if (url.find("://") != std::string::npos) {
      LACUNA_ASSIGN(url, NormalUrl(url));
    }
    publish::FoundFiles found;
    if (IsS3(url)) {
      LACUNA_ASSIGN(found, FindObjects(store, url, request.plain_files, request.after_point));
      if (!request.base.empty()) LACUNA_TRY(NameBelow(request.base, found.files));
    } else if (request.inputs.empty()) {
      request.paths.emplace_back(url);
      continue;
    } else {
      const Path local = url;
      LACUNA_ASSIGN(found, publish::FindInputFiles({&local, 1}, request.base, request.after_point));
      if (!request.plain_files) LACUNA_TRY(publish::RefuseTableFormats(found));
    }
    for (const std::string& note : publish::NotesOn(found)) workspace.note(note);
    std::ranges::move(found.files, std::back_inserter(request.inputs));
    request.inputs_source += url + '\0';
  }
  return {};
}

}  // namespace lacuna::sync
