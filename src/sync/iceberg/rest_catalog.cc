#include "sync/iceberg/rest_catalog.h"

#include <cstdlib>
#include <ranges>
#include <utility>

#include "base/text.h"
#include "net/percent.h"
#include "sync/iceberg/metadata.h"
#include "sync/metadata_json.h"
#include "sync/store/web.h"

namespace lacuna::sync {
namespace {

using Json = nlohmann::json;
using net::PercentEncode;

std::string Setting(const char* variable, std::string_view otherwise = "") {
  const char* value = std::getenv(variable);
  return std::string(value == nullptr || *value == '\0' ? otherwise : value);
}

Status CheckUrl(std::string_view url, std::string_view what) {
  if ((url.starts_with("http://") || url.starts_with("https://")) &&
      url.find_first_of("@?#") == url.npos) {
    return {};
  }
  return Fail(Code::kInvalid, Reason::kBadSource,
              "{} takes an address such as https://HOST/PATH; give credentials in ICEBERG_TOKEN or "
              "ICEBERG_CREDENTIAL",
              what);
}

std::string WithVersion(std::string url) {
  url.erase(url.find_last_not_of('/') + 1);
  return url.ends_with("/v1") ? url : url + "/v1";
}

// None of the server's words are passed on, since they can quote a token.
Result<Json> Ask(const WebRequest& request) {
  LACUNA_ASSIGN(const WebReply reply, CallWeb(request));
  const std::string url = Printable(request.url);
  if (reply.status == 404) {
    return Fail(Code::kNotFound, Reason::kSourceMissing,
                "the Iceberg catalog has no {}; check its address, the warehouse and the table's "
                "name",
                url);
  }
  const bool bad_credential = reply.status == 400 && !request.form.empty();
  if (reply.status == 401 || reply.status == 403 || reply.status == 419 || bad_credential) {
    return Fail(Code::kDenied, Reason::kSourceDenied,
                "the Iceberg catalog refuses {} (HTTP {}); check ICEBERG_TOKEN, or "
                "ICEBERG_CREDENTIAL and ICEBERG_SCOPE",
                url, reply.status);
  }
  Json json = ParseMetadataOrNull(reply.body);
  if (reply.status == 200 && json.is_object()) return json;
  return Fail(reply.status == 400 ? Code::kInvalid : Code::kUnavailable, Reason::kSourceUnreachable,
              "{} does not answer as an Iceberg catalog (HTTP {}); check its address and "
              "--iceberg-warehouse, or try again",
              url, reply.status);
}

}  // namespace

Result<std::shared_ptr<RestCatalog>> RestCatalog::Make(std::string url, std::string warehouse) {
  LACUNA_TRY(CheckUrl(url, "--iceberg-catalog"));
  auto catalog = std::make_shared<RestCatalog>();
  catalog->url_ = WithVersion(std::move(url));
  catalog->warehouse_ = std::move(warehouse);
  catalog->token_ = Setting("ICEBERG_TOKEN");
  return catalog;
}

Status RestCatalog::SignIn() {
  const std::string url = Setting("ICEBERG_OAUTH_URL", url_ + "/oauth/tokens");
  LACUNA_TRY(CheckUrl(url, "ICEBERG_OAUTH_URL"));
  const std::string credential = Setting("ICEBERG_CREDENTIAL");
  const size_t colon = credential.find(':');
  std::string form = std::format("grant_type=client_credentials&scope={}&client_secret={}",
                                 PercentEncode(Setting("ICEBERG_SCOPE", "catalog")),
                                 PercentEncode(credential.substr(colon + 1)));
  if (colon != credential.npos) form += "&client_id=" + PercentEncode(credential.substr(0, colon));
  LACUNA_ASSIGN(const Json reply, Ask({.url = url, .form = form}));
  token_ = reply.at("access_token");
  return {};
}

// A token may have expired since it was last used.
Result<Json> RestCatalog::Get(const std::string& url) {
  const bool can_sign_in = !Setting("ICEBERG_CREDENTIAL").empty();
  if (!token_.empty() || !can_sign_in) {
    Result<Json> reply = Ask({url, token_});
    if (reply.ok() || reply.error().code != Code::kDenied || !can_sign_in) return reply;
  }
  LACUNA_TRY(SignIn());
  return Ask({url, token_});
}

Status RestCatalog::Configure() {
  const std::string query = warehouse_.empty() ? "" : "?warehouse=" + PercentEncode(warehouse_);
  LACUNA_ASSIGN(const Json reply, Get(url_ + "/config" + query));
  Json settings = Json::object();
  for (const char* part : {"defaults", "overrides"}) {
    if (const Json given = reply.value(part, Json()); given.is_object()) settings.update(given);
  }
  // The catalog has escaped both.
  separator_ = settings.value("namespace-separator", "%1F");
  const std::string prefix = settings.value("prefix", "");
  // The user's token goes to no other server than the one that was named.
  const std::string server = url_.substr(0, url_.find('/', url_.find("//") + 2) + 1);
  const std::string moved = WithVersion(reply.value("/overrides/uri"_json_pointer, url_));
  namespaces_url_ = std::format("{}/{}{}namespaces/", moved.starts_with(server) ? moved : url_,
                                prefix, prefix.empty() || prefix.ends_with('/') ? "" : "/");
  return {};
}

Result<IcebergMetadata> RestCatalog::Load(std::string_view table) {
  const size_t dot = table.rfind('.');
  if (dot == table.npos || table.find('/') != table.npos || table.starts_with('.') ||
      table.ends_with('.')) {
    return Fail(Code::kInvalid, Reason::kBadSource,
                "with --iceberg-catalog, give the source as NAMESPACE.TABLE");
  }
  IcebergMetadata metadata{.may_have_moved = false};
  LACUNA_TRY(CatchBadMetadata("the answer of " + url_, [&]() -> Status {
    if (namespaces_url_.empty()) LACUNA_TRY(Configure());
    std::string space;
    for (const auto part : std::views::split(table.substr(0, dot), '.')) {
      space += (space.empty() ? "" : separator_) + PercentEncode({part.begin(), part.end()});
    }
    Result<Json> reply =
        Get(namespaces_url_ + space + "/tables/" + PercentEncode(table.substr(dot + 1)));
    if (!reply.ok()) {
      namespaces_url_.clear();  // The warehouse may have been made again, with another prefix.
      return reply.error();
    }
    LACUNA_ASSIGN(metadata.url, NormalUrl(reply->at("metadata-location").get<std::string>()));
    metadata.json = std::move(reply->at("metadata"));
    return {};
  }));
  return metadata;
}

}  // namespace lacuna::sync
