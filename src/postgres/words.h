// SQL text cut into words, so that nothing inside a string or a comment is mistaken for SQL.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace lacuna::postgres {

struct Word {
  enum class Kind : uint8_t { kName, kQuotedName, kString, kNumber, kParameter, kSymbol };

  Kind kind = Kind::kSymbol;
  std::string_view text;  // as written, in the caller's SQL

  // Whether it is this keyword, which is given in lower case, or this symbol.
  bool Is(std::string_view keyword) const;
  // Without its quotes. A name that has none is in lower case.
  std::string Meaning() const;
};

using Words = std::span<const Word>;

// Any text will do. What is not SQL is left for the host to reject.
std::vector<Word> CutIntoWords(std::string_view sql);
// Takes the first statement off `sql`, up to a semicolon. Empty ones are skipped, so an empty
// result is the end. It needs no memory, however long the text.
std::string_view TakeStatement(std::string_view& sql);
// From the first word's start to the last one's end.
std::string_view TextOf(Words words);

// Reads words from the left.
class WordReader {
 public:
  explicit WordReader(Words words) : rest_(words) {}

  // Takes the keywords in `phrase`, which spaces separate, if they all come next.
  bool Take(std::string_view phrase);
  // The next word's meaning, or nothing at the end.
  std::string Next();
  Words rest() const { return rest_; }

 private:
  Words rest_;
};

std::string SqlString(std::string_view text);

}  // namespace lacuna::postgres
