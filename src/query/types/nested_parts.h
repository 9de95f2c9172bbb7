// Lets the fields of rows and the items of lists be compared as each would be by itself.
#pragma once

#include <functional>
#include <vector>

#include "query/duck.h"

namespace lacuna::query {

using ComparedSides = duck::vector<ExpressionPtr*>;

// The types of a struct's fields, or the one type of a list's items. None for other types.
std::vector<duck::LogicalType> PartsOf(const duck::LogicalType& type);

// Whether that cast makes text of a time or a number inside a nested value. The engine chooses such
// a cast for `(sym, px) = ('A', '100')`, though for `px = '100'` it reads the text as a number.
bool SpellsOutAPart(const duck::LogicalType& from, const duck::LogicalType& to);

// Takes the fields or items out of a nested value that is written out or is constant, which must
// then be replaced. Of any other value it returns none, and changes nothing.
duck::vector<ExpressionPtr> TakeApart(duck::ClientContext& context, duck::Expression& value);

// Returns a type of the shape of `whole`, to which the caller casts the sides. `compare` is given
// each part of all the sides, with the type that the engine would compare them in. It casts them,
// and returns the type that it chose.
duck::LogicalType CastParts(
    duck::ClientContext& context, const ComparedSides& sides, const duck::LogicalType& whole,
    const std::function<duck::LogicalType(const ComparedSides&, const duck::LogicalType&)>&
        compare);

}  // namespace lacuna::query
