// JSON for the types that messages are made of. For source files that define a message.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

#include "base/hash.h"
#include "base/result.h"
#include "format/token.h"
#include "net/runs.h"

// NOLINTBEGIN(readability-identifier-naming): the library chooses these names.
template <>
struct nlohmann::adl_serializer<lacuna::Digest> {
  static void to_json(json& out, const lacuna::Digest& digest) { out = digest.Hex(); }
  static void from_json(const json& in, lacuna::Digest& digest) {
    const auto parsed = lacuna::Digest::FromHex(in.get<std::string>());
    if (!parsed) throw std::invalid_argument("a digest must be 64 lower-case hex digits");
    digest = *parsed;
  }
};

template <>
struct nlohmann::adl_serializer<lacuna::format::Token> {
  static void to_json(json& out, const lacuna::format::Token& token) { out = token.ToString(); }
  static void from_json(const json& in, lacuna::format::Token& token) {
    auto parsed = lacuna::format::Token::Parse(in.get<std::string>());
    if (!parsed) throw std::invalid_argument(parsed.error().message);
    token = *std::move(parsed);
  }
};

template <typename T>
struct nlohmann::adl_serializer<std::optional<T>> {
  static void to_json(json& out, const std::optional<T>& value) {
    out = value ? json(*value) : json(nullptr);
  }
  static void from_json(const json& in, std::optional<T>& value) {
    value = in.is_null() ? std::nullopt : std::optional<T>(in.get<T>());
  }
};
// NOLINTEND(readability-identifier-naming)

// Defines a type's JSON. The fields of `required`, a list in brackets, are always there. The others
// came in a later release: they are written only where they differ from their defaults, since a
// compare-and-set compares text, and take those defaults when absent.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define LACUNA_UNBRACKET(...) __VA_ARGS__
#define LACUNA_EACH(...) NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(__VA_ARGS__))
#define LACUNA_TO_IF_SET(field) \
  if (nlohmann_json_t.field != nlohmann_json_default_obj.field) NLOHMANN_JSON_TO(field)
#define LACUNA_GROWN_JSON(Type, required, ...)                                          \
  inline void to_json(nlohmann::json& nlohmann_json_j, const Type& nlohmann_json_t) {   \
    const Type nlohmann_json_default_obj{};                                             \
    LACUNA_EACH(NLOHMANN_JSON_TO, LACUNA_UNBRACKET required)                            \
    LACUNA_EACH(LACUNA_TO_IF_SET, __VA_ARGS__)                                          \
  }                                                                                     \
  inline void from_json(const nlohmann::json& nlohmann_json_j, Type& nlohmann_json_t) { \
    const Type nlohmann_json_default_obj{};                                             \
    LACUNA_EACH(NLOHMANN_JSON_FROM, LACUNA_UNBRACKET required)                          \
    LACUNA_EACH(NLOHMANN_JSON_FROM_WITH_DEFAULT, __VA_ARGS__)                           \
  }
// NOLINTEND(bugprone-macro-parentheses)

namespace lacuna::net {

// NOLINTBEGIN(readability-identifier-naming): the library chooses these names.
void to_json(nlohmann::json& out, const Run& run);
void from_json(const nlohmann::json& in, Run& run);
struct Labels;
void to_json(nlohmann::json& out, const Labels& labels);
void from_json(const nlohmann::json& in, Labels& labels);
// NOLINTEND(readability-identifier-naming)

// Deterministic: equal messages give equal bytes.
template <typename Message>
std::string ToJson(const Message& message) {
  return nlohmann::json(message).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

// Throws unless `text` is an object whose numbers are all whole. The library would otherwise cast
// 0.9 or 7e92 to an integer.
nlohmann::json ParseMessage(std::string_view text);

template <typename Message>
Result<Message> FromJson(std::string_view text) {
  try {
    return ParseMessage(text).get<Message>();
  } catch (const std::exception& error) {
    return Fail(Code::kInvalid, Reason::kBadMessage, "can't read the message: {:.300}",
                error.what());
  }
}

}  // namespace lacuna::net
