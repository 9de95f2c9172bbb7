#include "mend/write.h"

#include <arrow/io/interfaces.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/file_writer.h>

#include <algorithm>
#include <map>
#include <vector>

#include "base/parallel.h"
#include "format/writers.h"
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
      for (int64_t i = 0; i < pieces; ++i) {
        const int64_t share = (rows / pieces) + static_cast<int64_t>(i < rows % pieces);
        WriteRowGroup({row_group, share, i + 1 == pieces}, readers);
      }
    }
    parquet::WriteFileMetaData(*footer_->Finish(KeyValues()), sink_.get());
  }

 private:
  using Readers = std::vector<std::unique_ptr<Cells>>;  // by leaf; null unless it is being read

  // The rows that make one new row group.
  struct Piece {
    int row_group = 0;  // of the input
    int64_t rows = 0;
    bool is_last = false;  // of that row group
  };

  // A leaf has one codec for the whole file, which for copies must be the input's.
  std::shared_ptr<parquet::WriterProperties> Properties() const {
    parquet::WriterProperties::Builder builder;
    builder.created_by(std::string(kOwnWriter))->compression(arrow::Compression::ZSTD);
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

  void WriteRowGroup(const Piece& piece, Readers& readers) {
    parquet::RowGroupMetaDataBuilder& group = *footer_->AppendRowGroup();
    group.set_num_rows(piece.rows);
    int64_t bytes = 0;
    for (size_t first = 0; first < readers.size(); first += threads_max_) {
      const size_t count = std::min(threads_max_, readers.size() - first);
      bytes += WriteChunks(piece, first, std::span(readers).subspan(first, count), group);
    }
    group.Finish(bytes);
  }

  // They are encoded in memory side by side, and then go to the file in order. Returns their size
  // before compression.
  int64_t WriteChunks(const Piece& piece, size_t first_leaf,
                      std::span<std::unique_ptr<Cells>> readers,
                      parquet::RowGroupMetaDataBuilder& group) {
    std::vector<parquet::ColumnChunkMetaDataBuilder*> chunks;
    std::vector<std::shared_ptr<parquet::ColumnWriter>> writers(readers.size());
    std::vector<size_t> encoded;
    for (size_t i = 0; i < readers.size(); ++i) {
      const size_t leaf = first_leaf + i;
      chunks.push_back(group.NextColumnChunk());
      if (CanCopy(piece.row_group, leaf)) continue;
      if (!readers[i]) readers[i] = plan_.leaves[leaf].read(piece.row_group);
      auto pages = parquet::PageWriter::Open(sink_, CodecOf(leaf), chunks.back(), -1, -1,
                                             arrow::default_memory_pool(), true);
      writers[i] = parquet::ColumnWriter::Make(chunks.back(), std::move(pages), &*properties_);
      encoded.push_back(i);
    }
    Require(ParallelFor(encoded.size(), threads_max_, [&](size_t task) {
      return Catch([&, i = encoded[task]] {
        WriteRows(*readers[i], piece.rows, *writers[i]);
        if (piece.is_last) readers[i].reset();
        return Status();
      });
    }));
    int64_t bytes = 0;
    for (size_t i = 0; i < readers.size(); ++i) {
      const int source = plan_.leaves[first_leaf + i].copy_of.value_or(0);
      bytes += writers[i] ? writers[i]->Close() : Copy(piece.row_group, source, *chunks[i]);
    }
    return bytes;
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

  bool WritesDatesAgain() const {
    for (int leaf = 0; leaf < schema_.num_columns(); ++leaf) {
      if (!plan_.leaves[leaf].copy_of && schema_.Column(leaf)->logical_type()->is_date())
        return true;
    }
    return false;
  }

  // The keys that described the input's types would misdescribe the output's.
  std::shared_ptr<arrow::KeyValueMetadata> KeyValues() const {
    auto kept = std::make_shared<arrow::KeyValueMetadata>();
    const auto& given = input_.metadata().key_value_metadata();
    for (int64_t i = 0; given && i < given->size(); ++i) {
      const std::string& key = given->key(i);
      if (key == kArrowKey || key == kPandasKey || key.starts_with(kSparkKeyPrefix) ||
          key.starts_with("lacuna.") || key.ends_with("avro.schema") ||
          (key == kHiveCalendarKey && WritesDatesAgain())) {
        continue;
      }
      kept->Append(key, given->value(i));
    }
    if (plan_.has_real_lowest_time)
      kept->Append(std::string(format::kLowestTimeKey), std::string(format::kLowestTimeValue));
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
