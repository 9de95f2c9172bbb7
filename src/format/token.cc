#include "format/token.h"

#include <algorithm>
#include <charconv>
#include <format>
#include <ranges>

#include "base/text.h"
#include "format/instant.h"

namespace lacuna::format {
namespace {

constexpr size_t kQuotedBytesMax = 200;

std::string Quoted(std::string_view text) {
  return std::format("'{}{}'", Printable(text.substr(0, kQuotedBytesMax)),
                     text.size() > kQuotedBytesMax ? "..." : "");
}

bool IsDigit(char c) { return c >= '0' && c <= '9'; }
bool IsNameCharacter(char c) { return (c >= 'a' && c <= 'z') || c == '_' || IsDigit(c); }

std::optional<uint64_t> ParseVersionNumber(std::string_view text) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end() || text.starts_with('0')) return std::nullopt;
  if (number > kVersionNumberMax) return std::nullopt;
  return number;
}

}  // namespace

Status CheckTableName(std::string_view name) {
  if (name.empty() || name.size() > kTableNameBytesMax || IsDigit(name.front()) ||
      !std::ranges::all_of(name, IsNameCharacter)) {
    return Fail(Code::kInvalid, Reason::kBadTableName,
                "{} can't name a table: use 1 to {} lower-case letters, digits and underscores, "
                "not starting with a digit",
                Quoted(name), kTableNameBytesMax);
  }
  return {};
}

Status CheckFileName(std::string_view name) {
  const auto refuse = [&](std::string_view cause) {
    return Fail(Code::kInvalid, Reason::kBadFileName,
                "{} can't name a file, as it {}; rename the file", Quoted(name), cause);
  };
  if (name.empty()) return refuse("is empty");
  if (name.size() > kFileNameBytesMax) {
    return refuse(std::format("is longer than {} bytes", kFileNameBytesMax));
  }
  if (Printable(name) != name) return refuse("has a control character or is not UTF-8");
  for (const auto piece : std::views::split(name, '/')) {
    const std::string_view part(piece.begin(), piece.end());
    if (part.empty() || part == "." || part == "..") return refuse("is not a plain relative path");
  }
  return {};
}

Status CheckTagName(std::string_view name) {
  const auto allowed = [](char c) { return IsNameCharacter(c) || c == '.' || c == '-'; };
  if (name.empty() || name.size() > kTagBytesMax || name.front() < 'a' || name.front() > 'z' ||
      !std::ranges::all_of(name, allowed)) {
    return Fail(Code::kInvalid, Reason::kBadTag,
                "{} can't be a tag: use 1 to {} letters, digits, '_', '.' and '-', starting with a "
                "letter",
                Quoted(name), kTagBytesMax);
  }
  return {};
}

std::string FoldCase(std::string_view name) { return ToLower(name); }

Result<Token> Token::Parse(std::string_view text) {
  LACUNA_ASSIGN(const VersionName name, VersionName::Parse(text));
  if (std::optional<Token> token = name.token()) return *std::move(token);
  return Fail(Code::kInvalid, Reason::kBadVersion,
              "{} is not a whole token: it lacks '-' and the root's 64 hex digits", Quoted(text));
}

std::string Token::ToString() const { return VersionName{table, number, root}.ToString(); }

Result<VersionName> VersionName::Parse(std::string_view text) {
  const auto refuse = [&](std::string_view advice) {
    return Fail(Code::kInvalid, Reason::kBadVersion, "{} is not a version: {}", Quoted(text),
                advice);
  };
  const size_t at = text.find('@');
  if (at == std::string_view::npos)
    return refuse("give TABLE@NUMBER, TABLE@TAG, TABLE@TIME, or a token from `lacuna log`");
  std::string table = FoldCase(text.substr(0, at));
  LACUNA_TRY(CheckTableName(table));

  const std::string_view rest = text.substr(at + 1);
  // On a shared host, a pin's name starts with its user's login and a slash.
  if (rest.find('/') != std::string_view::npos) {
    return VersionName{.table = std::move(table), .tag = FoldCase(rest)};
  }
  if (LooksLikeInstant(rest)) {
    LACUNA_ASSIGN(const int64_t time_ms, ParseInstant(rest));
    return VersionName{.table = std::move(table), .time_ms = time_ms};
  }
  if (std::string tag = FoldCase(rest); CheckTagName(tag).ok()) {
    return VersionName{.table = std::move(table), .tag = std::move(tag)};
  }
  const size_t dash = rest.find('-');
  const std::optional<uint64_t> number = ParseVersionNumber(rest.substr(0, dash));
  if (!number) return refuse("after '@' comes a version number (1 or more), a tag or a time");
  if (dash == std::string_view::npos) return VersionName{std::move(table), *number, std::nullopt};

  const std::optional<Digest> root = Digest::FromHex(rest.substr(dash + 1));
  if (!root) return refuse("a token ends in 64 hex digits; copy all of it, or give TABLE@NUMBER");
  return VersionName{std::move(table), *number, root};
}

std::string VersionName::ToString() const {
  if (number == 0) return std::format("{}@{}", table, time_ms ? FormatInstant(*time_ms) : tag);
  return std::format("{}@{}{}", table, number, root ? "-" + root->Hex() : "");
}

std::optional<Token> VersionName::token() const {
  if (!root) return std::nullopt;
  return Token{table, number, *root};
}

}  // namespace lacuna::format
