#include "sync/iceberg/committed.h"

#include <algorithm>
#include <charconv>
#include <chrono>
#include <map>
#include <thread>
#include <vector>

#include "base/text.h"
#include "publish/input/table_formats.h"
#include "sync/iceberg/rest_catalog.h"

namespace lacuna::sync {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kHintName = "version-hint.text";
constexpr std::string_view kXTableKey = "XTABLE_METADATA";
// How long a commit that is under way gets to reach the hint.
constexpr auto kHintDelayMax = std::chrono::seconds(1);

// A table without a catalog commits by renaming a file to v7.metadata.json. A catalog's writer
// makes 00007-UUID.metadata.json first, and then tries to commit it.
enum class Naming : uint8_t { kRenamed, kCatalog, kOther };

struct Name {
  explicit Name(std::string_view url) {
    std::string_view name = url.substr(url.rfind('/') + 1);
    const bool renamed = name.starts_with('v');
    name.remove_prefix(renamed ? 1 : 0);
    const auto [end, error] = std::from_chars(name.begin(), name.end(), number);
    if (error != std::errc() || end == name.end() || (*end != '-' && *end != '.')) return;
    naming = renamed && *end == '.' ? Naming::kRenamed : Naming::kCatalog;
  }

  Naming naming = Naming::kOther;
  uint64_t number = 0;
};

// A table's `metadata` folder. Its methods throw if a file is malformed.
class Folder {
 public:
  Folder(Store& store, std::string url, const std::vector<Object>& listing)
      : store_(store), url_(std::move(url)) {
    for (const Object& object : listing) {
      if (!IsMetadataFile(object.url) || object.base_name().starts_with('.')) continue;
      const Name name(object.url);
      files_[name.naming][name.number].push_back(object);
    }
  }

  Result<IcebergMetadata> FollowHint(const std::string& hint) {
    LACUNA_ASSIGN(const Object file, Hinted(hint));
    LACUNA_ASSIGN(IcebergMetadata hinted, ReadMetadataFile(store_, file));
    for (const Object& newest : Newest()) {
      if (newest.url == file.url) continue;
      LACUNA_ASSIGN(const IcebergMetadata other, ReadMetadataFile(store_, newest));
      if (!Outdates(other, hinted)) continue;
      return Ambiguous(std::format("has a {} that leads to {}, but was written on until {}",
                                   kHintName, file.base_name(), newest.base_name()));
    }
    return hinted;
  }

  // A writer that lost a race leaves a second file of one number, and a table that was dropped and
  // made again leaves files of two tables.
  Result<IcebergMetadata> Guess() {
    const std::vector<Object> newest = Newest();
    if (newest.empty()) return Ambiguous("has no .metadata.json file");
    if (newest.size() > 1) {
      return Ambiguous(std::format("has both {} and {} as its last", newest[0].base_name(),
                                   newest[1].base_name()));
    }
    LACUNA_ASSIGN(IcebergMetadata guessed, ReadMetadataFile(store_, newest.front()));
    const auto& numbered = files_.begin()->second;
    for (const auto& [number, files] : numbered) {
      if (number != numbered.begin()->first && files.size() == 1) continue;
      for (const Object& file : files) {
        LACUNA_ASSIGN(const IcebergMetadata other, ReadMetadataFile(store_, file));
        if (AreOneTable(other, guessed)) continue;
        return Ambiguous(std::format("has files of two tables, {} and {}", file.base_name(),
                                     newest.front().base_name()));
      }
    }
    return guessed;
  }

  // Whether its newest files were made from a Delta log, by UniForm or XTable.
  Result<bool> FollowsDelta() const {
    for (const Object& file : Newest()) {
      LACUNA_ASSIGN(const IcebergMetadata metadata, ReadMetadataFile(store_, file));
      const Json properties = metadata.json.value("properties", Json::object());
      const Json snapshots = metadata.json.value("snapshots", Json::array());
      const Json summary = snapshots.empty() ? Json() : snapshots.back().value("summary", Json());
      if (!properties.contains("delta-version") && !properties.contains(kXTableKey) &&
          !summary.contains(kXTableKey))
        return false;
    }
    return true;
  }

  Error NoHint() const {
    const std::vector<Object> newest = Newest();
    Error error = Ambiguous(std::format(
        "has {}, but no {}", newest.empty() ? "manifests" : newest[0].base_name(), kHintName));
    error.message +=
        ". To take the highest number, which may be stale or never committed, add "
        "--guess-metadata";
    return error;
  }

 private:
  static bool AreOneTable(const IcebergMetadata& one, const IcebergMetadata& other) {
    return one.json.value("table-uuid", "") == other.json.value("table-uuid", "");
  }

  // A later file may be a commit that failed, or one that the hint was never told of.
  static bool Outdates(const IcebergMetadata& other, const IcebergMetadata& hinted) {
    const int64_t hinted_at = hinted.json.at("last-updated-ms");
    const int64_t other_at = other.json.at("last-updated-ms");
    return other_at > hinted_at ||
           (other_at == hinted_at && Name(other.url).number > Name(hinted.url).number);
  }

  // The hint is a number or a file's name, and is written after the commit. So a renamed file that
  // follows the hinted one has been committed too.
  Result<Object> Hinted(const std::string& text) {
    const bool is_number = !text.empty() && text.find_first_not_of("0123456789") == text.npos;
    const Name name((is_number ? "v" : "") + text + ".");
    if (name.naming == Naming::kRenamed && files_.contains(name.naming)) {
      const auto& renamed = files_[name.naming];
      uint64_t number = name.number;
      while (renamed.contains(number + 1)) ++number;
      const auto found = renamed.find(number);
      if (found != renamed.end() && found->second.size() == 1) return found->second.front();
    }
    std::vector<Object> found;
    for (const auto& [naming, numbered] : files_) {
      for (const auto& [number, files] : numbered) {
        for (const Object& file : files) {
          const bool numbered_so = is_number && naming != Naming::kOther && number == name.number;
          const std::string_view base = file.base_name();
          if (numbered_so || base == text || base.starts_with(text + ".")) found.push_back(file);
        }
      }
    }
    if (found.size() == 1) return found.front();
    return Ambiguous(std::format("has a {} that says '{}', and {} of that name", kHintName,
                                 text.substr(0, 100), Count(found.size(), "file")));
  }

  // Of each way of naming.
  std::vector<Object> Newest() const {
    std::vector<Object> newest;
    for (const auto& [naming, numbered] : files_) {
      const std::vector<Object>& last = numbered.rbegin()->second;
      newest.insert(newest.end(), last.begin(), last.end());
    }
    return newest;
  }

  Error Ambiguous(std::string_view cause) const {
    return Fail(Code::kInvalid, Reason::kAmbiguousSource,
                "{} {}, and only the Iceberg table's catalog knows what was committed. Give the "
                "table's name with --iceberg-catalog, or the .metadata.json file that the catalog "
                "names",
                Printable(url_), Printable(cause));
  }

  Store& store_;
  const std::string url_;
  std::map<Naming, std::map<uint64_t, std::vector<Object>>> files_;
};

Result<std::string> ReadHint(Store& store, const std::string& url) {
  LACUNA_ASSIGN(const Object hint, store.Stat(std::format("{}/{}", url, kHintName)));
  LACUNA_ASSIGN(const std::string bytes, store.Read(hint));
  std::string text = DecodeTextFile(bytes);
  text.erase(text.find_last_not_of(" \t\n") + 1).erase(0, text.find_first_not_of(" \t\n"));
  return text;
}

// A hint is written after the file that it names, so only a later listing is sure to have that.
Result<IcebergMetadata> FollowHint(Store& store, const std::string& url) {
  LACUNA_ASSIGN(const std::string hint, ReadHint(store, url));
  LACUNA_ASSIGN(const std::vector<Object> listing, store.List({url}));
  Result<IcebergMetadata> hinted = Folder(store, url, listing).FollowHint(hint);
  if (hinted.ok() || hinted.error().reason != Reason::kAmbiguousSource) return hinted;
  std::this_thread::sleep_for(kHintDelayMax);
  LACUNA_ASSIGN(const std::string later, ReadHint(store, url));
  if (later == hint) return hinted;
  return Fail(Code::kConflict, Reason::kSourceChanged,
              "{}/{} keeps falling behind the table's commits; give the table's name with "
              "--iceberg-catalog",
              Printable(url), kHintName);
}

Result<IcebergMetadata> Choose(Store& store, const std::string& url,
                               const std::vector<Object>& listing, bool guess) {
  if (std::ranges::count(listing, kHintName, &Object::base_name) > 0) return FollowHint(store, url);
  Folder folder(store, url, listing);
  return guess ? folder.Guess() : folder.NoHint();
}

}  // namespace

Status RefuseIcebergBesideDelta(Store& store, const std::string& source) {
  const std::string url = source + "/metadata";
  LACUNA_ASSIGN(const std::vector<Object> listing, store.List({url}));
  if (std::ranges::none_of(listing, publish::IsIcebergSign, &Object::base_name)) return {};
  return CatchBadMetadata(url, [&]() -> Status {
    LACUNA_ASSIGN(const bool follows, Folder(store, url, listing).FollowsDelta());
    if (follows) return {};
    return Fail(
        Code::kInvalid, Reason::kAmbiguousSource,
        "{0} has both a Delta log and Iceberg's metadata, and one of them may be left over. "
        "For Delta, give {0}/_delta_log. For Iceberg, give the table's name with "
        "--iceberg-catalog, or a .metadata.json file",
        Printable(source));
  });
}

bool IsMetadataFile(std::string_view url) {
  return url.ends_with(".metadata.json") || url.ends_with(".metadata.json.gz");
}

Result<std::optional<IcebergMetadata>> FindCommitted(Store& store, const std::string& source,
                                                     const IcebergOptions& options) {
  std::optional<IcebergMetadata> metadata;
  if (options.catalog) {
    LACUNA_ASSIGN(metadata, options.catalog->Load(source));
    return metadata;
  }
  if (IsMetadataFile(source)) {
    LACUNA_ASSIGN(const Object file, store.Stat(source));
    LACUNA_ASSIGN(metadata, ReadMetadataFile(store, file));
    return metadata;
  }
  const std::string url = source + "/metadata";
  LACUNA_ASSIGN(const std::vector<Object> listing, store.List({url}));
  if (std::ranges::none_of(listing, publish::IsIcebergSign, &Object::base_name)) return metadata;
  LACUNA_TRY(CatchBadMetadata(url, [&]() -> Status {
    LACUNA_ASSIGN(metadata, Choose(store, url, listing, options.guess));
    return {};
  }));
  return metadata;
}

}  // namespace lacuna::sync
