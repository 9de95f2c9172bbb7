// What a Source may be too, if it can fetch while the query goes on with other work.
#pragma once

#include "query/source.h"

namespace lacuna::query {

class Lookahead {
 public:
  virtual ~Lookahead() = default;

  // The query will soon ask for these footers. It returns at once, and may do nothing.
  virtual void AnnounceFooters(const FooterRequest& request) = 0;
};

inline void AnnounceFooters(Source& source, const FooterRequest& request) {
  if (auto* const lookahead = dynamic_cast<Lookahead*>(&source))
    lookahead->AnnounceFooters(request);
}

}  // namespace lacuna::query
