#include "format/tree/live_merge.h"

#include "base/bytes.h"
#include "format/codec.h"
#include "format/live.h"
#include "format/tree/appended.h"
#include "format/tree/page_search.h"
#include "format/tree/tree_edit.h"

namespace lacuna::format {
namespace {

// An append's change begins with a hash, which this is too long to equal by chance.
constexpr std::string_view kStart = "lacuna live merge 1\n";
constexpr uint64_t kInputsMax = 4096;

Digest BasisOf(const Root& root, std::span<const FileEntry> inputs) {
  ByteWriter out;
  out.String(Root{.columns = root.columns}.Encode());
  for (const FileEntry& input : inputs) {
    out.String(input.name);
    out.Hash(input.id);
    out.Varint(input.written_at);
  }
  return Sha256(out.view());
}

// Fewer, if the head lacks them.
Result<std::vector<FileEntry>> InputsIn(const Tree& tree, const LiveMerge& merge,
                                        PageSource& pages) {
  std::vector<FileEntry> inputs;
  PageSearch search(pages);
  LACUNA_ASSIGN(const auto names, search.Find<Page::Name>(tree.names, {&merge.first_input, 1}));
  if (names.front() == nullptr || !tree.files) return inputs;
  const std::string key = FileKey(names.front()->position, merge.first_input);
  LACUNA_ASSIGN(const auto first, search.Find<Page::File>(tree.files, {&key, 1}));
  if (first.front() == nullptr) return inputs;
  inputs.push_back(first.front()->entry);
  if (merge.inputs == 1) return inputs;
  LACUNA_TRY(search.VisitFilesAfter(*tree.files, key, [&](const Page::File& file) {
    inputs.push_back(file.entry);
    return inputs.size() < merge.inputs;
  }));
  return inputs;
}

Error Overtaken(std::string_view cause) {
  return Fail(Code::kConflict, Reason::kTableChanged, "the merge no longer applies, since {}",
              cause);
}

}  // namespace

LiveMerge LiveMerge::Of(const Root& root, std::span<const FileEntry> inputs, FileEntry output) {
  LACUNA_CHECK(!inputs.empty() && inputs.size() <= kInputsMax && output.marks.empty());
  return {inputs.front().name, inputs.size(), BasisOf(root, inputs), std::move(output)};
}

bool LiveMerge::Is(std::string_view bytes) { return bytes.starts_with(kStart); }

Result<LiveMerge> LiveMerge::Parse(std::string_view bytes) {
  ByteReader in(bytes);
  const bool starts_so = in.Raw(kStart.size()) == kStart;
  LiveMerge merge{std::string(in.String()), in.Varint(), in.Hash(), ReadFileEntry(in)};
  if (starts_so && in.done() && merge.inputs >= 1 && merge.inputs <= kInputsMax) return merge;
  return Fail(Code::kCorrupt, Reason::kBadMessage, "a live merge is malformed");
}

std::string LiveMerge::Encode() const {
  ByteWriter out;
  out.Raw(kStart);
  out.String(first_input);
  out.Varint(inputs);
  out.Hash(basis);
  WriteFileEntry(output, out);
  return out.Take();
}

Result<std::vector<PagePtr>> ApplyLiveMerge(const LiveMerge& merge, const Root& head,
                                            PageSource& pages, Root& draft) {
  if (!LiveOf(head)) return Overtaken("the table is not live");
  LACUNA_ASSIGN(const std::vector<FileEntry> inputs, InputsIn(head.tree, merge, pages));
  if (inputs.size() != merge.inputs || BasisOf(head, inputs) != merge.basis)
    return Overtaken("its files or the table's columns have changed");

  TreeEdit::Compaction compaction{.output = merge.output};
  compaction.output.marks = JoinedMarks(inputs);
  uint64_t rows = 0;
  for (const FileEntry& input : inputs) {
    compaction.inputs.push_back(input.name);
    rows += input.stored_rows;
  }
  if (rows != merge.output.stored_rows) return Overtaken("its files have other rows");
  if (!compaction.output.marks.Fit()) return Overtaken("too many of its rows have been deleted");

  LACUNA_ASSIGN(EditedTree edited,
                EditTree(head.tree, head.columns, {.compact = {std::move(compaction)}}, pages));
  draft.operation = "compact";
  draft.files_added = 1;
  draft.files_removed = inputs.size();
  draft.tree = std::move(edited.tree);
  MarkOnlyAppended(draft, head);
  return std::move(edited.pages);
}

Marks JoinedMarks(std::span<const FileEntry> files) {
  std::vector<Marks::Run> runs;
  uint64_t rows_before = 0;
  for (const FileEntry& file : files) {
    for (const Marks::Run& run : file.marks.runs())
      runs.push_back({rows_before + run.first, run.count});
    rows_before += file.stored_rows;
  }
  return Marks::OfRuns(std::move(runs));
}

}  // namespace lacuna::format
