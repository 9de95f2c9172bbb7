#include "mend/write.h"

#include <arrow/io/interfaces.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/file_writer.h>

#include <algorithm>
#include <exception>
#include <map>
#include <vector>

#include "base/parallel.h"
#include "mend/durations.h"
#include "mend/meaning.h"

namespace lacuna::mend {
namespace {

void Require(const Status& status) {
  if (!status.ok()) throw Failure(status.error());
}

class FileSink : public arrow::io::OutputStream {
 public:
  explicit FileSink(File& file) : file_(file) {}

  void Append(std::string_view bytes) {
    Require(file_.Write(static_cast<uint64_t>(size_), bytes));
    size_ += std::ssize(bytes);
  }
  int64_t size() const { return size_; }

  using OutputStream::Write;
  arrow::Status Write(const void* data, int64_t count) override {
    Append({static_cast<const char*>(data), static_cast<size_t>(count)});
    return {};
  }
  arrow::Result<int64_t> Tell() const override { return size_; }
  arrow::Status Close() override { return {}; }
  bool closed() const override { return false; }

 private:
  File& file_;
  int64_t size_ = 0;
};

class Writer {
 public:
  Writer(const Input& input, const Plan& plan, std::span<const format::ByteRange> chunks,
         size_t threads_max, File& output)
      : input_(input),
        plan_(plan),
        chunks_(chunks),
        threads_max_(threads_max),
        sink_(std::make_shared<FileSink>(output)) {
    schema_.Init(plan.root);
    properties_ = Properties();
    footer_ = parquet::FileMetaDataBuilder::Make(&schema_, properties_);
  }

  void Run() {
    sink_->Append(format::kParquetMagic);
    for (int row_group = 0; row_group < input_.metadata().num_row_groups(); ++row_group) {
      const int64_t rows = plan_.row_groups[row_group].rows;
      const int64_t pieces = plan_.row_groups[row_group].pieces;
      if (pieces == 0) continue;
      Readers readers(plan_.leaves.size());
      for (size_t leaf = 0; leaf < readers.size(); ++leaf) {
        if (!CanCopy(row_group, leaf)) readers[leaf] = plan_.leaves[leaf].read(row_group);
      }
      for (int64_t i = 0; i < pieces; ++i) {
        WriteRowGroup(row_group, readers,
                      (rows / pieces) + static_cast<int64_t>(i < rows % pieces));
      }
    }
    parquet::WriteFileMetaData(*footer_->Finish(KeyValues()), sink_.get());
  }

 private:
  using Readers = std::vector<std::unique_ptr<Cells>>;  // by leaf; null if the chunk is copied

  // A leaf has one codec for the whole file, which for copies must be the input's.
  std::shared_ptr<parquet::WriterProperties> Properties() const {
    parquet::WriterProperties::Builder builder;
    // Arrow's own version is left out, so that an upgrade alone does not make another file.
    builder.created_by("lacuna publish")->compression(arrow::Compression::ZSTD);
    for (size_t leaf = 0; input_.metadata().num_row_groups() > 0 && leaf < plan_.leaves.size();
         ++leaf) {
      if (const std::optional<int> source = plan_.leaves[leaf].copy_of) {
        builder.compression(schema_.Column(static_cast<int>(leaf))->path(),
                            input_.metadata().RowGroup(0)->ColumnChunk(*source)->compression());
      }
    }
    return builder.build();
  }

  arrow::Compression::type CodecOf(size_t leaf) const {
    return properties_->compression(schema_.Column(static_cast<int>(leaf))->path());
  }

  bool CanCopy(int row_group, size_t leaf) const {
    const std::optional<int> source = plan_.leaves[leaf].copy_of;
    return source && plan_.row_groups[row_group].is_whole &&
           input_.metadata().RowGroup(row_group)->ColumnChunk(*source)->compression() ==
               CodecOf(leaf);
  }

  // Chunks are encoded in memory side by side, and then go to the file in order.
  void WriteRowGroup(int row_group, const Readers& readers, int64_t rows) {
    parquet::RowGroupMetaDataBuilder& group = *footer_->AppendRowGroup();
    group.set_num_rows(rows);
    std::vector<parquet::ColumnChunkMetaDataBuilder*> chunks;
    std::vector<std::shared_ptr<parquet::ColumnWriter>> writers(readers.size());
    for (size_t leaf = 0; leaf < readers.size(); ++leaf) {
      chunks.push_back(group.NextColumnChunk());
      if (!readers[leaf]) continue;
      auto pages = parquet::PageWriter::Open(sink_, CodecOf(leaf), chunks.back(), -1, -1,
                                             arrow::default_memory_pool(), true);
      writers[leaf] = parquet::ColumnWriter::Make(chunks.back(), std::move(pages), &*properties_);
    }
    std::vector<std::exception_ptr> failures(readers.size());
    Require(ParallelFor(readers.size(), threads_max_, [&](size_t leaf) {
      try {
        if (readers[leaf]) WriteRows(*readers[leaf], rows, *writers[leaf]);
      } catch (...) {
        failures[leaf] = std::current_exception();
      }
      return Status();
    }));
    int64_t bytes = 0;
    for (size_t leaf = 0; leaf < readers.size(); ++leaf) {
      if (failures[leaf]) std::rethrow_exception(failures[leaf]);
      bytes += writers[leaf]
                   ? writers[leaf]->Close()
                   : Copy(row_group, plan_.leaves[leaf].copy_of.value_or(0), *chunks[leaf]);
    }
    group.Finish(bytes);
  }

  // Returns the chunk's size before compression.
  int64_t Copy(int row_group, int leaf, parquet::ColumnChunkMetaDataBuilder& out) {
    const auto group = input_.metadata().RowGroup(row_group);
    const auto chunk = group->ColumnChunk(leaf);
    const format::ByteRange range = chunks_[(row_group * group->num_columns()) + leaf];
    const int64_t start = sink_->size();
    const format::ByteSource bytes = input_.bytes().Slice(range.offset, range.length);
    Require(bytes.Stream(range.length, [&](std::string_view piece) {
      sink_->Append(piece);
      return Status();
    }));
    const int64_t dictionary_bytes =
        std::max<int64_t>(chunk->data_page_offset() - static_cast<int64_t>(range.offset), 0);
    std::map<parquet::Encoding::type, int32_t> dictionaries;
    std::map<parquet::Encoding::type, int32_t> pages;
    for (const parquet::PageEncodingStats& seen : chunk->encoding_stats()) {
      const bool is_dictionary = seen.page_type == parquet::PageType::DICTIONARY_PAGE;
      (is_dictionary ? dictionaries : pages)[seen.encoding] += seen.count;
    }
    // The list of encodings is made from these counts, which older writers don't give.
    if (pages.empty()) {
      for (const parquet::Encoding::type encoding : chunk->encodings()) pages[encoding] = 1;
    }
    if (chunk->is_stats_set()) out.SetStatistics(*chunk->encoded_statistics());
    out.Finish(chunk->num_values(), dictionary_bytes > 0 ? start : 0, -1, start + dictionary_bytes,
               static_cast<int64_t>(range.length), chunk->total_uncompressed_size(),
               dictionary_bytes > 0, false, dictionaries, pages);
    return chunk->total_uncompressed_size();
  }

  // The keys that described the input's types would misdescribe the output's.
  std::shared_ptr<arrow::KeyValueMetadata> KeyValues() const {
    auto kept = std::make_shared<arrow::KeyValueMetadata>();
    const auto& given = input_.metadata().key_value_metadata();
    for (int64_t i = 0; given && i < given->size(); ++i) {
      const std::string& key = given->key(i);
      if (key == kArrowKey || key == kPandasKey || key.starts_with(kSparkKeyPrefix) ||
          key.starts_with("lacuna.") || key.ends_with("avro.schema")) {
        continue;
      }
      kept->Append(key, given->value(i));
    }
    std::vector<int> durations;
    for (size_t leaf = 0; leaf < plan_.leaves.size(); ++leaf) {
      if (plan_.leaves[leaf].is_duration) durations.push_back(static_cast<int>(leaf));
    }
    if (!durations.empty())
      kept->Append(std::string(kArrowKey), DurationsKeyValue(schema_, durations));
    return kept;
  }

  const Input& input_;
  const Plan& plan_;
  const std::span<const format::ByteRange> chunks_;
  const size_t threads_max_;
  const std::shared_ptr<FileSink> sink_;
  parquet::SchemaDescriptor schema_;
  std::shared_ptr<parquet::WriterProperties> properties_;
  std::unique_ptr<parquet::FileMetaDataBuilder> footer_;
};

}  // namespace

void WriteMended(const Input& input, const Plan& plan, std::span<const format::ByteRange> chunks,
                 size_t threads_max, File& output) {
  Writer(input, plan, chunks, threads_max, output).Run();
}

}  // namespace lacuna::mend
