#include "mend/plan.h"

#include <parquet/column_page.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/text.h"
#include "mend/annotations.h"
#include "mend/declared_type.h"
#include "mend/leaf_change.h"
#include "mend/meaning.h"
#include "mend/row_counts.h"
#include "mend/variant.h"

namespace lacuna::mend {
namespace {

using parquet::ConvertedType;
using parquet::Encoding;
using parquet::LogicalType;
using parquet::Repetition;
using parquet::schema::GroupNode;
using parquet::schema::Node;
using parquet::schema::NodePtr;
using parquet::schema::NodeVector;
using parquet::schema::PrimitiveNode;
using Kind = Finding::Kind;

// A host holds every chunk that a query reads of a row group, on each of its threads. Row groups
// over these limits are cut to a quarter of them. Those of common writers' defaults stay whole.
constexpr int64_t kChunkBytesMax = int64_t{128} << 20;
constexpr int64_t kRowGroupBytesMax = int64_t{256} << 20;
constexpr int64_t kPiecesAtTheLimit = 4;
constexpr std::string_view kStandInColumn = "lacuna_no_column";

int LeafCount(const Node& node) {
  if (!node.is_group()) return 1;
  const auto& group = static_cast<const GroupNode&>(node);
  int count = 0;
  for (int i = 0; i < group.field_count(); ++i) count += LeafCount(*group.field(i));
  return count;
}

// A newer writer's annotation can't be written again, and the engine ignores it too.
std::shared_ptr<const LogicalType> KnownType(const Node& node) {
  const auto& type = node.logical_type();
  return type->is_valid() && !type->is_none() ? type : nullptr;
}

NodePtr ListOf(const std::string& name, Repetition::type repetition, const NodePtr& element) {
  return GroupNode::Make(name, repetition,
                         {GroupNode::Make("list", Repetition::REPEATED, {element})},
                         LogicalType::List());
}

bool EngineDecodes(const parquet::ColumnDescriptor& leaf, Encoding::type encoding) {
  const parquet::Type::type type = leaf.physical_type();
  if (encoding == Encoding::BYTE_STREAM_SPLIT) {
    return type == parquet::Type::FLOAT || type == parquet::Type::DOUBLE;
  }
  if (encoding == Encoding::DELTA_BYTE_ARRAY || encoding == Encoding::DELTA_LENGTH_BYTE_ARRAY) {
    return type == parquet::Type::BYTE_ARRAY && !leaf.logical_type()->is_decimal();
  }
  return true;
}

bool IsTimestamp(const parquet::ColumnDescriptor& leaf) {
  return leaf.logical_type()->is_timestamp() || leaf.physical_type() == parquet::Type::INT96;
}

// Up to pyarrow 2, Arrow compressed its version 2 pages and flagged them as plain (ARROW-10353).
// Its reader knows that by the writer's name, and the engine does not.
bool HasMislabelledPages(const Input& input) {
  const parquet::FileMetaData& file = input.metadata();
  if (!file.writer_version().VersionLt(
          parquet::ApplicationVersion::PARQUET_CPP_10353_FIXED_VERSION())) {
    return false;
  }
  for (int row_group = 0; row_group < file.num_row_groups(); ++row_group) {
    for (int leaf = 0; leaf < file.num_columns(); ++leaf) {
      const auto chunk = file.RowGroup(row_group)->ColumnChunk(leaf);
      if (chunk->compression() == arrow::Compression::UNCOMPRESSED || chunk->num_values() == 0)
        continue;
      const auto pages = input.Pages(row_group, leaf);
      while (const auto page = pages->NextPage()) {
        if (page->type() == parquet::PageType::DATA_PAGE_V2) return true;
        if (page->type() == parquet::PageType::DATA_PAGE) return false;
      }
    }
  }
  return false;
}

ColumnMeanings MeaningsOf(const Input& input) {
  // Arrow writes its key afresh for each file, and passes on whatever others it was given.
  if (const auto value = input.Find(kArrowKey)) return ArrowMeanings(*value);
  if (const auto value = input.Find(std::string(kSparkKeyPrefix) + "sql.parquet.row.metadata")) {
    return SparkMeanings(*value);
  }
  const auto value = input.Find(kPandasKey);
  return value ? PandasMeanings(*value) : ColumnMeanings();
}

// Builds the new schema. No change of shape moves a leaf's levels, since only required groups come
// or go, so such a leaf's chunks can still be copied.
class Planner {
 public:
  Planner(const Input& input, const Edits& edits, Reading reading, const RangeSearch& search)
      : input_(input),
        deleted_(edits.deleted_rows),
        reading_(reading),
        annotations_(ReadAnnotations(input)),
        ranges_(reading_ == Reading::kToday
                    ? FindStoredRanges(input, search)
                    : std::vector<IntegerRange>(input.metadata().num_columns())),
        scope_(edits.columns),
        metadata_(input.metadata()),
        undecodable_(metadata_.num_columns()) {
    if (reading_ == Reading::kToday) RefuseUncountedRows(input_, search);
  }

  Plan Run() && {
    for (int i = 0; i < metadata_.num_row_groups(); ++i) Measure(i);
    if (std::ranges::any_of(plan_.row_groups, [](const auto& group) { return group.pieces > 1; })) {
      plan_.findings.push_back(
          {Kind::kUnreadable, "it has row groups too large for a host, now split"});
    }
    for (const std::string& cause : std::set(undecodable_.begin(), undecodable_.end())) {
      if (!cause.empty()) plan_.findings.push_back({Kind::kUnreadable, "it uses " + cause});
    }
    if (HasMislabelledPages(input_)) {
      undecodable_.assign(undecodable_.size(), "mislabelled pages");
      plan_.findings.push_back(
          {Kind::kMisread, "it has pages that are compressed but flagged as plain"});
    }
    const GroupNode& root = *metadata_.schema()->group_node();
    const ColumnMeanings meanings = MeaningsOf(input_);
    NodeVector columns;
    for (column_ = 0; column_ < root.field_count(); ++column_) {
      const Node& column = *root.field(column_);
      TakeMeanings(meanings, column);
      if (FollowsRuleAfter(Reading::kOfRelease5,
                           annotations_.misleading_columns.contains(column_))) {
        Found(Kind::kMisread,
              "a type that its legacy annotation lacks or contradicts, now stated in full");
      }
      AddField(column, column.name(), columns);
    }
    if (const auto pandas = input_.Find(kPandasKey); pandas && !scope_) {
      for (const RangeIndex& index : PandasRangeIndexes(*pandas)) AddIndex(index, columns);
    }
    if (plan_.is_edited) RequireSome(root, 0, columns);
    LeaveOutDeletedRows();
    plan_.root = GroupNode::Make("schema", Repetition::REQUIRED, columns);
    return std::move(plan_);
  }

 private:
  void Measure(int index) {
    const auto row_group = metadata_.RowGroup(index);
    double load = 0;
    double bytes = 0;
    for (int leaf = 0; leaf < metadata_.num_columns(); ++leaf) {
      const auto chunk = row_group->ColumnChunk(leaf);
      bytes += static_cast<double>(chunk->total_compressed_size());
      load = std::max(load, static_cast<double>(chunk->total_compressed_size()) / kChunkBytesMax);
      if (chunk->compression() == arrow::Compression::LZ4_HADOOP) undecodable_[leaf] = "legacy LZ4";
      for (const Encoding::type encoding : chunk->encodings()) {
        if (EngineDecodes(input_.leaf(leaf), encoding)) continue;
        undecodable_[leaf] = "the encoding " + parquet::EncodingToString(encoding);
      }
    }
    load = std::max(load, bytes / kRowGroupBytesMax);
    const int64_t pieces = load <= 1 ? 1 : static_cast<int64_t>(load * kPiecesAtTheLimit) + 1;
    const int64_t lost = std::ranges::lower_bound(deleted_, input_.FirstRow(index + 1)) -
                         std::ranges::lower_bound(deleted_, input_.FirstRow(index));
    const int64_t rows = row_group->num_rows() - lost;
    plan_.row_groups.push_back({rows, std::min(pieces, rows), pieces == 1 && lost == 0});
  }

  void LeaveOutDeletedRows() {
    if (deleted_.empty()) return;
    if (deleted_.back() >= input_.rows()) {
      throw Failure(Fail(Code::kInvalid, Reason::kBadSource,
                         "its row {} is marked as deleted, but it has only {}", deleted_.back(),
                         input_.rows()));
    }
    plan_.is_edited = true;
    for (Plan::Leaf& leaf : plan_.leaves) {
      leaf.read = [read = leaf.read, &input = input_, deleted = deleted_](int row_group) {
        return Without(read(row_group), input.FirstRow(row_group), deleted);
      };
    }
  }

  void TakeMeanings(const ColumnMeanings& meanings, const Node& column) {
    const auto found = meanings.find(column.name());
    const auto count = static_cast<size_t>(LeafCount(column));
    if (found != meanings.end() && found->second.size() == count) {
      meanings_.insert(meanings_.end(), found->second.begin(), found->second.end());
      return;
    }
    meanings_.resize(meanings_.size() + count);
    if (found == meanings.end()) return;
    const auto count_of = [&](Meaning::Kind kind) {
      return std::ranges::count(found->second, kind, &Meaning::kind);
    };
    // A shredded variant has any number of leaves, so any of them may be one's.
    const auto variants = count_of(Meaning::Kind::kVariant);
    if (variants > 0)
      std::ranges::fill(std::span(meanings_).last(count), Meaning{Meaning::Kind::kVariant});
    if (variants + count_of(Meaning::Kind::kNone) == std::ssize(found->second)) return;
    // Columns of one name, or a shredded variant beside an interval.
    throw Failure(
        Fail(Code::kInvalid, Reason::kUnsupportedValue,
             "its metadata gives the column '{}' types that don't match its fields; write "
             "the file again with those fields as columns of distinct names",
             Printable(column.name())));
  }

  void Found(Kind kind, std::string_view what, bool duration = false) {
    const std::string text = std::format(
        "'{}' has {}", Printable(metadata_.schema()->group_node()->field(column_)->name()), what);
    if (!plan_.findings.empty() && plan_.findings.back().text == text) return;
    plan_.findings.push_back({kind, text, duration ? std::optional(column_) : std::nullopt});
  }

  // A struct or a file that has none of its table's fields still has its rows, and a struct its
  // nulls, which one field of nulls keeps. Without ids or names to go by, nothing can be matched.
  void RequireSome(const GroupNode& group, int first_leaf, NodeVector& fields) {
    if (!fields.empty()) return;
    if (!scope_ || scope_->empty() || first_leaf == next_leaf_ ||
        (scope_->front().stored_names.empty() && group.field(0)->field_id() < 0)) {
      throw Failure(
          Fail(Code::kInvalid, Reason::kUnsupportedSource,
               "none of the columns that it stores, or no field of one struct, can be matched "
               "to its table's; have the source rewrite it, as a compaction does"));
    }
    Cell levels;
    for (const Node* node = &group; node->parent() != nullptr; node = node->parent()) {
      if (!node->is_required()) ++levels.definition;
      if (node->is_repeated()) ++levels.repetition;
    }
    plan_.leaves.push_back({[&input = input_, first_leaf, levels](int row_group) {
      return NullsWithin(input.Read(row_group, first_leaf), levels);
    }});
    // A file's own column would hide the default or the partition value of the table's.
    std::string name = scope_->front().name;
    const auto taken = [&](const Field& field) { return ToLower(field.name) == ToLower(name); };
    if (group.parent() == nullptr) name = kStandInColumn;
    while (group.parent() == nullptr && std::ranges::any_of(*scope_, taken)) name += '_';
    fields.push_back(
        PrimitiveNode::Make(name, Repetition::OPTIONAL, LogicalType::Null(), parquet::Type::INT32));
  }

  // Under the name that the edits give it, or not at all if they give none.
  void AddField(const Node& node, const std::string& name, NodeVector& fields) {
    if (!scope_) {
      fields.push_back(Rebuild(node, name));
      return;
    }
    const Field* field = FindField(*scope_, name, node.field_id());
    plan_.is_edited |= field == nullptr || field->name != name;
    if (field == nullptr) {
      next_leaf_ += LeafCount(node);
      return;
    }
    if (std::ranges::any_of(fields,
                            [&](const NodePtr& other) { return other->name() == field->name; })) {
      throw Failure(Fail(Code::kInvalid, Reason::kAmbiguousSource,
                         "the source's schema takes two of its columns for '{}'; correct the name "
                         "mapping, or have the source rewrite the file",
                         Printable(field->name)));
    }
    const auto outer_fields = std::exchange(inner_fields_, field->fields);
    const auto outer_types = std::exchange(leaf_types_, field->leaf_types);
    fields.push_back(Rebuild(node, field->name));
    inner_fields_ = outer_fields;
    leaf_types_ = outer_types;
  }

  // A map's key and its value may both be structs.
  std::span<const Field> TakeStruct() {
    size_t count = 0;
    while (count < inner_fields_.size() &&
           inner_fields_[count].in_struct == inner_fields_[0].in_struct)
      ++count;
    return std::exchange(inner_fields_, inner_fields_.subspan(count)).first(count);
  }

  // Empty if the edits declare none.
  std::string_view TakeLeafType() {
    if (leaf_types_.empty()) return {};
    return std::exchange(leaf_types_, leaf_types_.subspan(1)).front();
  }

  // Whether to follow a rule that applies, and that the releases up to `last_without` lacked.
  bool FollowsRuleAfter(Reading last_without, bool applies) {
    if (applies) plan_.other_readings.insert(last_without);
    return applies && reading_ > last_without;
  }

  // Writers older than Parquet's variant leave its group without an annotation.
  bool IsVariant(const GroupNode& group) {
    if (group.logical_type()->is_variant()) return true;
    if (group.FieldIndex("metadata") < 0) return false;
    if (!leaf_types_.empty()) return leaf_types_.front() == "JSON";
    const Node& first = *group.field(0);
    return FollowsRuleAfter(Reading::kOfRelease2,
                            !first.is_group() && group.FieldIndex("value") >= 0 &&
                                !KnownType(first) &&
                                meanings_[next_leaf_].kind == Meaning::Kind::kVariant);
  }

  NodePtr Rebuild(const Node& node, const std::string& name) {
    if (!node.is_group()) return RebuildLeaf(node, name);
    const auto& group = static_cast<const GroupNode&>(node);
    if (IsVariant(group)) return RebuildVariant(group, name);
    const bool wraps_one = group.field_count() == 1 && group.field(0)->is_repeated();
    if (wraps_one && group.field(0)->is_group()) {
      const auto& repeated = static_cast<const GroupNode&>(*group.field(0));
      if (group.logical_type()->is_list()) return RebuildList(group, repeated, name);
      if (group.logical_type()->is_map()) return RebuildMap(group, repeated, name);
    }
    if (wraps_one && group.logical_type()->is_list()) {  // In two levels, of plain values.
      return GroupNode::Make(name, group.repetition(),
                             {RebuildLeaf(*group.field(0), group.field(0)->name())},
                             LogicalType::List());
    }
    if (group.is_repeated() && group.field_count() == 1 && !group.logical_type()->is_list()) {
      return ListOfLegacyStructs(name, Repetition::REQUIRED, group);
    }
    return GroupNode::Make(name, group.repetition(), Fields(group), KnownType(group));
  }

  NodeVector Fields(const GroupNode& group) {
    std::set<std::string> names;
    for (int i = 0; i < group.field_count(); ++i) names.insert(ToLower(group.field(i)->name()));
    const int first_leaf = next_leaf_;
    const auto outer_scope = scope_;
    if (scope_) scope_ = TakeStruct();
    NodeVector fields;
    for (int i = 0; i < group.field_count(); ++i) {
      std::string name = group.field(i)->name();
      if (name.empty()) {
        Found(Kind::kMisread, "fields without names, now named by place: v1, v2 and so on");
        name = std::format("v{}", i + 1);
        while (names.contains(name)) name += '_';
      }
      AddField(*group.field(i), name, fields);
    }
    if (group.field_count() > 0) RequireSome(group, first_leaf, fields);
    scope_ = outer_scope;
    return fields;
  }

  // The engine takes any repeated group of one field for a list of that field's values.
  NodePtr ListOfLegacyStructs(const std::string& name, Repetition::type repetition,
                              const GroupNode& repeated) {
    Found(Kind::kMisread, "a legacy list of structs of one field");
    return ListOf(name, repetition,
                  GroupNode::Make("element", Repetition::REQUIRED, Fields(repeated)));
  }

  // These are the rules for older writers in Parquet's LogicalTypes.md.
  NodePtr RebuildList(const GroupNode& list, const GroupNode& repeated, const std::string& name) {
    NodePtr inner;
    if (repeated.field_count() != 1 || repeated.logical_type()->is_list() ||
        FollowsRuleAfter(Reading::kOfRelease2, repeated.logical_type()->is_map())) {
      inner = Rebuild(repeated, repeated.name());
    } else if (repeated.name() == "array" || repeated.name() == list.name() + "_tuple" ||
               repeated.field(0)->is_repeated()) {
      if (!list.is_repeated()) return ListOfLegacyStructs(name, list.repetition(), repeated);
      const NodePtr inner_list = ListOfLegacyStructs("element", Repetition::REQUIRED, repeated);
      return GroupNode::Make("list", Repetition::REPEATED, {inner_list});
    } else {
      inner =
          GroupNode::Make("list", Repetition::REPEATED, {Rebuild(*repeated.field(0), "element")});
    }
    return GroupNode::Make(name, list.repetition(), {inner}, LogicalType::List());
  }

  NodePtr RebuildMap(const GroupNode& map, const GroupNode& entries, const std::string& name) {
    if (entries.field_count() == 1) {
      Found(Kind::kUnreadable, "a map without values, now a list of its keys");
      return ListOf(name, map.repetition(), Rebuild(*entries.field(0), "element"));
    }
    NodeVector parts;
    for (int i = 0; i < entries.field_count(); ++i) {
      parts.push_back(Rebuild(*entries.field(i), entries.field(i)->name()));
    }
    if (map.converted_type() == ConvertedType::MAP_KEY_VALUE) {
      Found(Kind::kUnreadable, "a legacy map");
    }
    return GroupNode::Make(name, map.repetition(),
                           {GroupNode::Make("key_value", Repetition::REPEATED, parts)},
                           LogicalType::Map());
  }

  NodePtr RebuildVariant(const GroupNode& group, const std::string& name) {
    Found(Kind::kMisread, "variants, now JSON with their numbers as numbers");
    TakeLeafType();
    plan_.leaves.push_back({[&input = input_, &group, first = next_leaf_](int row_group) {
      return ReadVariant(input, row_group, group, first);
    }});
    next_leaf_ += LeafCount(group);
    return PrimitiveNode::Make(name, group.repetition(), LogicalType::JSON(),
                               parquet::Type::BYTE_ARRAY);
  }

  NodePtr RebuildLeaf(const Node& node, const std::string& name) {
    const int leaf = next_leaf_++;
    const parquet::ColumnDescriptor& stored = input_.leaf(leaf);
    const std::string_view type = TakeLeafType();
    // INT96 has no annotation to change, so it becomes a plain timestamp first.
    if ((type.starts_with("TIMESTAMPTZ") && IsTimestamp(stored)) ||
        (type.starts_with("TIMESTAMP") && stored.physical_type() == parquet::Type::INT96)) {
      meanings_[leaf] = {Meaning::Kind::kInstant, 1, "", true};
    }
    // A table format's schema says whether there is a zone.
    if (FollowsRuleAfter(Reading::kOfRelease5,
                         type.empty() && HasUnmarkedInstants(input_, leaf, meanings_[leaf])))
      meanings_[leaf].kind = Meaning::Kind::kInstant;
    if (reading_ > Reading::kOfRelease2) RefuseEndsOfTime(input_, leaf, meanings_[leaf]);
    std::optional<LeafChange> found = WithoutFalseZone(stored, meanings_[leaf]);
    if (!FollowsRuleAfter(Reading::kOfRelease2, found.has_value()))
      found = ChangeOfLeaf(input_, leaf, meanings_[leaf]);
    if (auto wider = ToHoldValues(input_, leaf, meanings_[leaf], ranges_[leaf]);
        FollowsRuleAfter(Reading::kOfRelease5, wider.has_value())) {
      found = std::move(wider);
    }
    if (found) Found(Kind::kMisread, found->what, found->is_duration);
    LeafChange change = found.value_or(
        LeafChange{"", KnownType(node), stored.physical_type(), stored.type_length()});
    // Arrow would mark a legacy time of day as in UTC, but neither it nor the engine reads it so.
    const bool is_legacy_time =
        stored.logical_type()->is_time() && annotations_.legacy_leaves.contains(leaf);
    if (FollowsRuleAfter(Reading::kOfRelease5, is_legacy_time && !found && type.empty())) {
      change.logical = LogicalType::Time(
          false, static_cast<const parquet::TimeLogicalType&>(*change.logical).time_unit());
    }
    if (auto declared = ToDeclaredType(change, type, stored.path()->ToDotString())) {
      change = *std::move(declared);
      plan_.is_edited = true;
    }
    const LowestTime lowest = FindLowestTime(input_, leaf, meanings_[leaf]);
    if (FollowsRuleAfter(Reading::kOfRelease2, lowest == LowestTime::kTime))
      plan_.has_real_lowest_time = true;
    if (lowest == LowestTime::kUnknown) {
      Found(Kind::kRemark, "the lowest 64-bit time, which is pandas' NaT if fastparquet wrote it");
    }
    const bool marks_nulls = FollowsRuleAfter(Reading::kOfRelease2, lowest == LowestTime::kNull);
    if (marks_nulls) Found(Kind::kMisread, "pandas' NaT stored as a number, now null");
    const bool copied = !change.conversion && !marks_nulls && undecodable_[leaf].empty();
    const auto read = [&input = input_, leaf, marks_nulls,
                       conversion = change.conversion](int row_group) {
      std::unique_ptr<Cells> cells = input.Read(row_group, leaf);
      if (marks_nulls) cells = WithNullsFor(std::move(cells), BytesOf(kNotATime));
      return conversion ? Converted(std::move(cells), conversion) : std::move(cells);
    };
    plan_.leaves.push_back({read, copied ? std::optional(leaf) : std::nullopt, change.is_duration});
    return PrimitiveNode::Make(name, marks_nulls ? Repetition::OPTIONAL : node.repetition(),
                               change.logical ? change.logical : LogicalType::None(),
                               change.physical, change.length);
  }

  void AddIndex(const RangeIndex& index, NodeVector& columns) {
    const auto same = [&](const NodePtr& column) { return column->name() == index.name; };
    if (std::ranges::any_of(columns, same)) return;
    if (std::cmp_not_equal(index.rows, input_.rows())) {
      plan_.findings.push_back(
          {Kind::kRemark, std::format("the pandas index '{}' is left out, as pandas leaves it out: "
                                      "it describes another number of rows",
                                      Printable(index.name))});
      return;
    }
    plan_.findings.push_back(
        {Kind::kMisread,
         std::format("'{}' is a pandas index that only the footer has, now a column",
                     Printable(index.name))});
    columns.push_back(PrimitiveNode::Make(index.name, Repetition::OPTIONAL, parquet::Type::INT64));
    plan_.leaves.push_back({[&input = input_, index](int row_group) {
      const uint64_t before = input.FirstRow(row_group);
      return Sequence(static_cast<int64_t>(index.start + (before * index.step)), index.step);
    }});
  }

  const Input& input_;
  const std::span<const uint64_t> deleted_;
  const Reading reading_;
  const Annotations annotations_;
  const std::vector<IntegerRange> ranges_;  // by leaf; earlier releases found none
  // What the present struct's fields may be; absent for anything.
  std::optional<std::span<const Field>> scope_;
  std::span<const Field> inner_fields_;      // of the present field's structs that are to come
  std::span<const std::string> leaf_types_;  // of the present field's leaves that are to come
  const parquet::FileMetaData& metadata_;
  std::vector<std::string> undecodable_;  // by leaf: why, or empty
  std::vector<Meaning> meanings_;         // by leaf, up to the end of the present column
  int column_ = 0;
  int next_leaf_ = 0;
  Plan plan_;
};

}  // namespace

Plan PlanMending(const Input& input, const Edits& edits, Reading reading,
                 const RangeSearch& search) {
  return Planner(input, edits, reading, search).Run();
}

}  // namespace lacuna::mend
