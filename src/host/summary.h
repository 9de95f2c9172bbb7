// Puts together what a host tells operators of itself.
#pragma once

#include <string>

#include "base/bytes.h"
#include "base/file.h"
#include "host/recent_queries.h"
#include "mirror/mirror.h"
#include "net/summary_wire.h"
#include "net/tls/tls.h"

namespace lacuna::host {

// What it refers to must outlive it.
struct Summarizer {
  const RecentQueries& queries;
  mirror::Mirror& mirror;
  const net::TlsContext& tls;
  FileSystem& file_system;
  Path data;
  std::string site;
  bool transient = false;
  std::string instance = HexEncode(RandomBytes(6));

  net::HostSummary operator()() const;
};

}  // namespace lacuna::host
