#include "host/follow/filter_learning.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "format/excerpt.h"

namespace lacuna::host::follow {
namespace {

// The key is chosen on this many readings. Its values are then learnt from all.
constexpr size_t kReadingsForKey = 3;
constexpr double kNearlyAll = 0.8;
constexpr double kScoreMin = 0.5;

double ShareRead(const Reading& reading) {
  double read = 0;
  double all = 0;
  for (const FileReading& file : reading) {
    read += static_cast<double>(std::ranges::count(file.groups, true));
    all += static_cast<double>(file.groups.size());
  }
  return read / all;
}

std::vector<Region::Sample> Samples(const Reading& reading, const format::Column& key,
                                    const FindFooter& footers) {
  std::vector<Region::Sample> samples;
  for (const FileReading& file : reading) {
    const format::FooterPtr footer = footers(file.entry->id);
    if (!footer || !format::CoversColumn(*footer, key)) {
      samples.push_back({file.entry->BoundsOf(key), std::ranges::count(file.groups, true) > 0});
      continue;
    }
    std::vector<format::Bounds> bounds = format::RowGroupBounds(*file.entry, *footer, key);
    for (size_t group = 0; group < bounds.size(); ++group) {
      samples.push_back({std::move(bounds[group]), file.groups[group]});
    }
  }
  return samples;
}

Region LearnValues(std::span<const Reading* const> readings, const format::Column& key,
                   const FindFooter& footers) {
  Region values;
  for (const Reading* reading : std::views::reverse(readings))
    values.Learn(Samples(*reading, key, footers));
  return values;
}

// The harmonic mean of the share of the forecast that was read, and of the reads that it foretold.
double Score(const Region& values, std::span<const Region::Sample> samples) {
  double both = 0;
  double sum = 0;
  for (const Region::Sample& sample : samples) {
    const bool foretold = values.MayOverlap(sample.bounds);
    both += foretold && sample.read ? 1 : 0;
    sum += (foretold ? 1 : 0) + (sample.read ? 1 : 0);
  }
  return 2 * both / sum;
}

}  // namespace

std::optional<std::vector<Filter>> LearnFilters(std::span<const format::Column> columns,
                                                std::span<const Reading> readings,
                                                const FindFooter& footers) {
  // A single query that read everything does not undo a habit of reading a part.
  std::vector<const Reading*> partial;
  size_t recent_whole = 0;
  for (size_t i = 0; i < readings.size(); ++i) {
    if (ShareRead(readings[i]) < kNearlyAll) {
      partial.push_back(&readings[i]);
    } else if (i < kReadingsForKey) {
      ++recent_whole;
    }
  }
  if (2 * recent_whole > std::min(readings.size(), kReadingsForKey)) return std::vector<Filter>();
  if (partial.size() < 2) return std::nullopt;

  std::map<Digest, format::FooterPtr> found;
  const FindFooter remembered = [&](const Digest& id) {
    const auto [footer, is_new] = found.try_emplace(id);
    return is_new ? footer->second = footers(id) : footer->second;
  };
  const auto earlier = std::span(partial).subspan(1, std::min(partial.size(), kReadingsForKey) - 1);
  const double share = ShareRead(*partial.front());
  double best_score = std::max(kScoreMin, 2 * share / (1 + share));  // that of fetching all
  const format::Column* best = nullptr;
  for (const format::Column& key : columns) {
    // A query that filtered on it would have put it in the excerpts.
    const auto left_out = [&](const FileReading& file) {
      const format::FooterPtr excerpt = remembered(file.entry->id);
      return excerpt && !format::CoversColumn(*excerpt, key);
    };
    const auto read = [](const FileReading& file) {
      return std::ranges::count(file.groups, true) > 0;
    };
    if (std::ranges::any_of(*partial.front() | std::views::filter(read), left_out)) continue;
    const double score =
        Score(LearnValues(earlier, key, remembered), Samples(*partial.front(), key, remembered));
    if (score <= best_score) continue;
    best_score = score;
    best = &key;
  }
  // As where a filter is tested first, and has a match in a good part of the row groups.
  if (best == nullptr && best_score > kScoreMin) return std::vector<Filter>();
  if (best == nullptr) return std::nullopt;
  return std::vector<Filter>{{*best, LearnValues(partial, *best, footers)}};
}

}  // namespace lacuna::host::follow
