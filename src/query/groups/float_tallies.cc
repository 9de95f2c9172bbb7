#include "query/groups/float_tallies.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "query/groups/number_tally.h"
#include "query/simd/products.h"
#include "query/sums/powers.h"

namespace lacuna::query {
namespace {

using Run = PlacedRows::Run;

// One member of each group's state.
template <typename Member>
class Members {
 public:
  template <typename State>
  Members(Member& first, std::span<State> states)
      : first_(reinterpret_cast<char*>(&first)), stride_(sizeof(State)), size_(states.size()) {}

  Member& operator[](size_t group) const {
    return *reinterpret_cast<Member*>(first_ + (group * stride_));
  }
  size_t size() const { return size_; }
  template <typename Part>
  Members<Part> With(Part& first) const {
    return {reinterpret_cast<char*>(&first), stride_, size_};
  }

 private:
  template <typename>
  friend class Members;
  Members(char* first, size_t stride, size_t size) : first_(first), stride_(stride), size_(size) {}

  char* first_;
  size_t stride_;
  size_t size_;
};

void Put(Powers<1>& state, double term) { state.Add(term); }
void Put(Powers<1>& state, const simd::SlicedSum& sliced, simd::Cuts cuts) {
  state.rows += sliced.terms();
  state.sum.AddSliced(sliced, cuts);
}
void Put(ExactSum<2>& products, double part) {
  ExactSum<1> parts;
  parts.Add({part});
  products.AddParts(parts);
}
void Put(ExactSum<2>& products, const simd::SlicedSum& sliced, simd::Cuts cuts) {
  ExactSum<1> parts;
  parts.AddSliced(sliced, cuts);
  products.AddParts(parts);
}

// Each group sums the slices of its terms (simd/slices.h), and its exact state gets those sums only
// when they are settled, or full.
class SlicedSums {
 public:
  explicit SlicedSums(duck::ClientContext& context) : memory_(context) {}

  template <typename State>
  void Add(simd::Doubles terms, const PlacedRows& rows, Members<State> states) {
    // A change of cuts touches every group, which as many terms must have paid for.
    if (terms_ + terms.size() > simd::SlicedSum::kTermsMax || memory_.size() <= states.size() ||
        (fits_badly_ && terms_ >= sliced_.size() && simd::Cuts::For(terms) != cuts_)) {
      Settle(states);
    }
    Extend(states.size());
    if (terms_ == 0) cuts_ = simd::Cuts::For(terms);
    terms_ += terms.size();
    size_t misfits = 0;
    for (const Run run : rows.runs())
      misfits += simd::AddSlices(run.Of(terms), cuts_, sliced_[run.group]);
    if (rows.runs().empty())
      misfits = simd::AddSlices(terms, cuts_, rows.groups.data(), sliced_.data());
    fits_badly_ = misfits * kTermsPerMisfitMin > terms.size();
    if (misfits > 0) AddMisfits(terms, rows, states);
  }

  template <typename State>
  [[gnu::flatten]] void Settle(Members<State> states) {
    for (size_t group = 0; group < sliced_.size(); ++group)
      Put(states[group], sliced_[group], cuts_);
    Clear();
  }

  void Clear() {
    sliced_ = {};
    terms_ = 0;
  }

 private:
  // With a larger share of misfits in a batch, the next may get other cuts.
  static constexpr size_t kTermsPerMisfitMin = 16;

  // Gives each group a sliced sum. None of those spans two lines of the cache.
  void Extend(size_t groups) {
    constexpr size_t kBytes = sizeof(simd::SlicedSum);
    if (memory_.size() <= groups) memory_.assign(2 * (groups + 1), {});
    void* start = memory_.data();
    size_t room = memory_.size() * kBytes;
    auto* first = static_cast<simd::SlicedSum*>(std::align(kBytes, groups * kBytes, start, room));
    std::uninitialized_fill(first + sliced_.size(), first + groups, simd::SlicedSum());
    sliced_ = {first, groups};
  }

  template <typename State>
  [[gnu::flatten]] void AddMisfits(simd::Doubles terms, const PlacedRows& rows,
                                   Members<State> states) {
    BatchRoom<uint32_t> misfits;
    for (const uint32_t row : std::span(misfits).first(ListMisfits(terms, cuts_, misfits.data())))
      Put(states[rows.groups[row]], terms[row]);
  }

  simd::Cuts cuts_;
  CountedVector<simd::SlicedSum> memory_;
  std::span<simd::SlicedSum> sliced_;  // by group
  size_t terms_ = 0;                   // in all of those
  bool fits_badly_ = false;
};

// The same for products, each of which is two doubles (simd/products.h).
class ProductSums {
 public:
  explicit ProductSums(duck::ClientContext& context)
      : highs_(context), lows_(context), places_(context) {}

  void Add(simd::Doubles one, simd::Doubles other, const PlacedRows& rows,
           Members<ExactSum<2>> states) {
    BatchRoom<double> highs;
    BatchRoom<double> lows;
    BatchRoom<uint32_t> places;
    simd::SplitProducts(one, other.data(), highs.data(), lows.data(), places.data());
    highs_.Add({highs.data(), rows.size()}, rows, states);
    lows_.Add({lows.data(), rows.size()}, rows, states);
    places_.resize(states.size());
    const auto note = [most = places_.data()](uint32_t group, uint32_t place) {
      most[group] = std::max(most[group], place);
    };
    for (const Run run : rows.runs())
      note(run.group, simd::Largest(run.Of(std::span<const uint32_t>(places))));
    for (size_t row = 0; rows.runs().empty() && row < rows.size(); ++row)
      note(rows.groups[row], places[row]);
  }

  void Settle(Members<ExactSum<2>> states) {
    for (size_t group = 0; group < places_.size(); ++group) {
      if (places_[group] > 0) states[group].ReachTermAt(places_[group]);
    }
    places_.clear();
    highs_.Settle(states);
    lows_.Settle(states);
  }

  void Clear() {
    highs_.Clear();
    lows_.Clear();
    places_.clear();
  }

 private:
  SlicedSums highs_;
  SlicedSums lows_;
  CountedVector<uint32_t> places_;  // by group: the highest of any product, or 0
};

// A column's values and their squares.
class PowerSums {
 public:
  explicit PowerSums(duck::ClientContext& context) : values_(context), squares_(context) {}

  void Add(simd::Doubles values, const PlacedRows& rows, Members<Powers<2>> states) {
    values_.Add(values, rows, states.With<Powers<1>>(states[0]));
    squares_.Add(values, values, rows, states.With(states[0].sum));
  }
  void Settle(Members<Powers<2>> states) {
    values_.Settle(states.With<Powers<1>>(states[0]));
    squares_.Settle(states.With(states[0].sum));
  }
  void Clear() {
    values_.Clear();
    squares_.Clear();
  }

 private:
  SlicedSums values_;
  ProductSums squares_;
};

// A tally of one column. `Sums` is SlicedSums for Powers<1>, and PowerSums for Powers<2>.
template <typename State, typename Sums>
class PowersTally final : public NumberTally<double> {
 public:
  PowersTally(duck::ClientContext& context, const GroupCall& call, RowValues& values)
      : NumberTally(context, call, values), sums_(context) {}

  void Clear() override {
    Tally::Clear();
    sums_.Clear();
  }

 private:
  Members<State> All() { return {*states<State>(), std::span(states<State>(), size())}; }

  bool AddNumbers(Columns columns, const PlacedRows& rows) override {
    if (std::is_same_v<Sums, PowerSums> && !simd::AreModerate(columns[0])) return false;
    sums_.Add(columns[0], rows, All());
    return true;
  }
  void Settle() override {
    if (size() > 0) sums_.Settle(All());
  }

  Sums sums_;
};

class PairsTally final : public NumberTally<double, 2> {
 public:
  PairsTally(duck::ClientContext& context, const GroupCall& call, RowValues& values)
      : NumberTally(context, call, values), y_(context), x_(context), products_(context) {}

  void Clear() override {
    Tally::Clear();
    y_.Clear();
    x_.Clear();
    products_.Clear();
  }

 private:
  template <typename Member>
  Members<Member> All(Member Pairs::* member) {
    return {states<Pairs>()->*member, std::span(states<Pairs>(), size())};
  }

  bool AddNumbers(Columns columns, const PlacedRows& rows) override {
    if (!std::ranges::all_of(columns, simd::AreModerate)) return false;
    y_.Add(columns[0], rows, All(&Pairs::y));
    x_.Add(columns[1], rows, All(&Pairs::x));
    products_.Add(columns[0], columns[1], rows, All(&Pairs::products));
    is_settled_ = false;
    return true;
  }
  void Settle() override {
    if (size() == 0 || std::exchange(is_settled_, true)) return;
    y_.Settle(All(&Pairs::y));
    x_.Settle(All(&Pairs::x));
    products_.Settle(All(&Pairs::products));
    for (Pairs& pairs : std::span(states<Pairs>(), size())) pairs.rows = pairs.x.rows;
  }

  PowerSums y_;
  PowerSums x_;
  ProductSums products_;
  bool is_settled_ = true;
};

}  // namespace

std::unique_ptr<Tally> MakeFloatTally(duck::ClientContext& context, const GroupCall& call,
                                      RowValues& values) {
  switch (StateOfExactForm(call.aggregate->function)) {
    case ExactState::kFirstPowers:
      return std::make_unique<PowersTally<Powers<1>, SlicedSums>>(context, call, values);
    case ExactState::kSecondPowers:
      return std::make_unique<PowersTally<Powers<2>, PowerSums>>(context, call, values);
    case ExactState::kPairs:
      return std::make_unique<PairsTally>(context, call, values);
    default:
      return nullptr;
  }
}

}  // namespace lacuna::query
