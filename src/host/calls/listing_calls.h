// The calls that list tables, versions, columns and files. While no origin answers, they show what
// this host knows and say how old that is.
#pragma once

#include "host/calls.h"

namespace lacuna::host {

Status ListTables(const Call& call);
Status ListLog(const Call& call);
Status ListSchema(const Call& call);
Status ListFiles(const Call& call);
// Gives a client the root or pages of a version, for it to prune them itself.
Status ReadPages(const Call& call);

}  // namespace lacuna::host
