#include "generate/market.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <string>
#include <vector>

namespace lacuna::generate {
namespace {

constexpr uint32_t kSymbolCount = 2000;
constexpr size_t kZipfSlots = size_t{1} << 16U;
constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
constexpr double kNanosPerHour = 3.6e12;

// Columns use their own number as a stream, so these start far above.
constexpr uint64_t kTimeStream = uint64_t{1} << 40U;
constexpr uint64_t kSymbolStream = kTimeStream + 1;
constexpr uint64_t kPriceStream = kTimeStream + 2;

// SplitMix64's finalizer.
uint64_t Mix(uint64_t x) {
  x = (x ^ (x >> 30U)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27U)) * 0x94d049bb133111eb;
  return x ^ (x >> 31U);
}

double ToUnit(uint64_t bits) { return static_cast<double>(bits >> 11U) * 0x1p-53; }

std::vector<std::string> MakeSymbols() {
  std::vector<std::string> symbols = {"AAPL", "MSFT", "NVDA", "AMZN",
                                      "GOOG", "META", "TSLA", "SPY"};
  // The multiplier is coprime to 26, so no code repeats.
  for (uint32_t number = 1; symbols.size() < kSymbolCount; ++number) {
    std::string symbol;
    for (uint32_t code = number * 104'729; symbol.size() < 4; code /= 26) {
      symbol.push_back(static_cast<char>('A' + (code % 26)));
    }
    if (std::ranges::find(symbols, symbol) == symbols.end()) symbols.push_back(symbol);
  }
  return symbols;
}

// Rank r takes a share of the slots in proportion to 1 / (r + 1).
std::vector<uint16_t> MakeZipfSlots() {
  std::array<double, kSymbolCount> cumulative{};
  double total = 0;
  for (uint32_t rank = 0; rank < kSymbolCount; ++rank)
    cumulative.at(rank) = total += 1.0 / (rank + 1);
  std::vector<uint16_t> slots(kZipfSlots);
  for (size_t slot = 0; slot < kZipfSlots; ++slot) {
    const double point = total * static_cast<double>(slot) / kZipfSlots;
    slots[slot] =
        static_cast<uint16_t>(std::ranges::upper_bound(cumulative, point) - cumulative.begin());
  }
  return slots;
}

// Rises and falls between -1 and 1, once for each unit of `phase`.
double Wave(double phase) { return (4 * std::abs(phase - std::floor(phase) - 0.5)) - 1; }

}  // namespace

Market::Market(uint64_t seed, const Span& span)
    : seed_(Mix(seed + kGoldenRatio)), file_seed_(Mix(seed_ + span.file)), span_(span) {}

uint64_t Market::Bits(uint64_t stream, uint64_t row) const {
  return Mix(Mix(file_seed_ + stream) + (row * kGoldenRatio));
}

double Market::Uniform(uint64_t stream, uint64_t row) const { return ToUnit(Bits(stream, row)); }

double Market::Normal(uint64_t stream, uint64_t row) const {
  const uint64_t first = Bits(stream, row);
  const uint64_t second = Mix(first);
  return 2 * (ToUnit(first) + ToUnit(second) + ToUnit(Mix(second))) - 3;
}

int64_t Market::Nanos(uint64_t row) const {
  const double share =
      (static_cast<double>(row) + Uniform(kTimeStream, row)) / static_cast<double>(span_.rows);
  const auto into_file = static_cast<int64_t>(share * static_cast<double>(span_.length_nanos));
  return span_.start_nanos + std::min(into_file, span_.length_nanos - 1);
}

int64_t Market::Sequence(uint64_t row) const {
  return static_cast<int64_t>((span_.file * kRowsPerFileMax) + row);
}

uint32_t Market::SymbolRank(uint64_t row) const {
  static const std::vector<uint16_t> slots = MakeZipfSlots();
  return slots[Bits(kSymbolStream, row) % kZipfSlots];
}

std::string_view Market::Symbol(uint64_t row) const {
  static const std::vector<std::string> symbols = MakeSymbols();
  return symbols[SymbolRank(row)];
}

int64_t Market::PriceCents(uint64_t row) const {
  const uint64_t traits = Mix(seed_ ^ (SymbolRank(row) * kGoldenRatio));
  const double level = ToUnit(traits);
  const double phase = ToUnit(Mix(traits));
  const double hours = static_cast<double>(Nanos(row)) / kNanosPerHour;
  const double drift = (0.2 * Wave((hours / 2000) + phase)) + (0.01 * Wave((hours / 7) + level));
  const double noise = 0.0005 * Normal(kPriceStream, row);
  return static_cast<int64_t>((500 + (60'000 * level * level)) * (1 + drift + noise));
}

int32_t Market::Shares(uint64_t stream, uint64_t row) const {
  const uint64_t bits = Bits(stream, row);
  if (bits % 4 == 0) return static_cast<int32_t>(1 + ((bits >> 2U) % 99));
  return 100 * static_cast<int32_t>(1 / (ToUnit(bits) * 0.999 + 0.001));
}

}  // namespace lacuna::generate
