// A whole file offered for publishing. If it can be sealed, the result must check out and be
// stable.
#include "format/file_check.h"
#include "format/parquet/layout.h"
#include "format/seal.h"
#include "fuzzer.h"
#include "use_footer.h"

void lacuna::Fuzz(std::string_view input) {
  using namespace format;
  const ByteSource source = ByteSource::Of(input);
  if (!CheckSealable(source).ok()) return;
  const std::string tail = ReadTail(source).value();
  FileFacts facts;
  facts.columns.resize(ParseLayout(tail).value().columns.size());

  const Result<FooterPtr> footer = Seal(source, facts);
  if (!footer.ok()) {
    LACUNA_CHECK(footer.error().code == Code::kInvalid);
    return;
  }
  const Footer& first = **footer;
  const std::string sealed = std::string(input.substr(0, first.footer_offset())) + first.bytes();
  LACUNA_CHECK(CheckFile(ByteSource::Of(sealed), first.id()).ok());
  LACUNA_CHECK(Seal(ByteSource::Of(sealed), facts).value()->id() == first.id());
  UseFooter(*footer);
}
