#include "cli/client/snapshot.h"

#include <algorithm>
#include <cstdlib>
#include <format>
#include <set>

#include "format/token.h"
#include "host/json.h"

namespace lacuna::cli {
namespace {

// A variable holds only 128 KB, so a large snapshot goes on in further ones.
std::string SnapshotText() {
  std::string text;
  for (int number = 0;; ++number) {
    const char* part = std::getenv(std::format("LACUNA_SNAPSHOT_{}", number).c_str());
    if (part == nullptr) return text;
    text += part;
  }
}

}  // namespace

Result<std::vector<std::string>> WithSnapshot(std::vector<std::string> at, const Path& socket) {
  const std::string text = SnapshotText();
  if (text.empty()) return at;
  std::set<std::string> named;
  for (const std::string& name : at) {
    if (name == ":start") continue;  // It is for the tables that have no other name.
    const size_t end = name.find('@');
    if (end == 0 || end == std::string::npos) return at;  // It holds for all tables.
    named.insert(format::FoldCase(name.substr(0, end)));
  }
  const host::Json by_socket = host::Json::parse(text, nullptr, false);
  const auto is_snapshot = [](const host::Json& versions) {
    return versions.is_object() && std::ranges::all_of(versions, [](const host::Json& token) {
             return token.is_string() || token.is_null();
           });
  };
  if (!by_socket.is_object() || !std::ranges::all_of(by_socket, is_snapshot)) {
    return Fail(Code::kInvalid, Reason::kBadVersion,
                "LACUNA_SNAPSHOT_0 is not as Python's `host.snapshot` sets it; unset it");
  }
  std::error_code ignored;
  host::Json versions = by_socket.value("*", host::Json::object());  // It holds for every host.
  versions.update(by_socket.value(std::filesystem::weakly_canonical(socket, ignored).native(),
                                  host::Json::object()));
  for (const auto& [table, token] : versions.items()) {
    if (named.contains(table)) continue;
    if (token.is_null()) {
      return Fail(Code::kInvalid, Reason::kBadVersion,
                  "the program that started this one had two snapshots of '{}' open; start it with "
                  "Python's `subprocess` inside one of them, or give --at",
                  table);
    }
    at.push_back(token);
  }
  return at;
}

}  // namespace lacuna::cli
