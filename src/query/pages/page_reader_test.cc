// Whatever a PageReader makes of a chunk, sound or damaged, the engine makes the same of it.
#include "query/pages/page_reader.h"

#include <arrow/array.h>
#include <arrow/io/memory.h>
#include <arrow/json/from_string.h>
#include <arrow/table.h>
#include <gtest/gtest.h>
#include <parquet/arrow/writer.h>

#include <format>
#include <fstream>
#include <random>

#include "base/scratch_testing.h"
#include "parquet_reader.hpp"
#include "reader/struct_column_reader.hpp"

namespace lacuna::query {
namespace {

using parquet::Encoding;
using Values = std::vector<std::string>;

constexpr size_t kRows = 700;
constexpr size_t kMagicBytes = 4;

struct Column {
  std::shared_ptr<arrow::DataType> type;
  Encoding::type encoding;
  std::function<std::string(uint64_t)> json_of;  // a random number
};

std::vector<Column> Columns() {
  const auto whole = [](uint64_t n) { return std::to_string(static_cast<int64_t>(n)); };
  const auto small = [](uint64_t n) { return std::to_string(static_cast<int32_t>(n)); };
  const auto text = [](uint64_t n) { return '"' + std::string(n % 20, 'a' + (n % 7)) + '"'; };
  const auto accents = [](uint64_t n) { return std::format("\"é{}\"", n % 90); };
  const auto cents = [](uint64_t n) { return std::format("\"{}.25\"", n % 1000); };
  const auto codes = Encoding::RLE_DICTIONARY;
  return {{arrow::int64(), codes, whole},
          {arrow::int64(), Encoding::DELTA_BINARY_PACKED, whole},
          {arrow::int32(), Encoding::DELTA_BINARY_PACKED, small},
          {arrow::float64(), codes, small},
          {arrow::decimal128(12, 2), codes, cents},
          {arrow::utf8(), codes, text},
          {arrow::utf8(), codes, accents},
          {arrow::utf8(), Encoding::PLAIN, text}};
}

std::string WriteFile(const Column& column, std::mt19937_64& random) {
  using Codec = arrow::Compression;
  const uint64_t mask = ~uint64_t{0} >> (random() % 64);
  const uint64_t nulls_in_eight = std::array{0, 0, 1, 7, 8}[random() % 5];
  std::string json = "[";
  std::string value = column.json_of(0);
  for (size_t row = 0; row < kRows; ++row) {
    // Every third hundred repeats a value.
    if (row / 100 % 3 != 1)
      value = random() % 8 < nulls_in_eight ? "null" : column.json_of(random() & mask);
    json += value + (row + 1 < kRows ? "," : "]");
  }
  const auto values = arrow::json::ArrayFromJSONString(column.type, json).ValueOrDie();
  const auto field = arrow::field("c", column.type, nulls_in_eight > 0 || random() % 2 == 0);
  parquet::WriterProperties::Builder options;
  // Damage to a compressed page seldom gets as far as its values.
  options.compression(std::array{Codec::UNCOMPRESSED, Codec::UNCOMPRESSED, Codec::SNAPPY,
                                 Codec::ZSTD}[random() % 4]);
  options.data_page_version(random() % 2 == 0 ? parquet::ParquetDataPageVersion::V1
                                              : parquet::ParquetDataPageVersion::V2);
  options.disable_write_page_index()->data_pagesize(1)->write_batch_size(50 + (random() % 700));
  options.dictionary_pagesize_limit(random() % 2 == 0 ? 300 : 1 << 20);
  if (column.encoding != Encoding::RLE_DICTIONARY)
    options.disable_dictionary()->encoding(column.encoding);
  const auto sink = arrow::io::BufferOutputStream::Create().ValueOrDie();
  PARQUET_THROW_NOT_OK(
      parquet::arrow::WriteTable(*arrow::Table::Make(arrow::schema({field}), {values}),
                                 arrow::default_memory_pool(), sink, kRows, options.build()));
  return sink->Finish().ValueOrDie()->ToString();
}

class PageReaderTest : public testing::Test {
 protected:
  PageReaderTest() {
    connection_.Query("SET threads = 1; SET enable_external_file_cache = false");
    connection_.Query("SET memory_limit = '100MB'");
  }

  // Makes the file's chunk the one that is read, and returns its length.
  size_t Open(const std::string& file) {
    Put(file);
    scan_ = std::make_unique<duck::ParquetReaderScanState>();
    reader_ = std::make_unique<duck::ParquetReader>(
        *connection_.context, duck::OpenFileInfo(path_.string()), duck::ParquetOptions());
    reader_->column_indexes.emplace_back(0);
    reader_->InitializeScan(*connection_.context, *scan_, {});
    chunk_ = reader_->GetFileMetadata()->row_groups[0].columns[0].meta_data;
    return chunk_.total_compressed_size;
  }

  void Put(const std::string& file) { std::ofstream(path_, std::ios::binary) << file; }

  // Empty after an error.
  Values ByEngine(const std::string& file) {
    Put(file);
    const auto result = connection_.Query(std::format("FROM '{}'", path_.string()));
    Values values;
    if (result->HasError()) return values;
    for (const auto& row : result->Collection().Rows())
      values.push_back(row.GetValue(0).ToString());
    return values;
  }

  // In parts of random sizes. Rows that it passes over are "-". Empty if it gives up.
  Values ByPages(const std::string& file, char slack, uint64_t seed) {
    duck::ColumnReader& engine =
        scan_->root_reader->Cast<duck::StructColumnReader>().GetChildReader(0);
    const size_t length = chunk_.total_compressed_size;
    std::vector<char> chunk(length + simd::kInputSlackBytes, slack);
    file.copy(chunk.data(), length, kMagicBytes);
    if (!pages_.Open(engine, {chunk.data(), length}, chunk_.codec, seed)) return {};
    std::mt19937_64 random(seed);
    Values values;
    while (values.size() < kRows) {
      const size_t count = std::min(kRows - values.size(), 1 + (random() % 300));
      const bool skips = random() % 4 == 0;
      duck::Vector part(engine.Type());
      if (!skips && !pages_.Read(values.size(), count, part)) return {};
      for (size_t i = 0; i < count; ++i)
        values.push_back(skips ? "-" : part.GetValue(i).ToString());
    }
    return values;
  }

  static bool Agree(const Values& ours, const Values& engines) {
    return std::ranges::equal(ours, engines,
                              [](auto& one, auto& other) { return one == "-" || one == other; });
  }

  ScratchDirectory scratch_;
  Path path_ = scratch_.path() / "file.parquet";
  duck::DuckDB database_{nullptr};
  duck::Connection connection_{database_};
  std::unique_ptr<duck::ParquetReader> reader_;
  std::unique_ptr<duck::ParquetReaderScanState> scan_;
  duckdb_parquet::ColumnMetaData chunk_;
  PageReader pages_{duck::BufferAllocator::Get(*connection_.context)};
};

TEST_F(PageReaderTest, ReadsEverySoundChunkOfItsKinds) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 40; ++round) {
    for (const Column& column : Columns()) {
      const std::string file = WriteFile(column, random);
      Open(file);
      const Values ours = ByPages(file, 0, random());
      ASSERT_EQ(ours.size(), kRows) << column.type->ToString() << ", round " << round;
      ASSERT_TRUE(Agree(ours, ByEngine(file))) << column.type->ToString() << ", round " << round;
    }
  }
}

TEST_F(PageReaderTest, ADamagedChunkGivesTheEnginesValuesOrIsLeftToIt) {
  std::mt19937_64 random(2);
  size_t compared = 0;
  size_t left = 0;
  for (int round = 0; round < 12; ++round) {
    for (const Column& column : Columns()) {
      const std::string sound = WriteFile(column, random);
      const size_t length = Open(sound);
      for (int trial = 0; trial < 20; ++trial) {
        std::string file = sound;
        for (size_t changes = 1 + (random() % 2); changes > 0; --changes) {
          const size_t reach = random() % 2 == 0 ? length : std::min<size_t>(length, 80);
          char& byte = file[kMagicBytes + (random() % reach)];
          const auto old = static_cast<uint8_t>(byte);
          byte = static_cast<char>(
              std::array<uint64_t, 5>{random(), old + 1U, old - 2U, 0, 0xff}[random() % 5]);
        }
        const uint64_t seed = random();
        const Values ours = ByPages(file, 0, seed);
        ASSERT_EQ(ours, ByPages(file, '\xff', seed)) << "the bytes after the chunk showed";
        left += ours.empty() ? 1 : 0;
        // The engine's error may be about rows that were passed over, or a field that has no use.
        const Values engines = ours.empty() ? Values() : ByEngine(file);
        if (engines.empty()) continue;
        ++compared;
        ASSERT_TRUE(Agree(ours, engines)) << column.type->ToString() << ", round " << round;
      }
    }
  }
  EXPECT_GT(compared, 200);
  EXPECT_GT(left, 200);
}

}  // namespace
}  // namespace lacuna::query
