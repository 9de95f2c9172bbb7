// How hosts that want the same pieces learn of each other from an origin. docs/peer-protocol.md has
// the layout.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/clock.h"
#include "base/result.h"
#include "net/address.h"

namespace lacuna::net {

// Those of the last release are this long. Its hosts go on alone only if they are told why not.
inline constexpr uint64_t kAnnouncementBytesMax = uint64_t{256} << 10U;
inline constexpr size_t kKeysMax = 32;
inline constexpr size_t kContactsMax = 16;
inline constexpr size_t kSiteBytesMax = 128;

// On the reply to a head check: how many other hosts have just made one at that origin.
inline constexpr std::string_view kCrowdHeader = "Lacuna-Crowd";
// On a read that may wait for any read without it.
inline constexpr std::string_view kSpareHeader = "Lacuna-Spare";

// Drawn at random when a host starts. It tells hosts apart and proves nothing.
using HostId = uint64_t;

struct Contact {
  HostId host = 0;
  Address address;

  bool operator==(const Contact&) const = default;
};

struct Announcement {
  // Port 0: the host serves nobody. An empty name: the address that this request came from.
  Contact self;
  std::string site;
  std::string client;  // Who sent it, by certificate and address. The origin fills it in.
  // The first eight bytes of the hashes of some of the pieces.
  std::vector<uint64_t> keys;
  // The round trip to the origins if they are far, and otherwise zero. Far hosts meet only those of
  // their own site: with the same label, or with none and at about the same distance.
  Duration distance{};

  bool operator==(const Announcement&) const = default;
};

struct Introduction {
  // How many hosts have just come to this origin for the same pieces, before this one.
  uint32_t rank = 0;
  std::vector<Contact> contacts;

  bool operator==(const Introduction&) const = default;
};

void WriteContact(ByteWriter& writer, const Contact& contact);
Contact ReadContact(ByteReader& reader);

std::string EncodeAnnouncement(const Announcement& announcement);
Result<Announcement> DecodeAnnouncement(std::string_view bytes);
std::string EncodeIntroduction(const Introduction& introduction);
Result<Introduction> DecodeIntroduction(std::string_view bytes);

}  // namespace lacuna::net
