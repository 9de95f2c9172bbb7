// How to weigh origins so that their disks fill evenly, though no two copies of a file share an
// origin and only so many share a domain.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace lacuna::net {

struct Disk {
  size_t domain = 0;  // Domains are numbered from 0, without gaps.
  uint64_t capacity_bytes = 0;
};

struct Shares {
  // By domain: how many of a file's copies it may have. Of several domains, none may have all.
  std::vector<size_t> quotas;
  // By disk, or empty if all are the same. If each copy in turn is drawn by these weights among the
  // disks that may still take one, each disk's share is as near its capacity's as the quotas allow.
  std::vector<double> weights;
};

// Deterministic. If any capacity is unknown, all count as the same.
Shares ShareOutCopies(std::span<const Disk> disks);

}  // namespace lacuna::net
