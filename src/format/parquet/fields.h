// The ids of the Thrift fields that we read or write, from apache/parquet-format's parquet.thrift.
#pragma once

#include <cstdint>

namespace lacuna::format {

// A vendor's extension of any struct. It may hold offsets into the file
// (BinaryProtocolExtensions.md).
inline constexpr int16_t kExtensionField = 32767;

namespace file_metadata {
inline constexpr int16_t kVersion = 1;
inline constexpr int16_t kSchema = 2;
inline constexpr int16_t kNumRows = 3;
inline constexpr int16_t kRowGroups = 4;
inline constexpr int16_t kKeyValues = 5;
inline constexpr int16_t kCreatedBy = 6;
inline constexpr int16_t kColumnOrders = 7;
inline constexpr int16_t kEncryptionAlgorithm = 8;
}  // namespace file_metadata

namespace schema_element {
inline constexpr int16_t kType = 1;
inline constexpr int16_t kRepetition = 3;
inline constexpr int16_t kName = 4;
inline constexpr int16_t kNumChildren = 5;
inline constexpr int16_t kConvertedType = 6;
inline constexpr int16_t kScale = 7;
inline constexpr int16_t kPrecision = 8;
inline constexpr int16_t kLogicalType = 10;
}  // namespace schema_element

namespace key_value {
inline constexpr int16_t kKey = 1;
inline constexpr int16_t kValue = 2;
}  // namespace key_value

namespace row_group {
inline constexpr int16_t kColumns = 1;
inline constexpr int16_t kTotalByteSize = 2;
inline constexpr int16_t kNumRows = 3;
inline constexpr int16_t kSortingColumns = 4;
inline constexpr int16_t kFileOffset = 5;
inline constexpr int16_t kTotalCompressedSize = 6;
inline constexpr int16_t kOrdinal = 7;
}  // namespace row_group

namespace column_chunk {
inline constexpr int16_t kFilePath = 1;
inline constexpr int16_t kFileOffset = 2;
inline constexpr int16_t kMetadata = 3;
inline constexpr int16_t kOffsetIndexOffset = 4;
inline constexpr int16_t kColumnIndexLength = 7;
inline constexpr int16_t kCryptoMetadata = 8;
}  // namespace column_chunk

namespace column_metadata {
inline constexpr int16_t kType = 1;
inline constexpr int16_t kEncodings = 2;
inline constexpr int16_t kPathInSchema = 3;
inline constexpr int16_t kCodec = 4;
inline constexpr int16_t kNumValues = 5;
inline constexpr int16_t kTotalUncompressedSize = 6;
inline constexpr int16_t kTotalCompressedSize = 7;
inline constexpr int16_t kDataPageOffset = 9;
inline constexpr int16_t kIndexPageOffset = 10;
inline constexpr int16_t kDictionaryPageOffset = 11;
inline constexpr int16_t kEncodingStats = 13;
inline constexpr int16_t kBloomFilterOffset = 14;
inline constexpr int16_t kBloomFilterLength = 15;
}  // namespace column_metadata

namespace page_header {
inline constexpr int16_t kType = 1;
inline constexpr int16_t kUncompressedSize = 2;
inline constexpr int16_t kCompressedSize = 3;
inline constexpr int16_t kChecksum = 4;
inline constexpr int16_t kDataPage = 5;
inline constexpr int16_t kDictionaryPage = 7;
inline constexpr int16_t kDataPageV2 = 8;
inline constexpr int16_t kNumValues = 1;   // within each of the three above
inline constexpr int16_t kEncoding = 2;    // within kDataPage
inline constexpr int16_t kEncodingV2 = 4;  // within kDataPageV2
}  // namespace page_header

}  // namespace lacuna::format
