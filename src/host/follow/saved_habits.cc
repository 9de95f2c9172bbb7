#include "host/follow/saved_habits.h"

#include <spdlog/spdlog.h>

#include "base/bytes.h"

namespace lacuna::host::follow {
namespace {

// After it come the XXH3 of the rest, and each table's name, root and predictor.
constexpr std::string_view kTag = "LHB1";

}  // namespace

SavedHabits HabitFile::Load() {
  const Result<std::string> bytes = file_system_.ReadFile(path_);
  if (!bytes.ok() && bytes.error().code == Code::kNotFound) return {};
  ByteReader in(bytes.ok() ? std::string_view(*bytes) : "");
  const std::string_view tag = in.Raw(kTag.size());
  const uint64_t hash = in.U64();
  if (tag != kTag || hash != FastHash(in.rest())) in.Reject();
  SavedHabits habits;
  while (!in.rest().empty()) {
    const std::string table(in.String());
    habits[table] = {in.Hash(), std::string(in.String())};
  }
  if (in.ok()) return written_ = habits;
  spdlog::warn("{} is damaged or of another release, so habits will be learnt again",
               path_.string());
  return {};
}

void HabitFile::Save(SavedHabits habits) {
  if (habits == written_) return;
  ByteWriter body;
  for (const auto& [table, saved] : habits) {
    body.String(table);
    body.Hash(saved.root);
    body.String(saved.predictor);
  }
  ByteWriter out;
  out.Raw(kTag);
  out.U64(FastHash(body.view()));
  out.Raw(body.view());
  if (const Status status = file_system_.WriteFile(path_, out.view()); !status.ok()) {
    spdlog::info("can't save habits: {}", status.error().message);
    return;
  }
  written_ = std::move(habits);
}

}  // namespace lacuna::host::follow
