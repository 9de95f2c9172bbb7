#include "fill/peer/place.h"

namespace lacuna::fill::peer {

Place Place::Of(const World& world, bool labelled) {
  const Duration round_trip = world.RoundTrip();
  return {round_trip >= world.tuning().far_min ? round_trip : Duration(), labelled};
}

bool Place::IsNear(const Link& link, const Tuning& tuning) const {
  return tuning.nearness * link.round_trip() < distance;
}

bool Place::Shares(const Link& link, const Tuning& tuning) const {
  return link.same_site() && (labelled || IsNear(link, tuning));
}

}  // namespace lacuna::fill::peer
