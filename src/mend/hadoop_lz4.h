// Pages in Hadoop's LZ4 framing. Hadoop cuts a large block into several pieces, which Arrow's codec
// takes for damage.
#pragma once

#include <parquet/column_reader.h>

#include <memory>

namespace lacuna::mend {

// `stored` gives the pages as they lie in the file. The result throws if one is damaged.
std::unique_ptr<parquet::PageReader> HadoopLz4Pages(std::unique_ptr<parquet::PageReader> stored);

// Whether all the pages are in that framing. Others have put bare blocks under the codec's name.
bool AreHadoopLz4Pages(std::unique_ptr<parquet::PageReader> stored);

}  // namespace lacuna::mend
