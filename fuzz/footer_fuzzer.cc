// A sealed footer.
#include "fuzzer.h"
#include "use_footer.h"

void lacuna::Fuzz(std::string_view input) {
  // The fuzzer would seldom keep the length at the end right.
  std::string tail(input);
  format::AppendFooterEnd(tail);
  if (const auto footer = format::Footer::Parse(tail); footer.ok()) format::UseFooter(*footer);
}
