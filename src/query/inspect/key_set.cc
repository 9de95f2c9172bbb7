#include "query/inspect/key_set.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <charconv>
#include <cmath>
#include <limits>
#include <map>
#include <set>

#include "base/parallel.h"
#include "base/text.h"
#include "duckdb/common/vector_operations/unary_executor.hpp"
#include "duckdb/function/create_sort_key.hpp"
#include "format/columns/widening.h"
#include "query/inspect/bounds.h"
#include "query/inspect/clause.h"
#include "query/inspect/exact_cast.h"
#include "query/types/file_types.h"

namespace lacuna::query {
namespace {

using format::Bounds;
using format::Clause;
using format::ExportColumn;

// About 5 GB of short keys.
constexpr size_t kKeysMax = 50'000'000;

// The values that the keys have in one column: the first ones each by itself, and then a range.
class ColumnValues {
 public:
  void Add(duck::Vector& values, size_t count) {
    constexpr size_t kListedMax = 100'000;
    const Bounds all = BoundsOfVector(values, count);
    if (listed_.size() >= kListedMax || !all.min || all.may_have_nan) {
      others_ = format::Union(others_, all);
      return;
    }
    for (size_t row = 0; row < count; ++row) {
      duck::Vector one(values, row, row + 1);
      if (auto value = BoundsOfVector(one, 1).min) listed_.insert(*std::move(value));
    }
  }

  void AddRange(const Bounds& range) { others_ = format::Union(others_, range); }

  bool MayHaveAny(const Bounds& bounds) const {
    if (bounds.may_have_nan && others_.may_have_nan) return true;
    if (!bounds.may_have_value) return false;
    if (others_.may_have_value && format::MayOverlap(others_, bounds)) return true;
    if (listed_.empty()) return false;
    const bool has_min = bounds.min && bounds.min->index() == listed_.begin()->index();
    const auto next = has_min ? listed_.lower_bound(*bounds.min) : listed_.begin();
    return next != listed_.end() && format::MayOverlap({*next, *next}, bounds);
  }

 private:
  std::set<format::Value> listed_;
  Bounds others_ = Bounds::NoRows();
};

// Its values are those of the columns, under names that need no quotes.
Clause ClauseOf(std::span<const ExportColumn> columns) {
  Clause clause{Clause::Kind::kOrder, "", {columns.begin(), columns.end()}};
  for (size_t i = 0; i < columns.size(); ++i) {
    clause.columns[i].name = std::format("k{}", i);
    clause.text += (i == 0 ? "" : ", ") + clause.columns[i].name;
  }
  return clause;
}

Status CatchBadKey(const std::string& source, const std::function<Status()>& work) {
  try {
    return work();
  } catch (const std::exception& exception) {
    return Fail(Code::kInvalid, Reason::kBadKey, "{} has a key that can't be read: {} [bad_key]",
                source, EngineMessage(exception));
  }
}

// Whoever wrote the FLOAT 100.1 meant the DOUBLE 100.1, which it does not widen to.
double AsMeant(double widened) {
  const std::string text = std::format("{}", static_cast<float>(widened));
  std::from_chars(text.data(), text.data() + text.size(), widened);
  return widened;
}

double Rounded(double value) {
  return std::abs(value) <= std::numeric_limits<float>::max() ? static_cast<float>(value) : value;
}

double FloatBelow(double widened) { return std::nextafter(static_cast<float>(widened), -INFINITY); }
double FloatAbove(double widened) { return std::nextafter(static_cast<float>(widened), INFINITY); }

// The FLOAT that is written for that number, widened, if there is one.
double AsFloat(double meant) {
  const double widened = Rounded(meant);
  return AsMeant(widened) == meant ? widened : meant;
}

void Transform(duck::Vector& doubles, size_t count, double (*function)(double)) {
  duck::Vector out(duck::LogicalType::DOUBLE);
  duck::UnaryExecutor::Execute<double, double>(doubles, out, count, function);
  doubles.Reference(out);
  doubles.Flatten(count);
}

struct HashOfText : std::hash<std::string_view> {
  using is_transparent = void;
};

class EngineKeySet final : public format::KeySet {
 public:
  explicit EngineKeySet(std::span<const format::Column> columns)
      : columns_(columns.begin(), columns.end()),
        orders_(columns.size(), {duck::OrderType::ASCENDING, duck::OrderByNullType::NULLS_LAST}),
        values_(columns.size()),
        connection_(*InputParquet::Context().db) {
    connection_.BeginTransaction();
  }

  Status Add(const std::string& source, const format::SealedFile& file,
             std::span<const ExportColumn> columns, Types types) override {
    Clause clause = ClauseOf(columns);
    for (ExportColumn& column : clause.columns) {
      // A table takes whole floats as integers, however large they are, and integers as floats.
      const bool may_round = types == Types::kAny || format::IsFloating(column.source_type) ||
                             format::IsFloating(column.type);
      if (column.source && may_round) column.type = column.source_type;
    }
    return CatchBadKey(source, [&]() -> Status {
      const BoundClause bound(clause);
      const InputParquet parquet = OpenSealed(file.bytes, file.footer->columns());
      for (uint32_t group = 0; group < file.footer->row_group_count(); ++group) {
        for (ClauseScan scan(bound, parquet, group); scan.Next() > 0;)
          LACUNA_TRY(AddBatch(source, scan.values()));
      }
      return {};
    });
  }

  Status Add(const std::string& source, std::span<const Texts> columns) override {
    return CatchBadKey(source, [&]() -> Status {
      const size_t rows = columns.front().size();
      for (size_t first = 0; first < rows; first += STANDARD_VECTOR_SIZE) {
        duck::DataChunk batch;
        batch.Initialize(
            context(), duck::vector<duck::LogicalType>(columns.size(), duck::LogicalType::VARCHAR));
        batch.SetCardinality(std::min<size_t>(rows - first, STANDARD_VECTOR_SIZE));
        for (size_t i = 0; i < columns.size(); ++i) {
          for (size_t row = 0; row < batch.size(); ++row) {
            const std::optional<std::string>& text = columns[i][first + row];
            batch.SetValue(i, row, text ? duck::Value(*text) : duck::Value());
          }
        }
        LACUNA_TRY(AddBatch(source, batch));
      }
      return {};
    });
  }

  Result<std::vector<std::optional<uint32_t>>> AddRows(const std::string& source,
                                                       const format::SealedFile& file,
                                                       std::span<const ExportColumn> columns,
                                                       const format::RowMarks& rows) override {
    std::vector<std::optional<uint32_t>> numbers;
    LACUNA_TRY(CatchBadKey(source, [&]() -> Status {
      const Clause clause = ClauseOf(columns);
      const BoundClause bound(clause);
      const InputParquet parquet = OpenSealed(file.bytes, file.footer->columns());
      for (uint32_t group = 0; group < rows.size(); ++group) {
        if (rows[group].empty()) continue;
        ClauseScan scan(bound, parquet, group);
        for (size_t first = 0, count = 0; (count = scan.Next()) > 0; first += count)
          LACUNA_TRY(AddWanted(source, scan.values(), rows[group], first, numbers));
      }
      return {};
    }));
    return numbers;
  }

  uint32_t size() const override { return static_cast<uint32_t>(keys_.size()); }

  std::string TextOf(uint32_t key) const override {
    const auto found =
        std::ranges::find_if(keys_, [&](const auto& each) { return each.second == key; });
    LACUNA_CHECK(found != keys_.end());
    duck::Connection own(*context().db);
    own.BeginTransaction();
    duck::DataChunk values;
    values.Initialize(*own.context, KeyTypes());
    duck::CreateSortKeyHelpers::DecodeSortKey(duck::string_t(found->first), values, 0, orders_);
    std::string text;
    for (size_t i = 0; i < columns_.size(); ++i) {
      const duck::Value value = values.data[i].GetValue(0);
      text +=
          std::format("{0}{1} = {3}{2}{3}", i == 0 ? "" : ", ", Printable(columns_[i].name),
                      Printable(value.CastAs(*own.context, duck::LogicalType::VARCHAR).ToString()),
                      value.type().IsNumeric() ? "" : "'");
    }
    return text;
  }

  bool MayHaveAny(std::span<const Bounds> bounds) const override {
    return std::ranges::equal(values_, bounds, &ColumnValues::MayHaveAny);
  }

  Result<std::vector<Hit>> Find(const format::SealedFile& file,
                                std::span<const ExportColumn> columns,
                                std::span<const uint32_t> row_groups,
                                size_t threads_max) const override {
    std::vector<std::vector<Hit>> by_group(file.footer->row_group_count());
    const Clause clause = ClauseOf(columns);
    LACUNA_TRY(CatchUnreadable([&] {
      const BoundClause bound(clause);
      const InputParquet parquet = OpenSealed(file.bytes, file.footer->columns());
      return ParallelFor(row_groups.size(), threads_max, [&](size_t i) {
        return CatchUnreadable([&] {
          ClauseScan scan(bound, parquet, row_groups[i]);
          return FindIn(scan, columns, by_group[row_groups[i]]);
        });
      });
    }));
    std::vector<Hit> hits;
    uint64_t first = 0;
    for (uint32_t group = 0; group < by_group.size(); first += file.footer->rows(group++)) {
      for (const Hit& hit : by_group[group]) hits.push_back({first + hit.row, hit.key});
    }
    return hits;
  }

 private:
  using Numbers = boost::unordered_flat_map<std::string, uint32_t, HashOfText, std::equal_to<>>;

  duck::ClientContext& context() const { return *connection_.context; }

  duck::vector<duck::LogicalType> KeyTypes() const {
    duck::vector<duck::LogicalType> types;
    for (const format::Column& column : columns_) types.push_back(ParseType(column.type));
    return types;
  }

  // Bytes for each row that are equal just if the rows' values are.
  duck::Vector Encode(duck::DataChunk& values) const {
    duck::Vector encoded(duck::LogicalType::BLOB);
    duck::CreateSortKeyHelpers::CreateSortKey(values, orders_, encoded);
    encoded.Flatten(values.size());
    return encoded;
  }

  static std::string_view At(duck::Vector& encoded, size_t row) {
    const duck::string_t& key = duck::FlatVector::GetData<duck::string_t>(encoded)[row];
    return {key.GetData(), key.GetSize()};
  }

  Status FindIn(ClauseScan& scan, std::span<const ExportColumn> columns,
                std::vector<Hit>& hits) const {
    std::vector<size_t> widened;
    for (size_t i = 0; i < columns.size(); ++i) {
      if (columns[i].source_type == "FLOAT" && columns_[i].type == "DOUBLE") widened.push_back(i);
    }
    for (size_t first = 0, count = 0; (count = scan.Next()) > 0; first += count) {
      duck::Vector encoded = Encode(scan.values());
      duck::Vector meant = EncodeWith(AsMeant, scan.values(), widened, encoded);
      duck::Vector rounded = EncodeWith(Rounded, scan.values(), narrow_, encoded);
      for (size_t row = 0; row < count; ++row) {
        if (const auto key = keys_.find(At(encoded, row)); key != keys_.end()) {
          hits.push_back({first + row, key->second});
        } else if (!widened.empty() || !narrow_.empty()) {
          if (const auto near = FindMeant(At(meant, row))) return OtherWidth(*near);
          if (const auto near = keys_.find(At(rounded, row)); near != keys_.end())
            return OtherWidth(near->second);
        }
      }
    }
    return {};
  }

  // Like `encoded`, with `function` applied to the `widened` columns.
  duck::Vector EncodeWith(double (*function)(double), duck::DataChunk& values,
                          std::span<const size_t> widened, duck::Vector& encoded) const {
    if (widened.empty()) return {encoded};
    duck::DataChunk meant;
    meant.InitializeEmpty(values.GetTypes());
    meant.Reference(values);
    for (const size_t i : widened) Transform(meant.data[i], meant.size(), function);
    return Encode(meant);
  }

  std::optional<uint32_t> FindMeant(std::string_view meant) const {
    for (const Numbers* numbers : {&keys_, &meant_}) {
      if (const auto key = numbers->find(meant); key != numbers->end()) return key->second;
    }
    return std::nullopt;
  }

  const std::string& SourceOf(uint32_t key) const {
    return std::prev(sources_.upper_bound(key))->second;
  }

  Error OtherWidth(uint32_t key) const {
    return Fail(Code::kInvalid, Reason::kBadKey,
                "{} has the key {}, and a row has that number too, but one was written as FLOAT "
                "and one as DOUBLE, so they differ; write the key in the other type, or take the "
                "row out with --delete-where [bad_key]",
                SourceOf(key), TextOf(key));
  }

  // So that the rows which a key just misses are searched too.
  void AddOtherWidths(size_t i, duck::DataChunk& typed, bool is_widened) {
    const auto other = [&](double (*function)(double)) {
      duck::Vector values(typed.data[i]);
      Transform(values, typed.size(), function);
      return values;
    };
    if (!is_widened) {
      duck::Vector floats = other(AsFloat);
      values_[i].Add(floats, typed.size());
      return;
    }
    if (std::ranges::count(narrow_, i) == 0) narrow_.push_back(i);
    for (const auto end : {FloatBelow, FloatAbove}) {
      duck::Vector ends = other(end);
      values_[i].AddRange(BoundsOfVector(ends, typed.size()));
    }
  }

  // `values` start at the row `first` of `wanted`.
  Status AddWanted(const std::string& source, duck::DataChunk& values,
                   const std::vector<bool>& wanted, size_t first,
                   std::vector<std::optional<uint32_t>>& numbers) {
    values.Flatten();
    duck::SelectionVector selection(values.size());
    std::vector<size_t> places;
    for (size_t row = 0; row < values.size(); ++row) {
      if (!wanted[first + row]) continue;
      const auto is_null = [&](const duck::Vector& one) {
        return duck::FlatVector::IsNull(one, row);
      };
      if (std::ranges::none_of(values.data, is_null)) {
        selection.set_index(places.size(), row);
        places.push_back(numbers.size());
      }
      numbers.emplace_back();
    }
    if (places.empty()) return {};
    duck::DataChunk chosen;
    chosen.InitializeEmpty(values.GetTypes());
    chosen.Slice(values, selection, places.size());
    chosen.Flatten();
    return AddBatch(source, chosen, [&](size_t row, uint32_t key) { numbers[places[row]] = key; });
  }

  // Keys may repeat if `numbered` is there to be told each row's.
  Status AddBatch(const std::string& source, duck::DataChunk& given,
                  const std::function<void(size_t, uint32_t)>& numbered = nullptr) {
    if (keys_.size() + given.size() > kKeysMax) {
      return Fail(Code::kInvalid, Reason::kBadKey,
                  "one commit can have at most {} keys; give fewer at a time [bad_key]",
                  WithCommas(kKeysMax));
    }
    sources_.emplace(size(), source);
    duck::DataChunk typed;
    typed.Initialize(context(), KeyTypes());
    typed.SetCardinality(given.size());
    std::vector<size_t> widened;
    for (size_t i = 0; i < columns_.size(); ++i) {
      if (duck::VectorOperations::HasNull(given.data[i], given.size())) {
        return Fail(Code::kInvalid, Reason::kNullKey,
                    "{} has a row with no value for the key '{}', and a null equals nothing; fill "
                    "it in, or choose other keys [null_key]",
                    source, Printable(columns_[i].name));
      }
      CastExactly(context(), given.data[i], typed.data[i], given.size());
      typed.data[i].Flatten(given.size());
      values_[i].Add(typed.data[i], given.size());
      if (columns_[i].type != "DOUBLE") continue;
      const bool is_widened = given.data[i].GetType() == duck::LogicalType::FLOAT;
      if (is_widened) widened.push_back(i);
      AddOtherWidths(i, typed, is_widened);
    }
    duck::Vector encoded = Encode(typed);
    duck::Vector meant = EncodeWith(AsMeant, typed, widened, encoded);
    for (size_t row = 0; row < given.size(); ++row) {
      if (!widened.empty() || !meant_.empty()) {
        if (const auto same = FindMeant(At(meant, row))) return Duplicate(source, *same);
        if (At(meant, row) != At(encoded, row)) meant_.emplace(At(meant, row), size());
      }
      const auto [key, is_new] = keys_.emplace(At(encoded, row), size());
      if (!is_new && !numbered) return Duplicate(source, key->second);
      if (numbered) numbered(row, key->second);
    }
    return {};
  }

  Error Duplicate(const std::string& source, uint32_t key) const {
    const std::string& earlier = SourceOf(key);
    if (earlier == source) {
      return Fail(
          Code::kInvalid, Reason::kDuplicateKey,
          "{} has two rows with {}; keep one, or add a key that tells them apart [duplicate_key]",
          source, TextOf(key));
    }
    return Fail(Code::kInvalid, Reason::kDuplicateKey,
                "{} and {} both have a row with {}; publish them one after the other, or add a key "
                "that tells the rows apart [duplicate_key]",
                earlier, source, TextOf(key));
  }

  const std::vector<format::Column> columns_;
  const duck::vector<duck::OrderModifiers> orders_;
  std::vector<ColumnValues> values_;
  duck::Connection connection_;
  Numbers keys_;
  Numbers meant_;                            // those that AsMeant changes
  std::vector<size_t> narrow_;               // the DOUBLE columns for which some key is a FLOAT
  std::map<uint32_t, std::string> sources_;  // by the first key of each batch
};

}  // namespace

std::unique_ptr<format::KeySet> MakeKeySet(std::span<const format::Column> columns) {
  return std::make_unique<EngineKeySet>(columns);
}

}  // namespace lacuna::query
