// Publishing to a table whose latest version has lost pages. journal/lost-pages.md has the reasons.
#pragma once

#include "publish/publish.h"

namespace lacuna::publish {

// Publish(), but if that fails on a lost page:
// - A request that replaces all files goes on as if the table had none, unless a silent origin
//   may have the root.
// - Any other first commits a version that has all its pages again, once no origin is silent that
//   might bring them back. The files of each lost page must all be among the request's, with the
//   bytes that were published, or all be among its removals. Otherwise it fails with kMissing and
//   commits nothing. So it does if it gives a page up and asks for any other change, since the
//   first version would show half of the request.
Result<Outcome> PublishOrMend(Table& table, PublishRequest request, const Workspace& workspace);

}  // namespace lacuna::publish
