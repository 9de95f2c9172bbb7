#include "format/format_testing.h"

#include <algorithm>
#include <format>
#include <random>

#include "base/bytes.h"
#include "format/merge.h"
#include "format/parquet/fields.h"
#include "format/parquet/relocate.h"
#include "format/parquet/thrift.h"
#include "format/tree/page_search.h"
#include "format/tree/tree_edit.h"

namespace lacuna::format {
namespace {

// Values of Parquet's enumerations.
constexpr int32_t kInt64 = 2;
constexpr int32_t kRequired = 0;
constexpr int32_t kUncompressed = 0;
constexpr int32_t kPlain = 0;
constexpr int32_t kRle = 3;
constexpr int32_t kRleDictionary = 8;
constexpr int32_t kDataPageType = 0;
constexpr int32_t kDictionaryPageType = 2;

std::string ColumnName(uint32_t column) { return std::format("c{}", column); }

void AppendPage(int32_t type, int32_t encoding, size_t values, std::string_view body,
                std::string& out) {
  thrift::Writer header(out);
  header.I32(page_header::kType, type);
  header.I32(page_header::kUncompressedSize, static_cast<int32_t>(body.size()));
  header.I32(page_header::kCompressedSize, static_cast<int32_t>(body.size()));
  thrift::Writer detail =
      header.Struct(type == kDataPageType ? page_header::kDataPage : page_header::kDictionaryPage);
  detail.I32(page_header::kNumValues, static_cast<int32_t>(values));
  detail.I32(2, encoding);
  if (type == kDataPageType) {
    detail.I32(3, kRle);  // of definition levels
    detail.I32(4, kRle);  // of repetition levels
  }
  detail.End();
  header.End();
  out += body;
}

// Each dictionary entry in turn, as runs of one 32-bit index.
std::string DictionaryIndexes(size_t count) {
  ByteWriter out;
  out.U8(32);
  for (uint32_t index = 0; index < count; ++index) {
    out.Varint(2);
    out.U32(index);
  }
  return out.Take();
}

class TestFileWriter {
 public:
  TestFileWriter(const TestFileShape& shape, const WriterQuirks& quirks)
      : shape_(shape), quirks_(quirks), random_(shape.seed) {}

  UnsealedTestFile Write() && {
    file_.bytes = kParquetMagic;
    thrift::Writer writer(footer_);
    writer.I32(file_metadata::kVersion, 1);
    WriteSchema(writer);
    writer.I64(file_metadata::kNumRows, int64_t{shape_.row_groups} * shape_.rows_per_row_group);
    writer.StructList(file_metadata::kRowGroups, shape_.row_groups);
    for (uint32_t row_group = 0; row_group < shape_.row_groups; ++row_group)
      WriteRowGroup(row_group);
    writer.End();
    AppendFooterEnd(footer_);
    file_.bytes += footer_;
    return std::move(file_);
  }

 private:
  void WriteSchema(thrift::Writer& writer) {
    writer.StructList(file_metadata::kSchema, shape_.columns + 1);
    thrift::Writer root(footer_);
    root.Binary(schema_element::kName, "schema");
    root.I32(schema_element::kNumChildren, static_cast<int32_t>(shape_.columns));
    root.End();
    for (uint32_t column = 0; column < shape_.columns; ++column) {
      thrift::Writer element(footer_);
      element.I32(schema_element::kType, kInt64);
      element.I32(schema_element::kRepetition, kRequired);
      element.Binary(schema_element::kName, ColumnName(column));
      element.End();
      file_.facts.columns.push_back({ColumnName(column), "BIGINT"});
    }
  }

  void WriteRowGroup(uint32_t row_group) {
    const size_t start = file_.bytes.size();
    std::vector<Bounds>& bounds = file_.facts.bounds.emplace_back(shape_.columns, Bounds::NoRows());
    thrift::Writer writer(footer_);
    writer.StructList(row_group::kColumns, shape_.columns);
    for (uint32_t column = 0; column < shape_.columns; ++column) {
      std::vector<int64_t> values(shape_.rows_per_row_group);
      int64_t row = shape_.first_row + (int64_t{row_group} * shape_.rows_per_row_group);
      for (int64_t& value : values)
        value = column == 0 ? row++ : static_cast<int64_t>(random_() >> 16U);
      if (!values.empty()) {
        const auto [min, max] = std::ranges::minmax(values);
        bounds[column] = {Int128{min}, Int128{max}, false, false, true};
      }
      WriteChunk(column, values);
    }
    writer.I64(row_group::kTotalByteSize, static_cast<int64_t>(file_.bytes.size() - start));
    writer.I64(row_group::kNumRows, shape_.rows_per_row_group);
    writer.End();
  }

  void WriteChunk(uint32_t column, std::span<const int64_t> values) {
    std::string& out = file_.bytes;
    ByteWriter plain;
    for (const int64_t value : values) plain.U64(static_cast<uint64_t>(value));
    const size_t start = out.size();
    size_t data_start = start;
    if (quirks_.dictionary) {
      AppendPage(kDictionaryPageType, kPlain, values.size(), plain.view(), out);
      if (!quirks_.dictionary_offset_zero) data_start = out.size();
      AppendPage(kDataPageType, kRleDictionary, values.size(), DictionaryIndexes(values.size()),
                 out);
    } else {
      AppendPage(kDataPageType, kPlain, values.size(), plain.view(), out);
    }
    file_.ranges.push_back({start, out.size() - start});
    out += quirks_.gap;
    DescribeChunk(column, static_cast<int64_t>(data_start));
  }

  void DescribeChunk(uint32_t column, int64_t data_start) {
    const auto start = static_cast<int64_t>(file_.ranges.back().offset);
    const auto length = static_cast<int64_t>(file_.ranges.back().length);
    const bool is_last = file_.ranges.size() == size_t{shape_.row_groups} * shape_.columns;
    const int64_t shift = is_last ? quirks_.offset_error : 0;
    // Lists of one element: the encoding PLAIN, and the column's name.
    const std::string encodings("\x15\x00", 2);
    const std::string path =
        "\x18" + std::string(1, static_cast<char>(ColumnName(column).size())) + ColumnName(column);

    thrift::Writer chunk(footer_);
    if (!quirks_.file_path.empty()) chunk.Binary(column_chunk::kFilePath, quirks_.file_path);
    chunk.I64(column_chunk::kFileOffset, 0);
    thrift::Writer metadata = chunk.Struct(column_chunk::kMetadata);
    metadata.I32(column_metadata::kType, kInt64);
    metadata.Copy({column_metadata::kEncodings, thrift::Type::kList, encodings});
    metadata.Copy({column_metadata::kPathInSchema, thrift::Type::kList, path});
    metadata.I32(column_metadata::kCodec, kUncompressed);
    metadata.I64(column_metadata::kNumValues, shape_.rows_per_row_group);
    metadata.I64(column_metadata::kTotalUncompressedSize, length);
    metadata.I64(column_metadata::kTotalCompressedSize, length + quirks_.length_error);
    metadata.I64(column_metadata::kDataPageOffset, data_start + shift);
    if (quirks_.dictionary) {
      metadata.I64(column_metadata::kDictionaryPageOffset,
                   quirks_.dictionary_offset_zero ? 0 : start + shift);
    }
    if (!quirks_.extension.empty()) metadata.Binary(kExtensionField, quirks_.extension);
    metadata.End();
    chunk.End();
  }

  const TestFileShape& shape_;
  const WriterQuirks& quirks_;
  std::mt19937_64 random_;
  UnsealedTestFile file_;
  std::string footer_;
};

}  // namespace

UnsealedTestFile MakeUnsealedTestFile(const TestFileShape& shape, const WriterQuirks& quirks) {
  return TestFileWriter(shape, quirks).Write();
}

std::string TestFile::ChunkBytes(uint32_t index) const {
  const ByteRange range = footer->chunk_range(index);
  return bytes.substr(range.offset, range.length);
}

VerifiedChunk TestFile::Verified(uint32_t index) const {
  return VerifiedChunk::Verify(footer, index, ChunkBytes(index)).value();
}

FileChunks TestFile::AllChunks(std::string table) const {
  FileChunks all{std::move(table), footer, {}};
  for (uint32_t index = 0; index < footer->chunk_count(); ++index) all.chunks.push_back(index);
  return all;
}

TestFile SealTestFile(const UnsealedTestFile& file) {
  const FooterPtr footer = Seal(ByteSource::Of(file.bytes), file.facts).value();
  return {file.bytes.substr(0, footer->footer_offset()) + footer->bytes(), footer};
}

TestFile MakeTestFile(const TestFileShape& shape) {
  return SealTestFile(MakeUnsealedTestFile(shape));
}

TestFile MergeTestFiles(std::span<const TestFile> inputs) {
  std::vector<FooterPtr> footers;
  std::string bytes(kParquetMagic);
  for (const TestFile& input : inputs) {
    footers.push_back(input.footer);
    for (uint32_t index = 0; index < input.footer->chunk_count(); ++index) {
      bytes += input.ChunkBytes(index);
    }
  }
  const FooterPtr footer = MergeFooters(footers).value();
  return {bytes + footer->bytes(), footer};
}

Result<std::vector<PagePtr>> MemoryPages::Load(std::span<const Digest> ids) {
  ++load_calls;
  pages_loaded += ids.size();
  std::vector<PagePtr> loaded;
  for (const Digest& id : ids) {
    const auto found = pages.find(id);
    if (found == pages.end()) {
      return Fail(Code::kNotFound, Reason::Named("no_such_page"), "no page {}", id.Hex());
    }
    loaded.push_back(found->second);
  }
  return loaded;
}

void MemoryPages::Add(std::span<const PagePtr> added) {
  for (const PagePtr& page : added) pages.emplace(page->id(), page);
}

Root TestTable::Commit(std::span<const TestFile> added, std::vector<std::string> removed) {
  Root root = roots.empty() ? Root{} : roots.back();
  if (!roots.empty()) root.parent = root.token().root;
  root.table = name;
  root.uuid = Sha256(name).Hex().substr(0, 32);
  root.commit_id = std::format("commit-{}", ++root.number);
  root.operation = removed.empty() ? "append" : "replace";
  root.files_added = added.size();
  root.files_removed = removed.size();
  if (root.columns.empty() && !added.empty()) {
    for (const FileColumn& column : added.front().footer->columns()) {
      root.columns.push_back({root.next_column_id++, column.name, column.type, root.number});
    }
  }

  TreeEdit edit;
  edit.remove = std::move(removed);
  for (const TestFile& file : added) {
    edit.append.push_back(DescribeFile(std::format("f{}.parquet", files_named++), *file.footer,
                                       root.columns, root.number));
    files.emplace(file.footer->id(), file);
  }
  const EditedTree edited = EditTree(root.tree, root.columns, edit, pages).value();
  pages.Add(edited.pages);
  root.tree = edited.tree;
  roots.push_back(root);
  return root;
}

Status WalkBlobs(const Tree& tree, PageSource& source,
                 const std::function<bool(const Digest& page)>& visit_page,
                 const std::function<void(const FileEntry& file)>& visit_file) {
  std::vector<Digest> pending;
  for (const std::optional<Digest>& top : {tree.files, tree.names}) {
    if (top && visit_page(*top)) pending.push_back(*top);
  }
  // A batch at a time, deepest first, so that memory does not grow with the table.
  while (!pending.empty()) {
    const size_t count = std::min(pending.size(), PageSource::kPageBatchMax);
    LACUNA_ASSIGN(const auto pages, LoadPages(std::span(pending).last(count), source));
    pending.resize(pending.size() - count);
    for (const PagePtr& page : pages) {
      for (const Page::File& file : page->files()) visit_file(file.entry);
      for (const Page::Child& child : page->children()) {
        if (visit_page(child.page)) pending.push_back(child.page);
      }
    }
  }
  return {};
}

}  // namespace lacuna::format
