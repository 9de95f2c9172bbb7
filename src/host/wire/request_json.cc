#include "host/wire/request_json.h"

#include <string>
#include <utility>
#include <vector>

#include "host/wire/json_outline.h"
#include "host/wire/request.h"

namespace lacuna::host {
namespace {

// Copying and printing JSON recurse, so depth must be bounded where it comes in.
constexpr size_t kJsonDepthMax = 16;
constexpr size_t kValuesMax = 20'000;

Error TooDeep() { return BadRequest("the request nests deeper than {} levels", kJsonDepthMax); }

// JSON text has no binary values, so that type is free to hold a number's digits.
class Builder final : public Json::json_sax_t {
 public:
  static Result<Json> Parse(std::string_view text, bool is_params) {
    Builder builder(is_params);
    if (Json::sax_parse(text, &builder)) return std::move(builder.root_);
    return builder.failure_.error();
  }

  bool null() override { return Add(nullptr); }
  bool boolean(bool value) override { return Add(value); }
  bool number_integer(int64_t value) override { return Add(value); }
  bool number_unsigned(uint64_t value) override { return Add(value); }
  bool number_float(double value, const std::string& text) override {
    return Add(is_params_ ? Json::binary({text.begin(), text.end()}) : Json(value));
  }
  bool string(std::string& value) override { return Add(std::move(value)); }
  bool binary(binary_t& /*value*/) override { return false; }
  bool start_object(size_t /*size*/) override { return Open(Json::object()); }
  bool start_array(size_t /*size*/) override { return Open(Json::array()); }
  bool end_object() override { return end_array(); }
  bool end_array() override {
    open_.pop_back();
    return true;
  }
  bool key(std::string& name) override {
    key_ = std::move(name);
    return true;
  }
  bool parse_error(size_t /*position*/, const std::string& /*token*/,
                   const Json::exception& error) override {
    failure_ = BadRequest("{} is not JSON: {:.300}", is_params_ ? "'params'" : "the request",
                          error.what());
    return false;
  }

 private:
  explicit Builder(bool is_params) : is_params_(is_params) {}

  Json& Place(Json value) {
    if (open_.empty()) return root_ = std::move(value);
    Json& parent = *open_.back();
    return (parent.is_array() ? parent.emplace_back() : parent[key_]) = std::move(value);
  }
  bool Add(Json value) {
    Place(std::move(value));
    return true;
  }
  bool Open(Json container) {
    open_.push_back(&Place(std::move(container)));
    if (open_.size() <= kJsonDepthMax + 1) return true;
    failure_ = TooDeep();
    return false;
  }

  const bool is_params_;
  Json root_;
  std::vector<Json*> open_;
  std::string key_;
  Status failure_;
};

}  // namespace

Result<Json> ParseParams(std::string_view text) { return Builder::Parse(text, /*is_params=*/true); }

Result<Json> ParseRequestJson(std::string_view text) {
  const JsonOutline outline = OutlineRequest(text);
  if (outline.depth > kJsonDepthMax + 1) return TooDeep();
  if (outline.values > kValuesMax) {
    return Fail(Code::kInvalid, Reason::kTooLarge,
                "the request has over {} values besides its 'params'; send fewer", kValuesMax);
  }
  std::string rest;
  if (!outline.params.empty()) {
    const auto start = static_cast<size_t>(outline.params.data() - text.data());
    text = rest.append(text, 0, start).append("null").append(text, start + outline.params.size());
  }
  LACUNA_ASSIGN(Json request, Builder::Parse(text, /*is_params=*/false));
  if (!request.is_object()) return BadRequest("the request must be a JSON object");
  if (request.contains("params") && request["params"].is_structured()) {
    return BadRequest("write the key 'params' once, and without escapes");
  }
  if (!outline.params.empty()) request["params"] = outline.params;
  return request;
}

std::optional<std::string_view> WrittenNumber(const Json& value) {
  if (!value.is_binary()) return std::nullopt;
  const auto& digits = value.get_binary();
  return std::string_view(reinterpret_cast<const char*>(digits.data()), digits.size());
}

}  // namespace lacuna::host
