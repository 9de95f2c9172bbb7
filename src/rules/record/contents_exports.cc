// The calls of Contents by which an export passes a table's record on, and a copy takes it in.
#include <algorithm>
#include <ranges>
#include <utility>

#include "base/bytes.h"
#include "format/tree/name_prefix.h"
#include "format/tree/notes.h"
#include "rules/record/contents.h"
#include "rules/record/note_keys.h"

namespace lacuna::rules {
namespace {

// Present once the parts of merged files that 0.2.0 took from exports have their notes. It lists
// those that have no parts.
const char* const kUntoldKey = "untold";
// So much of the key of a list of successors names their family.
constexpr size_t kFamilyBytes = 12;
// If a rewrite had more inputs and more outputs than this, an export shares the inputs out.
constexpr size_t kLinksEachMax = 16;

// The files that one list of successors speaks of.
struct Succession {
  size_t inputs = 0;
  size_t next_input = 0;
  std::optional<std::vector<Published>> outputs;
};

}  // namespace

Result<std::optional<std::vector<Published>>> Contents::Untold() {
  LACUNA_ASSIGN(const std::string list_key, Note(kUntoldKey));
  if (list_key.empty()) return std::nullopt;
  LACUNA_ASSIGN(std::vector<Published> files, SuccessorsIn(list_key));
  return std::optional(std::move(files));
}

void Contents::SetUntold(std::span<const Published> files) {
  notes_[kUntoldKey] = files.empty() ? kNoSuccessors : NoteList(files);
}

Result<std::string> Contents::FamilyOf(const Published& file) { return Note(FamilyKey(file)); }

Result<bool> Contents::HasOnlyPartOf(const Published& file) {
  LACUNA_ASSIGN(const std::string family, FamilyOf(file));
  if (family.empty() || family == kNoSuccessors) return false;
  LACUNA_ASSIGN(const std::string known, Note(PartKey(family)));
  return !known.empty() && known != kWholly;
}

Result<bool> Contents::CameCut(const Published& file) {
  LACUNA_ASSIGN(const std::string note, Note(CameCutKey(file)));
  return note == kChangedElsewhere;
}

void Contents::NoteCameCut(const Published& file) {
  if (std::ranges::count(copies_.at(file.id), file.name, &Copy::name) == 0)
    notes_[CameCutKey(file)] = kChangedElsewhere;
}

Result<bool> Contents::NoteShare(const std::string& family, uint64_t set, uint32_t place,
                                 uint32_t count) {
  LACUNA_ASSIGN(const std::string note, Note(PartKey(family)));
  if (note == kWholly) return true;
  ByteReader in(note);
  in.U8();
  std::set<uint32_t> places = {place};
  for (const bool is_same = in.U64() == set; is_same && in.ok() && !in.rest().empty();)
    places.insert(in.U32());
  ByteWriter out;
  out.U8(0);
  out.U64(set);
  for (const uint32_t each : places) out.U32(each);
  notes_[PartKey(family)] = places.size() == count ? kWholly : out.Take();
  return places.size() == count;
}

Result<Contents::Loans> Contents::ListLoans() {
  const std::string prefix = format::NoteName(kLoanPrefix);
  LACUNA_ASSIGN(const auto records, format::RecordsWithPrefix(tree_, pages_, prefix));
  std::map<std::string_view, std::string_view> notes;
  for (auto fresh = notes_.lower_bound(kLoanPrefix);
       fresh != notes_.end() && fresh->first.starts_with(kLoanPrefix); ++fresh)
    notes.insert(*fresh);
  for (const format::Page::Name& record : records)
    notes.emplace(std::string_view(record.name).substr(prefix.size() - 1), record.absorber_name);
  Loans loans;
  for (const auto& [key, note] : notes) {
    ByteReader in(note);
    const std::string lender(in.String());
    while (!in.rest().empty()) loans[lender].insert({std::string(in.String()), in.Hash()});
    if (!in.ok()) return format::BadTree("a note on an exported correction is malformed");
  }
  return loans;
}

void Contents::SetLoan(const std::string& lender, const std::set<Published>& borrowers) {
  ByteWriter out;
  out.String(lender);
  for (const Published& file : borrowers) {
    out.String(file.name);
    out.Hash(file.id);
  }
  notes_[LoanKey(lender)] = out.Take();
}

Status Contents::Adopt(const Published& file, std::vector<Published> heirs,
                       const std::string& family) {
  LACUNA_ASSIGN(const std::string earlier_family, FamilyOf(file));
  if (!family.empty() && family == earlier_family) {
    LACUNA_ASSIGN(const std::string fate, Note(SuccessorsKey(file)));
    LACUNA_ASSIGN(const std::vector<Published> earlier, SuccessorsIn(fate));
    std::set<Published> all(earlier.begin(), earlier.end());
    all.insert(heirs.begin(), heirs.end());
    heirs.assign(all.begin(), all.end());
  } else if (family != earlier_family) {
    notes_[FamilyKey(file)] = family.empty() ? kNoSuccessors : family;
  }
  Replace({&file, 1}, heirs);
  return {};
}

Result<std::map<Published, Descent>> Contents::Descents() {
  LACUNA_ASSIGN(const auto records, format::RecordsWithPrefix(tree_, pages_, ""));
  std::map<Published, Descent> descents;
  std::map<std::string, std::string_view> notes;
  std::map<std::string, Succession> successions;
  for (const auto& [key, value] : notes_) {
    if (!key.starts_with('s')) continue;
    notes.emplace(key, value);
    ++successions[value].inputs;
  }
  std::vector<Digest> ids;
  for (const format::Page::Name& record : records) {
    if (format::IsNoteName(record.name)) {
      const std::string key = record.name.substr(format::NoteName("").size());
      notes.emplace(key, record.absorber_name);
      const bool has_hash = key.size() == 1 + Digest::kSize;
      if (has_hash && key.starts_with('s')) ++successions[record.absorber_name].inputs;
      if (has_hash && key.starts_with('c'))
        ids.push_back(ByteReader(std::string_view(key).substr(1)).Hash());
      continue;
    }
    Descent& descent = descents[{record.name, record.id}];
    descent.is_present = record.absorber_name.empty();
    if (!descent.is_present) descent.heirs.push_back({record.absorber_name, record.absorber_id});
  }
  LACUNA_TRY(Load(ids));
  for (const auto& [id, copies] : copies_) {
    for (const Copy& copy : copies) descents[{copy.name, id}].place = copy.place;
  }
  const auto note = [&](const std::string& key) {
    const auto found = notes.find(key);
    return std::string(found == notes.end() ? "" : found->second);
  };
  const auto known = std::views::keys(descents);
  std::vector<Published> ahead(known.begin(), known.end());
  while (!ahead.empty()) {
    const Published file = std::move(ahead.back());
    ahead.pop_back();
    Descent& descent = descents[file];
    descent.is_cut = notes.contains(NoteOnCut(file.name).first);
    if (descent.is_present) continue;
    const std::string fate = note(SuccessorsKey(file));
    Succession& succession = successions[fate];
    if (!succession.outputs) {
      LACUNA_ASSIGN(succession.outputs, SuccessorsIn(fate));
    }
    const std::vector<Published>& outputs = succession.outputs.value();
    const size_t fewer = std::min(succession.inputs, outputs.size());
    const size_t stride = fewer > kLinksEachMax ? fewer : 1;
    for (size_t i = succession.next_input++ % stride; i < outputs.size(); i += stride)
      descent.heirs.push_back(outputs[i]);
    descent.family = note(FamilyKey(file));
    if (descent.family == kNoSuccessors) descent.family.clear();
    descent.came_cut = note(CameCutKey(file)) == kChangedElsewhere;
    const std::string gathered = note(PartKey(descent.family));
    descent.in_part = !gathered.empty() && gathered != kWholly;
    if (descent.family.empty() && (descent.heirs.size() > 1 || outputs.size() > 1))
      descent.family = fate.substr(0, kFamilyBytes);
    for (const Published& heir : descent.heirs) {
      if (descents.try_emplace(heir).second) ahead.push_back(heir);
    }
  }
  return descents;
}

}  // namespace lacuna::rules
