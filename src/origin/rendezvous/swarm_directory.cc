#include "origin/rendezvous/swarm_directory.h"

#include <algorithm>

#include "base/hash.h"

namespace lacuna::origin {

SwarmMember* Swarm::FindMember(net::HostId host) {
  const auto found = member_places.find(host);
  return found == member_places.end() ? nullptr : &members[found->second];
}

Swarm* SwarmDirectory::Find(const std::string& table, uint64_t key, Deadline now) {
  const auto found = by_name_.find({table, key});
  if (found == by_name_.end()) return nullptr;
  swarms_.splice(swarms_.end(), swarms_, found->second);
  found->second->used_at = now;
  return &*found->second;
}

Swarm& SwarmDirectory::Add(const std::string& table, uint64_t key,
                           const std::vector<uint64_t>& piece_keys, Deadline now) {
  Swarm& swarm = swarms_.emplace_back(Swarm{.name = {table, key}, .used_at = now});
  by_name_[swarm.name] = std::prev(swarms_.end());
  // A secret for each table keeps a host from meeting the hosts of a table that it may not read.
  const uint64_t secret = FastHash(table, salt_);
  for (const uint64_t piece_key : piece_keys) {
    SwarmPiece& piece = pieces_[piece_key ^ secret];
    piece.key = piece_key ^ secret;
    ++piece.references;
    Sample(piece, swarm);
    swarm.pieces.push_back(&piece);
  }
  entries_ += swarm.pieces.size();
  return swarm;
}

void SwarmDirectory::Sample(SwarmPiece& piece, Swarm& swarm) {
  if (auto* free = std::ranges::find(piece.swarms, nullptr); free != piece.swarms.end()) {
    *free = &swarm;
  } else {
    piece.swarms.at(1 + (random_() % (piece.swarms.size() - 1))) = &swarm;
  }
}

SwarmMember& SwarmDirectory::Enrol(Swarm& swarm, SwarmMember member) {
  size_t place = swarm.members.size();
  if (const auto same = swarm.address_places.find(member.contact.address);
      same != swarm.address_places.end()) {
    place = same->second;
  } else {
    for (SwarmPiece* piece : swarm.pieces) ++piece->askers;
    if (place == limits_.members_max) place = random_() % place;
  }
  if (place == swarm.members.size()) {
    swarm.members.emplace_back();
    ++entries_;
  } else {
    swarm.member_places.erase(swarm.members[place].contact.host);
    swarm.address_places.erase(swarm.members[place].contact.address);
  }
  swarm.member_places[member.contact.host] = place;
  swarm.address_places[member.contact.address] = place;
  return swarm.members[place] = std::move(member);
}

void SwarmDirectory::Trim(Deadline now) {
  while (!swarms_.empty() &&
         (entries_ > limits_.entries_max || now - swarms_.front().used_at > limits_.lifetime)) {
    Swarm& swarm = swarms_.front();
    for (SwarmPiece* piece : swarm.pieces) {
      std::ranges::replace(piece->swarms, &swarm, nullptr);
      piece->askers -= std::min(piece->askers, static_cast<uint32_t>(swarm.members.size()));
      if (--piece->references == 0) pieces_.erase(uint64_t{piece->key});
    }
    entries_ -= swarm.pieces.size() + swarm.members.size();
    by_name_.erase(swarm.name);
    swarms_.pop_front();
  }
}

}  // namespace lacuna::origin
