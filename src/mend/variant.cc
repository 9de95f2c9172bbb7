#include "mend/variant.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "mend/variant_json.h"

namespace lacuna::mend {
namespace {

using parquet::schema::GroupNode;
using parquet::schema::Node;

// A node of the schema, with the levels at which it is present and repeats.
struct Shape {
  const Node* node = nullptr;
  int definition = 0;
  int repetition = 0;
  size_t first_leaf = 0;
  size_t end_leaf = 0;
  std::vector<Shape> children;

  const Shape* Find(std::string_view name) const {
    const auto found = std::ranges::find(
        children, name, [](const Shape& child) -> std::string_view { return child.node->name(); });
    return found == children.end() ? nullptr : &*found;
  }
};

Shape ShapeOf(const Node& node, size_t first_leaf) {
  Shape shape{&node, 0, 0, first_leaf, first_leaf + (node.is_group() ? 0 : 1)};
  for (const Node* above = &node; above->parent() != nullptr; above = above->parent()) {
    shape.definition += static_cast<int>(!above->is_required());
    shape.repetition += static_cast<int>(above->is_repeated());
  }
  if (!node.is_group()) return shape;
  const auto& group = static_cast<const GroupNode&>(node);
  for (int i = 0; i < group.field_count(); ++i) {
    shape.end_leaf = shape.children.emplace_back(ShapeOf(*group.field(i), shape.end_leaf)).end_leaf;
  }
  return shape;
}

class VariantCells : public Cells {
 public:
  VariantCells(const Input& input, int row_group, const Node& group, int first_leaf)
      : input_(input), first_leaf_(first_leaf), root_(ShapeOf(group, 0)) {
    for (size_t leaf = 0; leaf < root_.end_leaf; ++leaf) {
      leaves_.push_back(input.Read(row_group, first_leaf + static_cast<int>(leaf)));
    }
  }

  const Cell* Peek() override {
    if (cell_) return &*cell_;
    const Cell* first = leaves_.at(0)->Peek();
    if (first == nullptr) return nullptr;
    Cell cell{std::min(first->definition, static_cast<int16_t>(root_.definition)),
              first->repetition};
    cell.has_value = Enter(&root_);
    if (cell.has_value) {
      metadata_ = Take(root_.Find("metadata")).value_or("");
      cell.value = json_ = JsonOf(root_).value_or("null");
    }
    return &cell_.emplace(cell);
  }

  void Pop() override { cell_.reset(); }

 private:
  const Cell& Next(size_t leaf) {
    const Cell* cell = leaves_.at(leaf)->Peek();
    if (cell == nullptr) throw parquet::ParquetException("a variant's columns differ in length");
    return *cell;
  }

  // Whether the node is present. If not, its leaves each have one cell to say so, which is passed.
  bool Enter(const Shape* shape) {
    if (shape == nullptr) return false;
    if (Next(shape->first_leaf).definition >= shape->definition) return true;
    for (size_t leaf = shape->first_leaf; leaf < shape->end_leaf; ++leaf) {
      Next(leaf);
      leaves_[leaf]->Pop();
    }
    return false;
  }

  std::optional<std::string> Take(const Shape* leaf) {
    if (!Enter(leaf)) return std::nullopt;
    std::string value(Next(leaf->first_leaf).value);
    leaves_[leaf->first_leaf]->Pop();
    return value;
  }

  // Of a present group of `value` and `typed_value`. Empty if it has neither.
  std::optional<std::string> JsonOf(const Shape& group) {
    const Shape* typed = group.Find("typed_value");
    if (typed == nullptr && group.Find("value") == nullptr) {
      throw parquet::ParquetException("a variant's group has no value");
    }
    const std::optional<std::string> value = Take(group.Find("value"));
    if (!Enter(typed)) return value ? std::optional(VariantJson(metadata_, *value)) : std::nullopt;
    if (!typed->node->is_group()) {
      return ShreddedJson(input_.leaf(first_leaf_ + static_cast<int>(typed->first_leaf)),
                          Take(typed).value_or(""));
    }
    if (typed->node->logical_type()->is_list()) return ArrayJson(typed->children.at(0));
    JsonMembers members = value ? VariantMembers(metadata_, *value) : JsonMembers();
    for (const Shape& field : typed->children) {
      if (!Enter(&field)) continue;
      if (auto json = JsonOf(field)) members[field.node->name()] = *std::move(json);
    }
    return ObjectJson(members);
  }

  std::string ArrayJson(const Shape& repeated) {
    if (!Enter(&repeated)) return "[]";
    const Shape& element = repeated.children.at(0);
    for (std::string json = "[";; json += ',') {
      json += Enter(&element) ? JsonOf(element).value_or("null") : "null";
      const Cell* next = leaves_[repeated.first_leaf]->Peek();
      if (next == nullptr || next->repetition < repeated.repetition) return json += ']';
    }
  }

  const Input& input_;
  const int first_leaf_;
  const Shape root_;
  std::vector<std::unique_ptr<Cells>> leaves_;
  std::string metadata_;
  std::string json_;
  std::optional<Cell> cell_;
};

}  // namespace

std::unique_ptr<Cells> ReadVariant(const Input& input, int row_group, const Node& group,
                                   int first_leaf) {
  return std::make_unique<VariantCells>(input, row_group, group, first_leaf);
}

}  // namespace lacuna::mend
