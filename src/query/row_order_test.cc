// Generated queries, whose answers are worked out here from the manual's rules, row by row.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <format>
#include <map>
#include <mutex>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "base/scratch_testing.h"
#include "query/duck.h"
#include "query/query_testing.h"
#include "query/reuse/store.h"

namespace lacuna::query {
namespace {

// The columns a and b have many ties, and c tells rows apart.
using Cell = std::optional<int64_t>;
using Row = std::array<Cell, 3>;
using Rows = std::vector<Row>;

constexpr int64_t kOutlier = INT64_MAX;
constexpr size_t kRowsMax = 600;

struct Relation {
  std::string sql;
  Rows rows;                   // in the order that settles ties
  bool comes_in_order = true;  // without a further ORDER BY
};

std::string Text(const Row& row) {
  const auto text = [&](size_t i) { return row[i] ? std::to_string(*row[i]) : "null"; };
  return std::format("{},{},{}", text(0), text(1), text(2));
}

struct Key {
  std::string Sql() const {
    return std::format("{} {} NULLS {}", "abc"[column], descends ? "DESC" : "ASC",
                       nulls_first ? "FIRST" : "LAST");
  }
  bool operator()(const Row& one, const Row& other) const {
    const Cell& x = one[column];
    const Cell& y = other[column];
    if (!x || !y) return nulls_first ? !x && y : x && !y;
    return descends ? *x > *y : *x < *y;
  }

  size_t column = 0;
  bool descends = false;
  bool nulls_first = false;
};

Rows Sorted(Rows rows, Key key) {
  std::ranges::stable_sort(rows, key);
  return rows;
}

Rows Where(Rows rows, const auto& test) {
  std::erase_if(rows, [&](const Row& row) { return !test(row); });
  return rows;
}

Rows Cut(const Rows& rows, size_t limit, size_t offset = 0) {
  const auto rest = std::span(rows).subspan(std::min(offset, rows.size()));
  const auto kept = rest.first(std::min(limit, rest.size()));
  return {kept.begin(), kept.end()};
}

// In the order of their values of a.
std::vector<Rows> Groups(const Rows& rows) {
  std::vector<Rows> groups;
  for (const Row& row : Sorted(rows, {})) {
    if (groups.empty() || groups.back()[0][0] != row[0]) groups.emplace_back();
    groups.back().push_back(row);
  }
  return groups;
}

// The rows' places, in the order of the key.
std::vector<size_t> Ranked(const Rows& rows, Key key) {
  std::vector<size_t> places(rows.size());
  for (size_t i = 0; i < places.size(); ++i) places[i] = i;
  std::ranges::stable_sort(places, key, [&](size_t i) { return rows[i]; });
  return places;
}

class Generator {
 public:
  Generator(uint32_t seed, TestHost& host) : random_(seed) {
    for (const size_t rows_per_file : {2, 5, 14}) {
      const std::string name = std::format("t{}", tables_.size());
      Relation& table = tables_.emplace_back("FROM " + name);
      for (int file = 0; file < 3; ++file) {
        const Relation part = Values(rows_per_file);
        host.Append(name, {MakeFile(part.sql)});
        table.rows.insert(table.rows.end(), part.rows.begin(), part.rows.end());
      }
    }
  }

  Relation Query() {
    const Relation all = Make(1 + Below(3));
    return all.comes_in_order && Below(2) == 0 ? all : Sort(all);
  }

  // Each outer row is joined with what a few steps make of its own matches in another relation.
  Relation CorrelatedQuery() {
    const Relation outer = Make(0);
    const Relation other = Make(Below(2));
    const std::mt19937 draws = random_;
    const size_t ctes = ctes_;
    Relation out = {{}, {}, false};
    for (const Row& row : outer.rows) {
      random_ = draws;  // So that every outer row gets the same steps.
      ctes_ = ctes;
      Relation own = {std::format("FROM ({}) i WHERE i.a = o.a", other.sql),
                      Matches(row, other.rows)};
      for (size_t steps = 1 + Below(4); steps > 0; --steps) own = CorrelatedStep(std::move(own));
      out.sql = std::format("SELECT o.a, r.b, r.c FROM ({}) o, LATERAL ({}) r", outer.sql, own.sql);
      for (const Row& made : own.rows) out.rows.push_back({row[0], made[1], made[2]});
    }
    return Sort(out);
  }

 private:
  Relation CorrelatedStep(Relation in) {
    constexpr std::array kSteps = {&Generator::Filter,       &Generator::Sort,   &Generator::Top,
                                   &Generator::Limit,        &Generator::Limit,  &Generator::Group,
                                   &Generator::DistinctOn,   &Generator::Window, &Generator::Unnest,
                                   &Generator::UnnestInFrom, &Generator::Twice};
    in.comes_in_order = true;  // A correlated LIMIT goes by the order that settles ties.
    return (this->*kSteps[Below(kSteps.size())])(in);
  }

  Relation UnnestInFrom(const Relation& in) {
    const size_t item = Below(1000);
    Relation out = {
        std::format("SELECT p.a, p.b, u.c FROM ({}) p, unnest([p.c, {}]) u(c)", in.sql, item),
        {},
        false};
    for (const Row& row : in.rows) out.rows.insert(out.rows.end(), {row, {row[0], row[1], item}});
    return out;
  }

  Relation Twice(const Relation& in) {
    const std::string name = std::format("w{}", ctes_++);
    const Relation shared = {"FROM " + name, in.rows};
    Relation both = Union(Sort(shared), shared);
    both.sql = std::format("WITH {} AS ({}) {}", name, in.sql, both.sql);
    return both;
  }

  size_t Below(size_t end) { return random_() % end; }
  Key AnyKey() { return {Below(2), Below(2) == 0, Below(3) == 0}; }

  Relation Make(size_t depth) {
    if (depth == 0) return Below(10) == 0 ? Values(4) : tables_[Below(tables_.size())];
    const Relation input = Make(depth - 1);
    constexpr std::array kOfOne = {&Generator::Filter,     &Generator::Sort,   &Generator::Top,
                                   &Generator::Limit,      &Generator::Group,  &Generator::Group,
                                   &Generator::DistinctOn, &Generator::Window, &Generator::Unnest,
                                   &Generator::Lateral};
    constexpr std::array kOfTwo = {&Generator::Join,       &Generator::Join,  &Generator::Join,
                                   &Generator::Union,      &Generator::Union, &Generator::In,
                                   &Generator::Positional, &Generator::Asof};
    const size_t kind = Below(kOfOne.size() + kOfTwo.size());
    if (kind < kOfOne.size()) return (this->*kOfOne[kind])(input);
    const auto combine = kOfTwo[kind - kOfOne.size()];
    Relation both;
    if (Below(3) == 0) {
      const std::string name = std::format("w{}", ctes_++);
      const Relation shared = {"FROM " + name, input.rows, input.comes_in_order};
      both = (this->*combine)(shared, (this->*kOfOne[Below(kOfOne.size())])(shared));
      both.sql = std::format("WITH {} AS {}({}) {}", name, Below(2) == 0 ? "MATERIALIZED " : "",
                             input.sql, both.sql);
    } else {
      const Relation other = Make(Below(depth));
      both = Below(2) == 0 ? (this->*combine)(input, other) : (this->*combine)(other, input);
    }
    return both.rows.size() <= kRowsMax ? both : input;
  }

  Relation Values(size_t count) {
    const auto few = [&] { return Below(8) == 0 ? Cell() : Cell(Below(4)); };
    Relation out;
    while (out.rows.size() < count) {
      out.rows.push_back({few(), Below(20) == 0 ? kOutlier : few(), Below(1000)});
      out.sql += std::format("({}),", Text(out.rows.back()));
    }
    out.sql = std::format("SELECT COLUMNS(*)::BIGINT FROM (VALUES {}) v(a, b, c)", out.sql);
    return out;
  }

  Relation Filter(const Relation& in) {
    const size_t kind = Below(4);
    constexpr std::array kTests = {"c % 3 > 0", "a IN (0, 2, 3, 5, 7, 9)",
                                   "CASE WHEN b < 100 THEN b * 100 > 50 END",
                                   "c > (SELECT count(*) * 50 FROM t0)"};
    const auto passes = [&](const Row& row) {
      const auto& [a, b, c] = row;
      if (kind == 3) return c > std::ssize(tables_[0].rows) * 50;
      return kind == 0 ? c && *c % 3 > 0 : kind == 1 ? a && a != 1 : b > 0 && b < 100;
    };
    return {std::format("FROM ({}) WHERE {}", in.sql, kTests[kind]), Where(in.rows, passes),
            in.comes_in_order && kind != 3};
  }

  Relation Sort(const Relation& in) {
    const Key key = AnyKey();
    return {std::format("FROM ({}) ORDER BY {}", in.sql, key.Sql()), Sorted(in.rows, key)};
  }

  Relation Limited(const Relation& in) {
    const size_t limit = 1 + Below(12);
    const size_t offset = Below(2) * Below(4);
    return {std::format("{} LIMIT {} OFFSET {}", in.sql, limit, offset),
            Cut(in.rows, limit, offset)};
  }

  Relation Top(const Relation& in) { return Limited(Sort(in)); }

  // Of rows that come in any order, a limit has one answer only if it keeps them all.
  Relation Limit(const Relation& in) {
    if (in.comes_in_order) return Limited({std::format("FROM ({})", in.sql), in.rows});
    return {std::format("FROM ({}) LIMIT {}", in.sql, in.rows.size()), in.rows, false};
  }

  struct Call {
    std::string sql;
    std::function<Cell(const Rows&)> value;
  };

  Call AnyAggregate() {
    const Key key = AnyKey();
    const auto nth = [](const Rows& rows, size_t i) {
      return i < rows.size() ? rows[i][2] : Cell();
    };
    const auto has_b = [](const Row& row) { return row[1].has_value(); };
    const auto has_both = [](const Row& row) { return row[1] && row[2]; };
    const std::vector<Call> calls = {
        {"first(c)", [](const Rows& rows) { return rows.front()[2]; }},
        {"last(c)", [](const Rows& rows) { return rows.back()[2]; }},
        {"list(c)", [=](const Rows& rows) { return nth(rows, 1); }},
        {"count(*)", [](const Rows& rows) { return Cell(rows.size()); }},
        {std::format("first(c ORDER BY {})", key.Sql()),
         [=](const Rows& rows) { return Sorted(rows, key).front()[2]; }},
        {std::format("last(c ORDER BY {})", key.Sql()),
         [=](const Rows& rows) { return Sorted(rows, key).back()[2]; }},
        {std::format("list(c ORDER BY {})", key.Sql()),
         [=](const Rows& rows) { return nth(Sorted(rows, key), 1); }},
        {"arg_min(c, b)",
         [=](const Rows& rows) { return nth(Sorted(Where(rows, has_both), {1}), 0); }},
        {"arg_max_null(c, b)",
         [=](const Rows& rows) { return nth(Sorted(Where(rows, has_b), {1, true}), 0); }}};
    return calls[Below(calls.size())];
  }

  // A list is judged by its second item.
  static std::string Scalar(const std::string& call) {
    return call.starts_with("list") ? std::format("({})[2]", call) : call;
  }

  Relation Group(const Relation& in) {
    const Call b = AnyAggregate();
    const Call c = AnyAggregate();
    Relation out = {std::format("SELECT a, {} % 2 AS b, {} AS c FROM ({}) GROUP BY a",
                                Scalar(b.sql), Scalar(c.sql), in.sql),
                    {},
                    false};
    for (const Rows& group : Groups(in.rows)) {
      const Cell whole = b.value(group);
      out.rows.push_back({group[0][0], whole ? Cell(*whole % 2) : whole, c.value(group)});
    }
    return out;
  }

  Relation DistinctOn(const Relation& in) {
    const bool sorts = Below(2) == 0;
    const Key key = AnyKey();
    std::set<Cell> seen;
    Relation out = {std::format("SELECT DISTINCT ON (a) * FROM ({}){}", in.sql,
                                sorts ? " ORDER BY " + key.Sql() : ""),
                    {},
                    sorts};
    for (const Row& row : sorts ? Sorted(in.rows, key) : in.rows) {
      if (seen.insert(row[0]).second) out.rows.push_back(row);
    }
    return out;
  }

  Relation Window(const Relation& in) {
    Relation out = in;
    std::string call;
    if (Below(3) == 0) {
      const Call whole = AnyAggregate();
      call = Scalar(whole.sql + " OVER (PARTITION BY a)");
      for (Row& row : out.rows)
        row[2] = whole.value(Where(in.rows, [&](const Row& other) { return other[0] == row[0]; }));
    } else if (Below(4) == 0) {
      call = "lag(c) OVER ()";
      for (Cell before; Row& row : out.rows) std::swap(before, row[2]);
    } else {
      const Key key = AnyKey();
      const bool leads = Below(2) == 0;
      call = leads ? "lead" : "lag";
      call += Below(3) == 0 ? std::format("(c ORDER BY {}) OVER (PARTITION BY a)", key.Sql())
                            : std::format("(c) OVER (PARTITION BY a ORDER BY {})", key.Sql());
      std::vector<size_t> places = Ranked(in.rows, key);
      if (leads) std::ranges::reverse(places);
      std::map<Cell, Cell> last;
      for (const size_t i : places)
        out.rows[i][2] = std::exchange(last[in.rows[i][0]], in.rows[i][2]);
    }
    out.sql = std::format("SELECT a, b, {} AS c FROM ({})", call, in.sql);
    return out;
  }

  Relation Unnest(const Relation& in) {
    const size_t item = Below(1000);
    Relation out = {std::format("SELECT a, b, unnest([c, {}]) AS c FROM ({})", item, in.sql),
                    {},
                    in.comes_in_order};
    for (const Row& row : in.rows) out.rows.insert(out.rows.end(), {row, {row[0], row[1], item}});
    return out;
  }

  static Rows Matches(const Row& row, const Rows& others) {
    return Where(others, [&](const Row& other) { return row[0] && other[0] == row[0]; });
  }

  Relation Lateral(const Relation& in) {
    const Relation other = Make(Below(2));
    const Key key = AnyKey();
    Relation out = {std::format("SELECT l.a, l.b, r.c FROM ({}) l, LATERAL (FROM ({}) i WHERE i.a "
                                "= l.a ORDER BY {} LIMIT 2) r",
                                in.sql, other.sql, key.Sql()),
                    {},
                    false};
    for (const Row& left : in.rows) {
      for (const Row& right : Cut(Sorted(Matches(left, other.rows), key), 2))
        out.rows.push_back({left[0], left[1], right[2]});
    }
    return out;
  }

  static std::string PairSql(const Relation& left, std::string_view kind, const Relation& right) {
    return std::format(
        "SELECT l.a, r.b, (coalesce(l.c, 1) * 31 + coalesce(r.c, 2)) % 1009 AS c "
        "FROM ({}) l {} JOIN ({}) r",
        left.sql, kind, right.sql);
  }

  static Row Pair(const Row& left, const Row& right) {
    return {left[0], right[1], ((left[2].value_or(1) * 31) + right[2].value_or(2)) % 1009};
  }

  Relation Join(const Relation& left, const Relation& right) {
    constexpr std::array<std::string_view, 5> kKinds = {"", "", "LEFT", "RIGHT", "FULL"};
    const std::string_view kind = kKinds[Below(kKinds.size())];
    const bool turned = kind == "RIGHT";
    Relation out = {PairSql(left, kind, right) + " ON l.a = r.a", {}, false};
    for (const Row& row : (turned ? right : left).rows) {
      Rows matches = Matches(row, (turned ? left : right).rows);
      if (matches.empty() && !kind.empty()) matches.emplace_back();
      for (const Row& match : matches)
        out.rows.push_back(turned ? Pair(match, row) : Pair(row, match));
    }
    for (const Row& row : right.rows) {
      if (kind == "FULL" && Matches(row, left.rows).empty()) out.rows.push_back(Pair({}, row));
    }
    return out;
  }

  Relation Asof(const Relation& left, const Relation& right) {
    Relation out = {PairSql(left, "ASOF LEFT", right) + " ON l.a = r.a AND l.b >= r.b", {}, false};
    for (const Row& row : left.rows) {
      const auto is_earlier = [&](const Row& other) { return other[1] && other[1] <= row[1]; };
      const Rows earlier = Sorted(Where(Matches(row, right.rows), is_earlier), {1});
      out.rows.push_back(Pair(row, earlier.empty() ? Row() : earlier.back()));
    }
    return out;
  }

  Relation Positional(const Relation& one, const Relation& other) {
    Relation left = one.comes_in_order ? one : Sort(one);
    Relation right = other.comes_in_order ? other : Sort(other);
    Relation out = {PairSql(left, "POSITIONAL", right)};
    left.rows.resize(std::max(left.rows.size(), right.rows.size()));
    right.rows.resize(left.rows.size());
    std::ranges::transform(left.rows, right.rows, std::back_inserter(out.rows), Pair);
    return out;
  }

  Relation Union(const Relation& first, const Relation& second) {
    Relation out = {std::format("({}) UNION ALL ({})", first.sql, second.sql), first.rows,
                    first.comes_in_order && second.comes_in_order};
    out.rows.insert(out.rows.end(), second.rows.begin(), second.rows.end());
    return Below(3) == 0 ? Union(Make(0), out) : out;
  }

  Relation In(const Relation& rows, const Relation& list) {
    const char* test = Below(2) == 0 ? "l.a IN (SELECT a" : "EXISTS (SELECT 1";
    return {std::format("FROM ({}) l WHERE {} FROM ({}) r{})", rows.sql, test, list.sql,
                        test[0] == 'E' ? " WHERE r.a = l.a" : ""),
            Where(rows.rows, [&](const Row& row) { return !Matches(row, list.rows).empty(); }),
            false};
  }

  std::mt19937 random_;
  std::vector<Relation> tables_;
  size_t ctes_ = 0;
};

class MemoryStore : public ReuseStore {
 public:
  std::vector<std::optional<std::string>> Find(std::span<const Digest> keys) override {
    const std::lock_guard lock(mutex_);
    std::vector<std::optional<std::string>> found;
    for (const Digest& key : keys) found.push_back(values_[key]);
    return found;
  }
  void Keep(const Digest& key, std::string_view value) override {
    const std::lock_guard lock(mutex_);
    values_[key] = value;
  }
  void Count(const Reused& /*reused*/) override {}
  void NoteUnrepeatable() override {}

 private:
  std::mutex mutex_;
  std::map<Digest, std::optional<std::string>> values_;
};

// --gtest_random_seed=N tries other queries.
class RowOrderTest : public testing::Test {
 protected:
  static void Check(const Trace& trace, const Relation& query) {
    std::vector<std::string> right;
    std::ranges::transform(query.rows, std::back_inserter(right), Text);
    ASSERT_TRUE(trace.status.ok()) << trace.status.error().message << "\n" << query.sql;
    EXPECT_EQ(trace.rows, right) << query.sql;
  }

  ScratchDirectory scratch_;
  TestHost host_{{.threads = 3, .spill_folder = scratch_.path() / "spill"}};
  Generator generator_{static_cast<uint32_t>(GTEST_FLAG_GET(random_seed)), host_};
};

TEST_F(RowOrderTest, AnswersFollowTheManualWithAndWithoutReuse) {
  MemoryStore store;
  for (int i = 0; i < 150; ++i) {
    const Relation query = generator_.Query();
    Check(host_.Run(query.sql), query);
    for (int run = 0; run < 2; ++run) Check(host_.Run({.sql = query.sql, .reuse = &store}), query);
  }
}

TEST_F(RowOrderTest, CorrelatedSubqueriesFollowTheManual) {
  for (int i = 0; i < 200; ++i) {
    const Relation query = generator_.CorrelatedQuery();
    Check(host_.Run(query.sql), query);
  }
}

// Each read that fails makes the engine take one more of its steps, until none is left.
TEST_F(RowOrderTest, AnswersFollowTheManualAfterEachMemoryStep) {
  constexpr int kFailuresMax = 12;
  std::atomic<int> failures_left = 0;
  host_.on_read = [&] {
    if (failures_left-- > 0) throw duck::OutOfMemoryException("as the test wants");
    return Status();
  };
  int answers = 0;
  for (int i = 0; i < 60; ++i) {
    const Relation query = generator_.Query();
    for (int failures = 1; failures <= kFailuresMax; ++failures, ++answers) {
      failures_left = failures;
      const Trace trace = host_.Run(query.sql);
      if (trace.reason() == "out_of_memory" || failures_left > 0) break;
      Check(trace, query);
    }
  }
  EXPECT_GT(answers, 40);
}

}  // namespace
}  // namespace lacuna::query
