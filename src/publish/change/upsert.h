// What an upsert must not lose. It is a deletion of its files' keys, beside which they are added.
#pragma once

#include "base/result.h"
#include "publish/change/change.h"
#include "publish/merge/deletion.h"

namespace lacuna::publish {

// Fails with kConflict if one row would replace several, or would lack a column in which the old
// rows may have values, unless a flag allows that.
Status CheckUpsertLosesNothing(Table& table, const format::Root& draft, const Change& upsert,
                               const format::KeySet& keys, const Deletion& deletion);

}  // namespace lacuna::publish
