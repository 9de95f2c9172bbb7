#include "publish/merge_files.h"

#include <algorithm>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "format/merge.h"
#include "format/seal.h"
#include "publish/stage.h"

namespace lacuna::publish {
namespace {

// It has no name, so a killed compaction leaves nothing behind.
Result<std::unique_ptr<File>> OpenTemporary(const Path& folder) {
  const Path path = folder / ("lacuna-compact-" + HexEncode(RandomBytes(16)));
  LACUNA_ASSIGN(auto file, PosixFileSystem().Open(path, OpenMode::kReplace));
  LACUNA_TRY(PosixFileSystem().Remove(path));
  return file;
}

Status Assemble(Table& table, std::span<const format::FooterPtr> inputs, File& out) {
  LACUNA_ASSIGN(const format::FooterPtr merged, format::MergeFooters(inputs));
  std::vector<uint32_t> first_chunks = {0};
  for (const format::FooterPtr& input : inputs) {
    first_chunks.push_back(first_chunks.back() + input->chunk_count());
  }
  LACUNA_TRY(out.Write(0, format::kParquetMagic));
  LACUNA_TRY(out.Write(merged->footer_offset(), merged->bytes()));
  return table.ReadChunks(inputs, [&](size_t input, const format::VerifiedChunk& chunk) {
    return out.Write(merged->chunk_range(first_chunks[input] + chunk.index()).offset,
                     chunk.bytes());
  });
}

Error Mismatch(std::string_view what) {
  return Fail(Code::kCorrupt, "compaction_mismatch",
              "the merged file differs from its inputs in its {}, so nothing was committed; leave "
              "these files out with --where or --prefix",
              what);
}

}  // namespace

Status CheckMerged(std::span<const format::FooterPtr> inputs, const format::Footer& output) {
  uint32_t row_group = 0;
  uint32_t chunk = 0;
  for (const format::FooterPtr& input : inputs) {
    if (format::MergeKey(*input) != format::MergeKey(output)) return Mismatch("columns");
    if (row_group + input->row_group_count() > output.row_group_count()) return Mismatch("length");
    for (uint32_t i = 0; i < input->row_group_count(); ++i) {
      if (input->rows(i) != output.rows(row_group++)) return Mismatch("row counts");
    }
    for (uint32_t i = 0; i < input->chunk_count(); ++i) {
      if (input->chunk(i).sha256 != output.chunk(chunk++).sha256) return Mismatch("chunks");
    }
  }
  if (row_group != output.row_group_count()) return Mismatch("length");
  for (uint32_t column = 0; column < output.columns().size(); ++column) {
    std::vector<format::Bounds> expected;
    for (const format::FooterPtr& input : inputs) {
      std::ranges::move(input->bounds(column), std::back_inserter(expected));
    }
    if (expected != output.bounds(column)) return Mismatch("decoded values");
  }
  return {};
}

Result<format::FooterPtr> MergeFiles(Table& table, std::span<const format::FooterPtr> inputs,
                                     size_t threads_max, const Workspace& workspace) {
  LACUNA_ASSIGN(const std::unique_ptr<File> file, OpenTemporary(workspace.temp_dir));
  LACUNA_TRY(Assemble(table, inputs, *file));
  LACUNA_ASSIGN(const format::ByteSource data, format::ByteSource::Of(*file));
  LACUNA_ASSIGN(const format::FileFacts facts, workspace.inspect(data, threads_max));
  LACUNA_ASSIGN(format::FooterPtr sealed, format::Seal(data, facts));
  LACUNA_TRY(CheckMerged(inputs, *sealed));
  LACUNA_TRY(Upload(table, data, *sealed));
  return sealed;
}

}  // namespace lacuna::publish
