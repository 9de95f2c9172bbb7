// How a host learns from an origin which hosts keep its site's index. docs/peer-protocol.md has the
// layout.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "net/rendezvous_wire.h"

namespace lacuna::net {

// POST EncodeSiteCall(): EncodeSeating().
inline constexpr std::string_view kSitePath = "/v1/site";
inline constexpr uint64_t kSiteCallBytesMax = uint64_t{1} << 20U;
inline constexpr uint32_t kSeatsMax = 4096;

// A site's index is cut into a power of two of *seats*, by the top bits of the keys.
inline uint32_t SeatOf(uint64_t key, size_t seats) {
  return static_cast<uint32_t>(((key >> 32U) * seats) >> 32U);
}

struct SiteCall {
  struct Keeper {
    uint32_t seat = 0;
    Contact contact;
    bool operator==(const Keeper&) const = default;
  };

  Contact self;  // As in Announcement.
  std::string label;
  // These two tell apart sites with no label. A number of zero leaves the choice to the origin.
  Duration distance{};
  uint64_t number = 0;
  uint64_t pieces = 0;  // About how many the host holds.
  std::vector<HostId> unreachable;
  // What it was last told, from which an origin that is new to the site carries on.
  uint32_t seats = 0;
  std::vector<Keeper> keepers;

  bool operator==(const SiteCall&) const = default;
};

struct Seating {
  struct Seat {
    uint32_t route = 0;   // A place in `routes`.
    bool direct = false;  // That host is the seat's keeper. Otherwise it relays.
    uint16_t term = 0;    // It changes with the keeper.
    bool operator==(const Seat&) const = default;
  };

  Contact self;  // Where others will look for the host.
  uint64_t number = 0;
  Duration period{};  // Until the next call.
  std::vector<Contact> routes;
  std::vector<Seat> seats;  // Empty if the site has no index.
  // A host of another site with no label, which may prove to be the same one. Zero for none.
  uint64_t rival_number = 0;
  Contact rival;

  bool operator==(const Seating&) const = default;
};

std::string EncodeSiteCall(const SiteCall& call);
Result<SiteCall> DecodeSiteCall(std::string_view bytes);
std::string EncodeSeating(const Seating& seating);
Result<Seating> DecodeSeating(std::string_view bytes);

}  // namespace lacuna::net
