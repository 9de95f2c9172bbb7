#include "publish/input/reencoding.h"

#include <utility>

#include "base/temporary.h"
#include "mend/reencode.h"

namespace lacuna::publish {

Result<std::optional<format::SealedFile>> ReencodeAndProve(const format::SealedFile& input,
                                                           const format::FileFacts& facts,
                                                           size_t threads_max,
                                                           const Workspace& workspace) {
  const auto create = [&] { return OpenTemporary(workspace.temp_dir); };
  LACUNA_ASSIGN(std::optional<mend::Reencoded> smaller,
                mend::Reencode(input.bytes, *input.footer, facts, threads_max, create));
  if (!smaller || smaller->footer->file_size() >= input.footer->file_size()) return std::nullopt;
  LACUNA_ASSIGN(const bool alike, workspace.evaluator->ReadAlike(input, facts, smaller->bytes,
                                                                 smaller->changed, threads_max));
  if (!alike) {
    return Fail(Code::kCorrupt, Reason::kRewriteMismatch,
                "the file that was made of it does not read as the same values");
  }
  return format::SealedFile{std::move(smaller->bytes), std::move(smaller->footer)};
}

}  // namespace lacuna::publish
