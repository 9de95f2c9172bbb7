// One running origin: its server, its metrics and its background work.
#pragma once

#include <cstdint>
#include <memory>

#include "base/file.h"
#include "base/result.h"
#include "origin/options.h"

namespace lacuna::origin {

// Fails if no machine could start an origin with them. It needs no `tls`, and opens no file.
Status CheckOptions(Options options);

class Origin {
 public:
  // Accepts connections from the moment that it returns. It vouches for heads only once it has
  // checked the catalog, which /health reports.
  static Result<std::unique_ptr<Origin>> Start(FileSystem& file_system, Options options);

  // Cuts connections and waits for work in progress. Nothing that was confirmed depends on it.
  virtual ~Origin() = default;

  virtual uint16_t port() const = 0;
};

}  // namespace lacuna::origin
