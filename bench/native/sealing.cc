// What sealing costs in bytes and time: `bench_sealing FILE.parquet...`.
#include <algorithm>
#include <iostream>

#include "base/clock.h"
#include "base/parallel.h"
#include "format/file_check.h"
#include "format/parquet/layout.h"
#include "format/seal.h"
#include "net/wire.h"
#include "query/inspect/inspect.h"

namespace lacuna::format {
namespace {

template <typename Work>
double MedianSeconds(const Work& work) {
  std::array<double, 9> seconds{};
  for (double& taken : seconds) {
    const Clock::time_point start = Clock::now();
    LACUNA_CHECK(work().ok());
    taken = Seconds(Clock::now() - start);
  }
  std::ranges::sort(seconds);
  return seconds[seconds.size() / 2];
}

Status Measure(const Path& path) {
  LACUNA_ASSIGN(const std::string bytes, PosixFileSystem().ReadFile(path));
  const ByteSource source = ByteSource::Of(bytes);
  LACUNA_ASSIGN(const std::string unsealed, ReadTail(source));
  LACUNA_ASSIGN(const FileFacts facts, query::InspectFile(source, CoreCount()));
  LACUNA_ASSIGN(const FooterPtr footer, Seal(source, facts));
  const std::string sealed = bytes.substr(0, footer->footer_offset()) + footer->bytes();

  const auto per_chunk = [&](auto amount) {
    return static_cast<double>(amount) / footer->chunk_count();
  };
  const auto gb_per_s = [&](double seconds) {
    return static_cast<double>(bytes.size()) / seconds / 1e9;
  };
  std::cout << std::format(
      "{}: {} chunks of {:.0f} bytes\n"
      "  footer bytes a chunk: unsealed {:.0f}, sealed {:.0f}, on the wire {:.0f}, in memory "
      "{:.0f}\n"
      "  hash and parse the footer: {:.0f} ns a chunk; seal {:.2f} GB/s; check {:.2f} GB/s\n",
      path.string(), footer->chunk_count(), per_chunk(footer->footer_offset()),
      per_chunk(unsealed.size()), per_chunk(footer->bytes().size()),
      per_chunk(net::Compress(footer->bytes()).size()), per_chunk(footer->memory_bytes()),
      per_chunk(1e9 * MedianSeconds([&] { return Footer::Parse(footer->bytes()); })),
      gb_per_s(MedianSeconds([&] { return Seal(source, facts); })),
      gb_per_s(MedianSeconds([&] { return CheckFile(ByteSource::Of(sealed), footer->id()); })));
  return {};
}

}  // namespace
}  // namespace lacuna::format

int main(int argc, char** argv) {
  for (int i = 1; i < argc; ++i) {
    if (const lacuna::Status status = lacuna::format::Measure(argv[i]); !status.ok()) {
      std::cerr << argv[i] << ": " << status.error().message << "\n";
      return 1;
    }
  }
}
