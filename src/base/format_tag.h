// One way to refuse bytes that another release wrote, so that they never pass for damage.
#pragma once

#include <string_view>

#include "base/result.h"

namespace lacuna {

// `what` names the thing, as in "the root".
Error UnknownFormat(Code code, std::string_view what, std::string_view found,
                    std::string_view known);

// `tag` ends in its format's number, as "LBL1" does. Fails if `bytes` start with the same tag and
// another number. Anything else passes, for the parser to judge.
Status RefuseOtherFormat(Code code, std::string_view what, std::string_view bytes,
                         std::string_view tag);

}  // namespace lacuna
