#include "query/scan/reach.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp"
#include "duckdb/common/serializer/deserializer.hpp"
#include "duckdb/main/extension/extension_loader.hpp"
#include "duckdb/optimizer/optimizer_extension.hpp"
#include "duckdb/planner/expression/bound_columnref_expression.hpp"
#include "duckdb/planner/expression_iterator.hpp"
#include "format/tree/appended.h"
#include "query/prune/listed_values.h"
#include "query/scan/table_scan.h"
#include "query/types/expressions.h"

namespace lacuna::query {
namespace {

// On one level of one tree. Where more differ, a proof is unlikely.
constexpr size_t kPagesMax = 1024;

using Filters = std::vector<ExpressionPtr>;  // Their slots are the table's columns.

struct Scans : duck::ClientContextState {
  static Scans& Of(duck::ClientContext& context) {
    return *context.registered_state->GetOrCreate<Scans>("lacuna_reach");
  }

  // The optimizer is about to learn something of the scan's version.
  void NoteLook(const duck::FunctionData* bound) { missed_one |= unvisited.contains(bound); }

  bool MayProve() const { return !missed_one && dependence != Dependence::kVersion; }

  std::map<std::string, std::vector<Filters>> by_table;  // by Table::name
  // Those of the present statement to which no filters have been pushed yet. Some leave the plan.
  std::set<const duck::FunctionData*> unvisited;
  // A scan that is copied before that is another scan, with filters of its own.
  bool before_pushdown = false;
  bool missed_one = false;
  Dependence dependence = Dependence::kRows;
};

void AddScans(duck::LogicalOperator& op, Scans& scans) {
  if (PlanOf(op) != nullptr) scans.unvisited.insert(op.Cast<duck::LogicalGet>().bind_data.get());
  for (const auto& child : op.children) AddScans(*child, scans);
}

// Returns false if it uses anything but the table's own columns.
bool ReferToColumns(const duck::LogicalGet& get, ExpressionPtr& expression) {
  if (expression->GetExpressionClass() != duck::ExpressionClass::BOUND_COLUMN_REF) {
    bool all = expression->GetExpressionClass() != duck::ExpressionClass::BOUND_REF;
    duck::ExpressionIterator::EnumerateChildren(
        *expression, [&](ExpressionPtr& child) { all = all && ReferToColumns(get, child); });
    return all;
  }
  const duck::ColumnBinding binding = expression->Cast<duck::BoundColumnRefExpression>().binding;
  if (binding.table_index != get.table_index) return false;
  const size_t column = get.GetColumnIds()[binding.column_index].GetPrimaryIndex();
  if (column >= TableOf(get).types.size()) return false;
  expression = Reference(expression->return_type, column);
  return true;
}

void NoteFilters(duck::ClientContext& context, duck::LogicalGet& get, duck::FunctionData* bound,
                 duck::vector<ExpressionPtr>& filters) {
  Scans& scans = Scans::Of(context);
  scans.before_pushdown = false;
  if (scans.unvisited.erase(bound) == 0) return;
  Filters& kept = scans.by_table[TableOf(get).name].emplace_back();
  for (const ExpressionPtr& filter : filters) {
    if (!filter->IsConsistent() || filter->HasParameter()) continue;
    ExpressionPtr copy = filter->Copy();
    if (ReferToColumns(get, copy)) kept.push_back(std::move(copy));
  }
}

// What any of a table's scans may read.
class Reach {
 public:
  Reach(duck::ClientContext& context, const format::Root& root, const std::vector<Filters>& scans)
      : columns_(root.columns), bounds_(root.columns.size()) {
    for (const Filters& filters : scans) {
      std::vector<Predicate>& predicates = scans_.emplace_back();
      for (const ExpressionPtr& filter : filters) {
        predicates.push_back(CompileFilePredicate(context, *filter));
        ForEachReference(*filter, [&](size_t column) { judged_.insert(column); });
      }
    }
  }

  // Of a FileEntry or a Summary.
  bool Covers(const auto& part) {
    for (const size_t column : judged_) bounds_[column] = part.BoundsOf(columns_[column]);
    const auto may_pass = [&](const Predicate& filter) { return filter(bounds_).may_be_true; };
    return std::ranges::any_of(
        scans_, [&](auto& filters) { return std::ranges::all_of(filters, may_pass); });
  }

 private:
  const std::vector<format::Column>& columns_;
  std::vector<std::vector<Predicate>> scans_;
  std::set<size_t> judged_;
  std::vector<format::Bounds> bounds_;
};

// What is left to compare of one tree. Its pages are all on one level.
struct Side {
  std::vector<Digest> ids;
  std::vector<format::PagePtr> pages;  // of those, once loaded
  std::vector<std::pair<uint64_t, format::FileEntry>> files;

  explicit Side(const format::Tree& tree) {
    if (tree.files) ids.push_back(*tree.files);
  }

  int level() const { return pages.empty() ? -1 : pages.front()->level(); }

  void Drop(const std::set<Digest>& shared) {
    std::erase_if(ids, [&](const Digest& id) { return shared.contains(id); });
  }

  bool Load(Source& source, const std::string& table) {
    pages.clear();
    if (ids.empty() || ids.size() > kPagesMax) return ids.empty();
    auto loaded = source.Pages(table, ids);
    if (loaded.ok()) pages = *std::move(loaded);
    return !pages.empty();
  }

  void Descend(Reach& reach) {
    ids.clear();
    for (const format::PagePtr& page : pages) {
      for (const format::Page::Child& child : page->children()) {
        if (reach.Covers(child.summary)) ids.push_back(child.page);
      }
      for (const auto& [position, entry] : page->files()) {
        if (reach.Covers(entry)) files.emplace_back(position, entry);
      }
    }
  }
};

class SourcePages final : public format::PageSource {
 public:
  SourcePages(Source& source, const std::string& table) : source_(source), table_(table) {}
  Result<std::vector<format::PagePtr>> Load(std::span<const Digest> ids) override {
    return source_.Pages(table_, ids);
  }

 private:
  Source& source_;
  const std::string& table_;
};

// Merges may have moved the rows that it reaches to other files, but not changed their order.
bool ReachesNoNewRow(Reach& reach, const format::Root& earlier, const format::Root& later,
                     Source& source) {
  if (!format::OnlyAppendedSince(later, earlier.number)) return false;
  SourcePages pages(source, later.table);
  const auto appended = format::FindAppendedRows(earlier, later, pages);
  return appended.ok() && std::ranges::none_of(appended->files, [&](const auto& file) {
           return reach.Covers(file);
         });
}

bool ReachesSameFiles(Reach& reach, const format::Root& earlier, const format::Root& later,
                      Source& source) {
  if (earlier.tree.moves != later.tree.moves) return false;
  Side old(earlier.tree);
  Side now(later.tree);
  while (!old.ids.empty() || !now.ids.empty()) {
    const std::set old_ids(old.ids.begin(), old.ids.end());
    old.Drop({now.ids.begin(), now.ids.end()});
    now.Drop(old_ids);
    if (!old.Load(source, later.table) || !now.Load(source, later.table)) return false;
    // The trees may differ in height.
    const int level = std::max(old.level(), now.level());
    if (old.level() == level) old.Descend(reach);
    if (now.level() == level) now.Descend(reach);
  }
  return old.files == now.files;
}

}  // namespace

void RegisterReach(duck::DatabaseInstance& database) {
  duck::OptimizerExtension step;
  step.pre_optimize_function = [](duck::OptimizerExtensionInput& input,
                                  duck::unique_ptr<duck::LogicalOperator>& plan) {
    Scans& scans = Scans::Of(input.context);
    scans.before_pushdown = true;
    scans.unvisited.clear();
    AddScans(*plan, scans);
  };
  duck::DBConfig::GetConfig(database).optimizer_extensions.push_back(std::move(step));

  duck::ExtensionLoader loader(database, "lacuna");
  duck::TableFunction& scan = loader.GetTableFunction(kScanFunction).functions.functions.front();
  scan.pushdown_complex_filter = NoteFilters;
  static const auto kStatistics = scan.statistics;
  scan.statistics = [](duck::ClientContext& context, const duck::FunctionData* bound,
                       duck::column_t column) {
    Scans::Of(context).NoteLook(bound);
    return kStatistics(context, bound, column);
  };
  static const auto kCardinality = scan.cardinality;
  scan.cardinality = [](duck::ClientContext& context, const duck::FunctionData* bound) {
    Scans::Of(context).NoteLook(bound);
    return kCardinality(context, bound);
  };
  static const auto kDeserialize = scan.deserialize;
  scan.deserialize = [](duck::Deserializer& in, duck::TableFunction& function) {
    duck::unique_ptr<duck::FunctionData> bound = kDeserialize(in, function);
    Scans& scans = Scans::Of(in.Get<duck::ClientContext&>());
    if (scans.before_pushdown) scans.unvisited.insert(bound.get());
    return bound;
  };
}

void NoteDependence(duck::ClientContext& context, Dependence dependence) {
  Dependence& most = Scans::Of(context).dependence;
  most = std::max(most, dependence);
}

bool HasLimitedReach(duck::ClientContext& context) {
  const Scans& scans = Scans::Of(context);
  const auto is_limited = [](const auto& table) {
    return std::ranges::none_of(table.second, &Filters::empty);
  };
  return scans.MayProve() && std::ranges::any_of(scans.by_table, is_limited);
}

bool HasSameReach(duck::ClientContext& context, const format::Root& later) {
  QueryState& query = QueryState::Of(context);
  Scans& scans = Scans::Of(context);
  const std::shared_ptr<const format::Root> earlier = query.FindTable(later.table)->root;
  if (!scans.MayProve() || earlier->columns != later.columns) return false;
  bool same = false;
  context.RunFunctionInTransaction([&] {
    Reach reach(context, later, scans.by_table[later.table]);
    same = (scans.dependence == Dependence::kRows &&
            ReachesNoNewRow(reach, *earlier, later, query.source())) ||
           ReachesSameFiles(reach, *earlier, later, query.source());
  });
  return same;
}

}  // namespace lacuna::query
