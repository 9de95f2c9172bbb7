#include "origin/catalog/packer.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/clock.h"
#include "origin/catalog/packs.h"

namespace lacuna::origin {

using Check = CatalogStore::Check;

void Packer::Tick() {
  const Status worked = Work();
  const std::string failure = worked ? "" : worked.error().message;
  if (std::exchange(last_failure_, failure) == failure || worked) return;
  std::string_view advice;
  if (ledger_.check() == Check::kFailed && catalog_.check() == Check::kFailed) {
    advice =
        "; the ledger is damaged too, so this origin will not start again. Back its tables up now, "
        "and restore them onto an empty folder";
  } else if (worked.error().code == Code::kCorrupt) {
    advice = "; restart this origin, which then rebuilds that database";
  }
  spdlog::error("{}{}", failure, advice);
}

bool Packer::wants_restart() const {
  return std::set{ledger_.check(), catalog_.check()} == std::set{Check::kPassed, Check::kFailed};
}

Status Packer::Work() {
  constexpr Duration kSlice = std::chrono::milliseconds(300);
  const uint64_t since = std::exchange(changes_seen_, ledger_.changes());
  for (const std::string& table : ledger_.ChangedSince(since)) {
    const uint64_t due = PacksDue(ledger_.Of(table).state());
    if (due > 0 && std::exchange(packs_due_[table], due) != due) unpacked_.insert(table);
  }
  for (const Deadline end = After(kSlice); !unpacked_.empty();) {
    if (Clock::now() >= end) return {};
    const std::string& table = *unpacked_.begin();
    LACUNA_ASSIGN(const bool ledger_has_more, ledger_.Pack(table));
    LACUNA_ASSIGN(const bool catalog_has_more, catalog_.Pack(table, ledger_.Of(table).state()));
    if (!ledger_has_more && !catalog_has_more) unpacked_.erase(unpacked_.begin());
  }
  LACUNA_TRY(ledger_.Tidy());
  return catalog_.Tidy();
}

}  // namespace lacuna::origin
