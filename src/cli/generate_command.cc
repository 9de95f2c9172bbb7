#include <iostream>
#include <memory>

#include "base/text.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/progress.h"
#include "generate/generate.h"

namespace lacuna::cli {
namespace {

Status RunGenerate(const generate::Options& options) {
  const std::stop_token stop = StopOnSignal();
  const Clock::time_point start = Clock::now();
  ProgressBar progress("Generating");
  const auto on_file = [&](const generate::Totals& done) {
    progress.Update(done.bytes,
                    done.bytes + (done.bytes / done.files * (options.files - done.files)));
  };
  LACUNA_ASSIGN(const generate::Totals totals, generate::Generate(options, stop, on_file));
  progress.Erase();
  std::cerr << std::format("Wrote {} to {}: {} rows of {} columns, {}, in {}\n",
                           Count(totals.files, "file"), Printable(options.directory.string()),
                           totals.rows, options.columns, FormatSize(totals.bytes),
                           FormatDuration(Clock::now() - start));
  return {};
}

}  // namespace

void AddGenerateCommand(CLI::App& app) {
  auto options = std::make_shared<generate::Options>();
  CLI::App& command =
      AddPlainCommand(app, "generate", "Write a made-up table of market ticks as Parquet files",
                      "lacuna generate ticks/ --files 24\n"
                      "lacuna generate ticks/ --files 1 --first-file 24\n"
                      "lacuna generate big/ --rows 65536 --large-columns ts,signal_16,signal_17",
                      [options] { return RunGenerate(*options); });
  const auto option = [&](const std::string& flag, auto& value, const std::string& help) {
    command.add_option(flag, value, help)->capture_default_str();
  };
  command.add_option("DIR", options->directory, "The folder to write to")->required();
  option("--files", options->files, "How many files");
  option("--row-groups", options->row_groups, "Row groups in each file");
  option("--rows", options->rows, "Rows in each row group");
  option("--columns", options->columns, "How many columns");
  option("--seed", options->seed, "The same seed and shape give the same bytes");
  option("--first-file", options->first_file,
         "Number of the first file; names and times go on from it");
  option("--start", options->start, "When file 0 starts, in UTC");
  DurationOption(command, "--file-span", options->file_span, "The time that each file covers");
  option("--prefix", options->prefix, "Start of each file's name");
  option("--compression", options->compression, "zstd, snappy, lz4, gzip or none");
  command
      .add_option("--large-columns", options->large_columns,
                  "Only these columns vary within a row group, so the others' chunks are tiny")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_flag("--overwrite", options->overwrite, "Replace files that exist");
  command.add_option("--threads", options->threads, "Files written at once (default: one a core)");
}

}  // namespace lacuna::cli
