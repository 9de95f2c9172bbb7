#include "query/reuse/stored_ranks.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "format/codec.h"
#include "query/reuse/purity.h"
#include "query/reuse/row_group_keys.h"
#include "query/reuse/store.h"

namespace lacuna::query {
namespace {

// With fewer rows than these, a row group is examined in little more than it takes to keep it.
constexpr uint64_t kRowsMin = 8192;
constexpr uint64_t kRowsPerRankMin = 64;
constexpr uint64_t kGainMin = 20;

std::string Encode(std::span<const Rank> ranks) {
  ByteWriter out;
  out.Varint(ranks.size());
  for (const auto& [tier, value] : ranks) {
    out.U8(static_cast<uint8_t>(tier));
    out.U8(static_cast<uint8_t>(value.index()));
    if (const auto* integer = std::get_if<format::Int128>(&value)) {
      format::WriteSigned(*integer, out);
    } else if (const auto* real = std::get_if<double>(&value)) {
      out.U64(std::bit_cast<uint64_t>(*real));
    } else {
      out.String(std::get<std::string>(value));
    }
  }
  return out.Take();
}

std::vector<Rank> Decode(std::string_view bytes) {
  ByteReader in(bytes);
  std::vector<Rank> ranks(in.Count());
  for (auto& [tier, value] : ranks) {
    tier = static_cast<Rank::Tier>(in.U8());
    const uint8_t index = in.U8();
    if (index == 0) {
      value = format::ReadSigned(in);
    } else if (index == 1) {
      value = std::bit_cast<double>(in.U64());
    } else {
      value = std::string(in.String());
    }
  }
  LACUNA_CHECK(in.done());
  return ranks;
}

class StoredRanks final : public KnownRanks {
 public:
  StoredRanks(duck::ClientContext& context, const ScanShape& examined, const Goal& goal,
              RowGroupKeys keys)
      : store_(*QueryState::Of(context).reuse),
        keys_(std::move(keys)),
        rows_min_(std::max(kRowsMin, goal.rows * kRowsPerRankMin)) {
    KeyWriter key = KeyOfSession(context);
    key.Add(KeyPart::kRankKey, Fingerprint(*goal.key->value));
    key.Add(KeyPart::kRanking, goal.key->ranking.descending ? 1 : 0);
    key.Add(KeyPart::kRanking, goal.key->ranking.nulls_first ? 1 : 0);
    key.Add(KeyPart::kRanking, goal.rows);
    of_goal_ = key.Finish();
    for (const Condition& condition : examined.conditions) {
      key.Add(KeyPart::kRankCondition, Fingerprint(*condition));
    }
    of_goal_and_conditions_ = key.Finish();
  }

  bool IsWorthKeeping(const RowGroup& row_group) const override {
    return row_group.rows >= rows_min_;
  }

  std::vector<std::optional<std::vector<Rank>>> Find(
      std::span<const RowGroup> row_groups) override {
    asked_.assign(row_groups.size(), {});
    std::vector<size_t> places;
    std::vector<Digest> keys;
    for (size_t place = 0; place < row_groups.size(); ++place) {
      if (!IsWorthKeeping(row_groups[place])) continue;
      asked_[place] = Describe(row_groups[place]);
      places.push_back(place);
      keys.push_back(asked_[place].key);
    }
    std::vector<std::optional<std::vector<Rank>>> found(row_groups.size());
    if (keys.empty()) return found;
    const std::vector<std::optional<std::string>> values = store_.Find(keys);
    Reused reused;
    for (size_t i = 0; i < places.size(); ++i) {
      if (!values[i]) continue;
      found[places[i]] = Decode(*values[i]);
      ++reused.row_groups;
      reused.bytes += asked_[places[i]].bytes;
    }
    if (reused.row_groups > 0) store_.Count(reused);
    return found;
  }

  void Keep(size_t place, std::span<const Rank> ranks) override {
    const std::string value = Encode(ranks);
    if (value.size() * kGainMin <= asked_[place].bytes) store_.Keep(asked_[place].key, value);
  }

 private:
  struct Asked {
    Digest key;
    uint64_t bytes = 0;  // of the chunks that are decoded
  };

  Asked Describe(const RowGroup& row_group) {
    KeyWriter key;
    key.Add(KeyPart::kPiece, (row_group.all_match ? of_goal_ : of_goal_and_conditions_).view());
    const uint64_t bytes = keys_.AddData(row_group, key);
    keys_.AddFilters(row_group, key);
    return {key.Finish(), bytes};
  }

  ReuseStore& store_;
  RowGroupKeys keys_;
  const uint64_t rows_min_;
  Digest of_goal_;
  Digest of_goal_and_conditions_;
  std::vector<Asked> asked_;  // by the last Find
};

}  // namespace

std::unique_ptr<KnownRanks> StoredRanksFor(duck::ClientContext& context, const ScanShape& examined,
                                           const Goal& goal) {
  const auto is_pure = [](const Condition& condition) { return IsPure(*condition); };
  if (QueryState::Of(context).reuse == nullptr || !is_pure(goal.key->value) ||
      !std::ranges::all_of(examined.conditions, is_pure)) {
    return nullptr;
  }
  std::optional<RowGroupKeys> keys = RowGroupKeys::For(examined);
  return keys ? std::make_unique<StoredRanks>(context, examined, goal, *std::move(keys)) : nullptr;
}

}  // namespace lacuna::query
