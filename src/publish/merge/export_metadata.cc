#include "publish/merge/export_metadata.h"

#include <array>

#include "base/text.h"
#include "format/parquet/layout.h"
#include "format/writers.h"

namespace lacuna::publish {
namespace {

std::vector<mend::ColumnOrigin> OriginsOf(const format::Footer& footer,
                                          std::span<const format::ExportColumn> columns) {
  std::vector<mend::ColumnOrigin> origins;
  for (const format::ExportColumn& column : columns) {
    if (column.source) origins.push_back({column.name, footer.columns()[*column.source].name});
  }
  return origins;
}

bool PolarsLacksZone(std::string_view zone) {
  return (zone.starts_with('+') || zone.starts_with('-')) && !zone.ends_with("00");
}

}  // namespace

void ExportMetadata::Survey(const format::Footer& footer,
                            std::span<const format::ExportColumn> columns) {
  // Carry tells of a footer that Arrow can't read.
  const Result<mend::Zones> zones = mend::ZonesIn(footer.bytes(), OriginsOf(footer, columns));
  if (!zones.ok()) return;
  const MutexLock lock(mutex_);
  for (const auto& [steps, zone] : *zones) zones_[steps].insert(zone);
}

mend::Zones ExportMetadata::CommonZones() {
  mend::Zones common;
  const MutexLock lock(mutex_);
  for (const auto& [steps, zones] : zones_) {
    const std::string& zone = *zones.begin();
    if (zones.size() > 1) {
      NoteLocked(std::format("'{}' is declared as in UTC, since its files have both {} and {}",
                             Printable(steps.front()), Printable(zone),
                             Printable(*zones.rbegin())));
    } else if (PolarsLacksZone(zone)) {
      NoteLocked(std::format("'{}' is declared as in UTC, since Polars can't read the zone {}",
                             Printable(steps.front()), Printable(zone)));
    } else {
      common[steps] = zone;
    }
  }
  return common;
}

void ExportMetadata::NoteLocked(const std::string& note) {
  if (noted_.insert(note).second) workspace_.note(note);
}

Status ExportMetadata::Carry(const format::Footer* input,
                             std::span<const format::ExportColumn> columns, File& output) {
  LACUNA_ASSIGN(const format::ByteSource bytes, format::ByteSource::Of(output));
  LACUNA_ASSIGN(const std::string tail, format::ReadTail(bytes));
  const mend::Zones zones = CommonZones();
  Result<mend::Carried> carried =
      input == nullptr
          ? mend::CarryMetadata("", tail, {}, zones)
          : mend::CarryMetadata(input->bytes(), tail, OriginsOf(*input, columns), zones);
  if (!carried.ok()) {
    carried = mend::Carried{.left_out = {"their metadata, which Arrow can't read"}};
  }
  if (input != nullptr) carried->entries.merge(format::LowestTimeEntries(std::array{input}));
  {
    const MutexLock lock(mutex_);
    for (const std::string& lost : carried->left_out)
      NoteLocked(std::format("files that are written again lack {}", lost));
  }
  if (carried->entries.empty()) return {};
  LACUNA_TRY(mend::SetEntries(output, carried->entries));
  return output.Sync();
}

}  // namespace lacuna::publish
