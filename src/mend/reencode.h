// Re-encoding: the same file, with each chunk in another form where shrink.h says that it pays.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"
#include "base/hash.h"
#include "base/result.h"
#include "format/byte_source.h"
#include "format/footer.h"
#include "format/seal.h"
#include "mend/metadata.h"

namespace lacuna::mend {

struct Reencoded {
  // Not sealed. It reads the chunks that were kept from the input, which must outlive it.
  format::ByteSource bytes;
  format::FooterPtr footer;   // what sealing makes of it, if it has the input's values
  std::vector<bool> changed;  // by chunk
};

// `footer` is what sealing makes of `input` and `facts`. Gives nothing if no chunk shrinks. The
// file keeps the writer's schema, statistics and key-value entries, but no page index or bloom
// filter. `create` is called once at most, for a file that takes the new chunks. Holds one chunk
// for each thread. Fails as `input`, `create` and its file do.
Result<std::optional<Reencoded>> Reencode(
    const format::ByteSource& input, const format::Footer& footer, const format::FileFacts& facts,
    size_t threads_max, const std::function<Result<std::unique_ptr<File>>()>& create);

// The sealed file `input` with its split floats in plain pages again, for readers that lack that
// encoding. Gives nothing if it has none. It has the same source, and is otherwise as Reencode's.
Result<std::optional<Reencoded>> WithoutSplits(
    const format::ByteSource& input, const format::Footer& footer,
    const std::function<Result<std::unique_ptr<File>>()>& create);

// In a footer. Its value is the source's id, and then a hash of the schema and chunks that it
// speaks of, since other programs copy entries into files of their own.
inline constexpr std::string_view kSourceKey = "lacuna.source";

// That entry, encoded, for a file with the schema and chunks of `footer`.
std::string SourceEntry(const Digest& source, const format::Footer& footer);

// The id of the file that this one is a re-encoding of, or else its own. So an export counts as the
// same data as the file that was published.
Digest SourceOf(const format::Footer& footer);

// The footer's bytes with these key-value entries. The file is still sealed, and has the same
// source.
Result<std::string> WithEntries(const format::Footer& footer, const Entries& entries);

}  // namespace lacuna::mend
