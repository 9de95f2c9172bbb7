#include "net/shares.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "net/placement.h"

namespace lacuna::net {
namespace {

using Values = std::vector<double>;

// A domain takes only one copy of a file unless its capacity is worth more than this many. One copy
// at each of three sites lets every host read nearby, which is worth some unevenness.
constexpr double kOneCopyMax = 1.15;
constexpr int kRounds = 24;
constexpr double kSameWithin = 1e-6;

double Sum(const Values& values) { return std::accumulate(values.begin(), values.end(), 0.0); }

// Divides `total` in proportion to `sizes`. What a limit cuts off goes to the others.
Values Divide(double total, const Values& sizes, const Values& limits) {
  std::vector<size_t> order(sizes.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t i) { return limits[i] / sizes[i]; });
  Values parts(sizes.size());
  double rest = Sum(sizes);
  for (const size_t i : order) {
    parts[i] = std::min(limits[i], total * sizes[i] / rest);
    total -= parts[i];
    rest -= sizes[i];
  }
  return parts;
}

std::vector<size_t> Quotas(const std::vector<Values>& domains) {
  if (domains.size() < 2) return {kCopies};
  double total = 0;
  for (const Values& sizes : domains) total += Sum(sizes);
  std::vector<size_t> quotas;
  for (const Values& sizes : domains) {
    const bool is_large = domains.size() < kCopies || kCopies * Sum(sizes) / total > kOneCopyMax;
    quotas.push_back(is_large && sizes.size() > 1 ? 2 : 1);
  }
  return quotas;
}

// By disk, the share of all files that it should hold.
Values Targets(std::span<const Disk> disks, const std::vector<Values>& domains,
               const std::vector<size_t>& quotas) {
  Values sizes(domains.size());
  std::ranges::transform(domains, sizes.begin(), Sum);
  const Values of_domains = Divide(kCopies, sizes, {quotas.begin(), quotas.end()});
  std::vector<Values> within;
  within.reserve(domains.size());
  for (size_t i = 0; i < domains.size(); ++i) {
    within.push_back(Divide(of_domains[i], domains[i], Values(domains[i].size(), 1)));
  }
  Values targets;
  std::vector<size_t> next(domains.size());
  for (const Disk& disk : disks) targets.push_back(within[disk.domain][next[disk.domain]++]);
  return targets;
}

// By disk, the chance that it is among the three that are drawn. It goes through every first and
// second draw. A draw gives each open disk its weight times a rate, so the rates are summed once
// for all disks, and taken back from the disks and the domains that were closed.
Values Chances(std::span<const Disk> disks, const std::vector<size_t>& quotas,
               const Values& weights) {
  static_assert(kCopies == 3);
  Values of_domain(quotas.size());
  for (size_t i = 0; i < disks.size(); ++i) of_domain[disks[i].domain] += weights[i];
  const double total = Sum(weights);
  double rates = 1 / total;
  Values closed_disks(disks.size());
  Values closed_domains(quotas.size());
  struct Closed {
    double weight;
    double* rates;
  };
  const auto closed_by = [&](size_t disk, size_t copies_in_domain) -> Closed {
    const size_t domain = disks[disk].domain;
    if (copies_in_domain < quotas[domain]) return {weights[disk], &closed_disks[disk]};
    return {of_domain[domain], &closed_domains[domain]};
  };
  for (size_t first = 0; first < disks.size(); ++first) {
    const size_t domain = disks[first].domain;
    const Closed a = closed_by(first, 1);
    const double second_rate = weights[first] / total / (total - a.weight);
    rates += second_rate;
    *a.rates += second_rate;
    for (size_t second = 0; second < disks.size(); ++second) {
      const bool shares = disks[second].domain == domain;
      if (second == first || (shares && quotas[domain] == 1)) continue;
      const Closed b = closed_by(second, shares ? 2 : 1);
      const bool covers_first = shares && quotas[domain] == 2;
      const double open = total - b.weight - (covers_first ? 0 : a.weight);
      const double third_rate = second_rate * weights[second] / open;
      rates += third_rate;
      *b.rates += third_rate;
      if (!covers_first) *a.rates += third_rate;
    }
  }
  Values chances;
  for (size_t i = 0; i < disks.size(); ++i) {
    chances.push_back(weights[i] * (rates - closed_disks[i] - closed_domains[disks[i].domain]));
  }
  return chances;
}

}  // namespace

Shares ShareOutCopies(std::span<const Disk> disks) {
  const bool are_known = std::ranges::count(disks, uint64_t{0}, &Disk::capacity_bytes) == 0;
  Values weights;
  std::vector<Values> domains;
  for (const Disk& disk : disks) {
    // A disk far smaller than the others would be lost in the rounding of their sums.
    constexpr uint64_t kRatioMax = 1'000'000;
    const uint64_t least =
        std::ranges::max(disks, {}, &Disk::capacity_bytes).capacity_bytes / kRatioMax;
    weights.push_back(are_known ? static_cast<double>(std::max(disk.capacity_bytes, least)) : 1);
    domains.resize(std::max(domains.size(), disk.domain + 1));
    domains[disk.domain].push_back(weights.back());
  }
  Shares shares{.quotas = Quotas(domains)};
  if (disks.size() <= kCopies) return shares;

  // Drawing without replacement favours the small, so weights are corrected until they are right.
  const Values targets = Targets(disks, domains, shares.quotas);
  for (int round = 0; round < kRounds; ++round) {
    const Values chances = Chances(disks, shares.quotas, weights);
    double worst = 0;
    for (size_t i = 0; i < disks.size(); ++i) {
      weights[i] *= targets[i] / chances[i];
      worst = std::max(worst, std::abs((targets[i] / chances[i]) - 1));
    }
    if (worst < kSameWithin) break;
  }
  const auto [lightest, heaviest] = std::ranges::minmax(weights);
  if (heaviest > lightest * (1 + kSameWithin)) shares.weights = std::move(weights);
  return shares;
}

}  // namespace lacuna::net
