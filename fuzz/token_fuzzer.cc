#include "format/token.h"
#include "fuzzer.h"

void lacuna::Fuzz(std::string_view input) {
  using namespace format;
  if (const Result<VersionName> name = VersionName::Parse(input); name.ok()) {
    LACUNA_CHECK(name->ToString() == FoldCase(input));
    LACUNA_CHECK(Token::Parse(input).ok() == name->root.has_value());
  }
  if (CheckFileName(input).ok()) {
    const std::string path = "/" + std::string(input) + "/";
    LACUNA_CHECK(path.find("/../") == std::string::npos && path.find('\0') == std::string::npos);
  }
}
