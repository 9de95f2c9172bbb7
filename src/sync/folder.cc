#include "sync/folder.h"

#include <algorithm>
#include <iterator>

#include "base/hash.h"
#include "base/parallel.h"
#include "base/text.h"
#include "publish/input/table_formats.h"

namespace lacuna::sync {
namespace {

constexpr uint64_t kParquetBytesMin = 12;

// A listing shows the tables below a folder, but not the one that the folder is in. A reader may be
// allowed its own prefix alone.
Status RefuseTableFormatsAbove(Store& store, std::string_view url) {
  std::vector<ListRequest> probes;
  for (size_t end = url.rfind('/'); end >= kS3Scheme.size(); end = url.rfind('/', end - 1)) {
    const std::string folder(url.substr(0, end));
    for (const char* sign : {"/_delta_log", "/.hoodie", "/schema"}) {
      probes.push_back({.folder = folder + sign, .first_page_only = true});
    }
    probes.push_back({folder + "/metadata"});
  }
  return ParallelFor(probes.size(), store.jobs(), [&](size_t i) -> Status {
    const Result<std::vector<Object>> found = store.List(probes[i]);
    if (!found.ok()) return found.error().code == Code::kDenied ? Status() : found.error();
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

// With `if_parquet`, only its first bytes can tell whether to take it.
publish::InputFile InputOf(Store& store, const Object& object, std::string_view name,
                           bool if_parquet) {
  const auto fetch = [&store, object, if_parquet]() -> Result<publish::FetchedFile> {
    LACUNA_ASSIGN(publish::FetchedFile fetched, store.Fetch(object));
    LACUNA_ASSIGN(const bool taken, if_parquet ? publish::StartsAsParquet(*fetched.file) : true);
    if (!taken) fetched.file.reset();
    return fetched;
  };
  return {object.url, object.url, std::string(name), {FastHash(object.tag), object.size}, fetch};
}

Status AddFolder(Store& store, const std::string& url, const std::vector<std::string>& landmarks,
                 bool plain_files, publish::FoundFiles& found) {
  LACUNA_ASSIGN(const std::vector<Object> listing,
                store.List({.folder = url, .deep = true, .landmarks = landmarks}));
  const size_t before = found.files.size();
  for (const Object& object : listing) {
    if (!plain_files) LACUNA_TRY(publish::RefuseSignOfTableFormat(object.url));
    const std::string_view name = std::string_view(object.url).substr(url.size() + 1);
    const bool named = publish::IsNamedAsParquet(object.base_name());
    const bool bare = !Path(object.base_name()).has_extension() && object.size >= kParquetBytesMin;
    if (IsHidden(name)) {
      if (named) found.hidden.emplace_back(object.url);
    } else if (named || bare) {
      found.files.push_back(InputOf(store, object, name, !named));
    } else {
      found.ignored.emplace_back(object.url);
    }
  }
  if (found.files.size() > before) return {};
  return Fail(Code::kInvalid, Reason::kNoFiles, "there is no Parquet file in {}", Printable(url));
}

Result<publish::FoundFiles> FindObjects(Store& store, const std::string& url,
                                        const std::vector<std::string>& landmarks,
                                        bool plain_files) {
  publish::FoundFiles found;
  const bool has_key = url.find('/', kS3Scheme.size()) != std::string::npos;
  const Result<Object> one = has_key ? store.Stat(url) : Result<Object>(Error());
  if (one.ok()) {
    found.files.push_back(InputOf(store, *one, one->base_name(), false));
  } else {
    LACUNA_TRY(AddFolder(store, url, landmarks, plain_files, found));
  }
  if (!plain_files) {
    LACUNA_TRY(publish::RefuseSignOfTableFormat(url));
    LACUNA_TRY(RefuseTableFormatsAbove(store, url));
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
    file.name = file.path.native().substr(top.size() + 1);
  }
  return {};
}

}  // namespace

Result<publish::FoundFiles> FindPlainFiles(Store& store, const std::string& url,
                                           const std::vector<std::string>& landmarks) {
  if (IsS3(url)) return FindObjects(store, url, landmarks, false);
  const Path path = url;
  LACUNA_ASSIGN(publish::FoundFiles found, publish::FindInputFiles({&path, 1}, {}));
  publish::TableFormatGuard guard;
  for (const publish::InputFile& file : found.files) LACUNA_TRY(guard.Check(file.absolute_path));
  return found;
}

Status FindObjectsToPublish(Store& store, publish::PublishRequest& request,
                            const publish::Workspace& workspace) {
  for (const Path& path : std::exchange(request.paths, {})) {
    if (path.native().find("://") == std::string::npos) {
      request.paths.push_back(path);
      continue;
    }
    LACUNA_ASSIGN(const std::string url, NormalUrl(path.native()));
    if (!IsS3(url)) {
      request.paths.emplace_back(url);
      continue;
    }
    LACUNA_ASSIGN(publish::FoundFiles found, FindObjects(store, url, {}, request.plain_files));
    if (!request.base.empty()) LACUNA_TRY(NameBelow(request.base, found.files));
    for (const std::string& note : publish::NotesOn(found)) workspace.note(note);
    std::ranges::move(found.files, std::back_inserter(request.inputs));
    request.inputs_source += url + '\0';
  }
  return {};
}

}  // namespace lacuna::sync
