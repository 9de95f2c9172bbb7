// This host's pins as names of versions: looking one up, and what a fetch writes into one.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "format/token.h"
#include "host/freshness/heads.h"
#include "host/freshness/pin_choice.h"
#include "mirror/mirror.h"

namespace lacuna::host {

// Thread-safe. `heads` must outlive it. Names are given folded, as tags are.
class Pins {
 public:
  Pins(Heads& heads, std::stop_token stop) : heads_(heads), stop_(std::move(stop)) {}

  // Asks no origin. `tagged` is what any pin remembers of the tag.
  PinAndTag Recall(const std::string& name) const;
  // Also asks the origins for a tag of that name, and for the partners of versions that the pin has
  // none for. The pin remembers both for when they are silent.
  PinAndTag Find(const std::string& name) const;
  // The same, but it waits for origins as a head check does, and is refused as one is.
  Result<PinAndTag> Confirm(const std::string& name) const;

  // The records for a fetch into the pin: one for each group of versions that were read together,
  // and one for each tag that any of them has.
  std::vector<mirror::PinRecord> RecordsOf(std::span<const std::vector<Pinned>> groups) const;

  // Fails if the pin has a higher number than these versions, from a history that the
  // origins have discarded. It would go on standing for that one. `pin` must be from before those
  // versions were confirmed.
  Status CheckOneHistory(const PinAndTag& pin, std::span<const std::vector<Pinned>> groups) const;
  // Brings the tags that the pins know up to date. Returns whether an origin answered.
  bool LearnTags() const;
  // Logins have case and names do not. These fail if another user has a pin that differs only so
  // from `pin`, which is not folded, and if two such pins have the name.
  Status CheckOneOwner(const std::string& pin) const;
  Status CheckNamesOneOwner(const std::string& name) const;
  // Release 0.2.0 made such pins. Fails if those of this name end at different versions of `table`.
  Status CheckSpellingsAgree(const std::string& name, const std::string& table) const;

  // By the name of each pin that has a version of the table, the newest.
  std::map<std::string, format::Token> Of(const std::string& table) const;

 private:
  // Empty if there is no such tag. Fails if no origin says.
  Result<mirror::PinRecord> AskTag(const std::string& tag) const;
  Result<std::vector<mirror::PinRecord>> AskTags() const;
  void AddIfNew(const mirror::PinInfo& pin, std::vector<mirror::PinRecord> records) const;
  // Absent if no origin says.
  std::optional<bool> IsInHistory(const format::Token& version) const;
  PinAndTag Remember(const mirror::PinRecord& tag) const;
  std::vector<mirror::PinRecord> AskLackingPartners(const PinAndTag& pin) const;
  Result<std::map<std::string, uint64_t>> AskPartners(const net::Version& version) const;
  Result<uint64_t> AskLastShared(const net::Version& version, const std::string& table) const;
  Result<std::vector<net::Version>> AskHistory(const format::Token& newest) const;
  Result<net::HeadsReply> AskHeads(const net::HeadsRequest& request) const;

  Heads& heads_;
  const std::stop_token stop_;
};

}  // namespace lacuna::host
