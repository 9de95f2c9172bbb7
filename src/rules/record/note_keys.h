// The keys of the notes that Contents keeps in a tree, and their fixed values. They are stored.
#pragma once

#include <cstddef>
#include <format>
#include <string>

#include "base/hash.h"
#include "rules/record/contents.h"

namespace lacuna::rules {

// A note can't be taken out, so this stands for the list of a file that is back as itself.
inline constexpr const char* kNoSuccessors = "-";
inline constexpr const char* kEmptied = "x";
inline constexpr const char* kWholly = "-";
// Whether a file's rows were deleted or rewritten before an export brought them.
inline constexpr const char* kChangedElsewhere = "1";
inline constexpr const char* kUnchanged = "-";
// So much of the hash of a path or a name stands for it.
inline constexpr size_t kSourceBytes = 12;

inline std::string CopiesKey(const Digest& id) { return "c" + std::string(id.view()); }

inline std::string SuccessorsKey(const Published& file) {
  return "s" + std::string(Sha256(std::string(file.id.view()) + file.name).view());
}

inline std::string FamilyKey(const Published& file) { return "f" + SuccessorsKey(file).substr(1); }

inline std::string CameCutKey(const Published& file) { return "a" + SuccessorsKey(file).substr(1); }

// It sorts beside the note of the file's copies, so that an append reads one page for both.
inline std::string CameKey(const Published& file) {
  return CopiesKey(file.id) + std::string(Sha256(file.name).view().substr(0, kSourceBytes));
}
inline bool IsCameKey(const std::string& key, const Digest& id) {
  return key.starts_with(CopiesKey(id)) && key.size() == CopiesKey(id).size() + kSourceBytes;
}

// The copies of these bytes that rollbacks have taken out. It sorts there too.
inline std::string UndoneKey(const Digest& id) { return CopiesKey(id) + "r"; }
// The undone version that had taken them again. `sign` is the hash of a SourceKey, or an identity.
inline std::string UndoneRepeatKey(const Digest& id, uint64_t sign) {
  return UndoneKey(id) + std::format("{:016x}", sign);
}
inline bool IsUndoneRepeatKey(const std::string& key, const Digest& id) {
  return key.starts_with(UndoneKey(id)) && key.size() == UndoneRepeatKey(id, 0).size();
}

inline constexpr const char* kUpsertPrefix = "k";
inline std::string UpsertKey(const Published& file) {
  return kUpsertPrefix + SuccessorsKey(file).substr(1);
}

inline constexpr const char* kLoanPrefix = "g";
inline std::string LoanKey(const std::string& name) {
  return kLoanPrefix + std::string(Sha256(name).view());
}

// A block of its own would part the few notes that every publish reads, and so cost it more pages.
inline std::string SourceKey(const Path& source) {
  return "c" + std::string(Sha256(source.native()).view().substr(0, kSourceBytes));
}
inline bool IsSourceKey(const std::string& key) {
  return key.starts_with('c') && key.size() == 1 + kSourceBytes;
}

inline std::string ReplacedKey(const std::string& name) { return "t" + name; }
// The names of the files whose place it had until a rollback.
inline std::string UndoneReplacementKey(const std::string& name) { return "v" + name; }

inline std::string PartKey(const std::string& family) { return "p" + family; }

inline std::string FormerKey(const std::string& name) { return "n" + name; }

}  // namespace lacuna::rules
