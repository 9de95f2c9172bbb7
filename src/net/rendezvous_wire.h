// What a host and an origin say at a rendezvous, where hosts that want the same pieces learn of
// each other and of who should fetch which piece from the origins. docs/herd.md has the layout.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "net/address.h"

namespace lacuna::net {

inline constexpr uint32_t kSwarmPiecesMax = 16'384;
inline constexpr uint64_t kAnnouncementBytesMax = uint64_t{256} << 10U;
inline constexpr size_t kContactsMax = 64;
inline constexpr size_t kSiteBytesMax = 128;

// On the reply to a head check: how many other hosts have just made one at that origin.
inline constexpr std::string_view kCrowdHeader = "Lacuna-Crowd";
// On a read that may wait for any read without it.
inline constexpr std::string_view kSpareHeader = "Lacuna-Spare";

// Drawn at random when a host starts. It tells hosts apart and proves nothing.
using HostId = uint64_t;

// Places in a swarm's list of pieces, ascending.
using PieceSet = std::vector<uint32_t>;

void WritePieceSet(ByteWriter& writer, std::span<const uint32_t> pieces);
PieceSet ReadPieceSet(ByteReader& reader);

struct Announcement {
  HostId host = 0;
  // Port 0: the host serves nobody. An empty name: the address that this request came from.
  Address address;
  std::string site;
  std::vector<HostId> linked;  // Hosts that it is connected to already.

  bool metadata = false;
  uint64_t swarm = 0;  // SwarmKey() of the keys.
  // The first eight bytes of each piece's hash. Left out unless the origin has asked for them.
  std::vector<uint64_t> keys;

  uint32_t round = 0;    // How many of the host's announcements for this swarm were answered.
  PieceSet unsourced;    // The pieces for which the host knows no source.
  bool starved = false;  // Its peers are not supplying those.

  bool operator==(const Announcement&) const = default;
};

uint64_t SwarmKey(std::span<const uint64_t> keys);

struct Contact {
  HostId host = 0;
  Address address;

  bool operator==(const Contact&) const = default;
};

struct Introduction {
  bool send_keys = false;  // The swarm is new here: announce again, with its keys.
  std::vector<Contact> contacts;
  PieceSet lease;     // Fetch these from the origins now.
  bool more = false;  // Other pieces could be leased to this host.

  bool operator==(const Introduction&) const = default;
};

std::string EncodeAnnouncement(const Announcement& announcement);
Result<Announcement> DecodeAnnouncement(std::string_view bytes);
std::string EncodeIntroduction(const Introduction& introduction);
Result<Introduction> DecodeIntroduction(std::string_view bytes);

}  // namespace lacuna::net
