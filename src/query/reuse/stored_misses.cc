#include "query/reuse/stored_misses.h"

#include <map>
#include <optional>
#include <ranges>
#include <utility>

#include "query/reuse/purity.h"
#include "query/reuse/row_group_keys.h"
#include "query/reuse/store.h"

namespace lacuna::query {
namespace {

// With fewer rows, a row group is tested in little more than it takes to look it up.
constexpr uint64_t kRowsMin = 8192;
constexpr std::string_view kMiss = "miss";

class StoredMisses final : public KnownMisses {
 public:
  StoredMisses(ReuseStore& store, const Digest& of_conditions, RowGroupKeys keys)
      : store_(store), of_conditions_(of_conditions), keys_(std::move(keys)) {}

  std::vector<bool> Find(std::span<const RowGroup> row_groups) override {
    asked_.clear();
    for (size_t place = 0; place < row_groups.size(); ++place) {
      if (row_groups[place].rows < kRowsMin) continue;
      KeyWriter key;
      key.Add(KeyPart::kPiece, of_conditions_.view());
      keys_.AddData(row_groups[place], key);
      keys_.AddFilters(row_groups[place], key);
      asked_[place] = key.Finish();
    }
    std::vector<bool> found(row_groups.size());
    if (asked_.empty()) return found;
    const auto keys = asked_ | std::views::values;
    const auto values = store_.Find(std::vector(keys.begin(), keys.end()));
    for (auto value = values.begin(); const size_t place : asked_ | std::views::keys) {
      found[place] = *value++ == kMiss;
    }
    return found;
  }

  void Keep(size_t place) override {
    if (const auto key = asked_.find(place); key != asked_.end()) store_.Keep(key->second, kMiss);
  }

 private:
  ReuseStore& store_;
  const Digest of_conditions_;
  RowGroupKeys keys_;
  std::map<size_t, Digest> asked_;  // by place in the last Find
};

}  // namespace

std::shared_ptr<KnownMisses> StoredMissesFor(duck::ClientContext& context,
                                             const ScanShape& tested) {
  ReuseStore* const store = QueryState::Of(context).reuse;
  std::optional<RowGroupKeys> keys = RowGroupKeys::For(tested);
  if (store == nullptr || !keys) return nullptr;
  KeyWriter key = KeyOfSession(context);
  key.Add(KeyPart::kPiece, kMiss);
  for (const Condition& condition : tested.conditions) {
    if (!IsPure(*condition)) return nullptr;
    key.Add(KeyPart::kRankCondition, Fingerprint(*condition));
  }
  return std::make_shared<StoredMisses>(*store, key.Finish(), *std::move(keys));
}

}  // namespace lacuna::query
