// Tells which of several servers keep stalling, from rounds in which all are asked at once.
#pragma once

#include <bitset>
#include <map>
#include <optional>
#include <string>

#include "base/clock.h"

namespace lacuna::origin {

// An answer is late if it took far longer than that server's quickest, and the others' answers did
// not. So a server is not blamed for being far away, or for a stall of the one who asks. Not
// thread-safe.
class Punctuality {
 public:
  // By server: how long it took to answer, or to time out.
  using Round = std::map<std::string, Duration>;

  // A server that is left out, as one that refuses connections should be, starts afresh.
  void Note(const Round& round);
  // Half of its last answers were late. That ends only once hardly any are.
  bool IsSlow(const std::string& server) const;
  // It has answered in each of the last few rounds, and in time.
  bool IsPrompt(const std::string& server) const;
  // Most servers have mostly answered about as fast as they can. An asker whose own link loses
  // packets finds that they don't, and should blame nobody.
  bool MostAreSteady() const;
  // The nearest server, if it is steady, and nearer than this one by the way between two sites.
  std::optional<std::string> Nearer(const std::string& server) const;

 private:
  static constexpr size_t kRounds = 8;

  struct Conduct {
    Duration quickest = Duration::max();
    std::bitset<kRounds> late;
    std::bitset<kRounds> delayed;  // Whatever the others took.
    size_t rounds = 0;
    bool slow = false;
  };

  std::map<std::string, Conduct> servers_;
};

}  // namespace lacuna::origin
