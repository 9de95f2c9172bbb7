#include "mirror/carry.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>

namespace lacuna::mirror {
namespace {

constexpr size_t kTwinTriesMax = 4;

struct RowGroup {
  SparseFilePtr file;
  uint32_t first_chunk = 0;
};

// Whether most of the two row groups' bytes are in equal chunks. A correction changes a few.
bool SameRows(const format::Footer& footer, uint32_t first_chunk,
              const format::Footer& other_footer, uint32_t other_first_chunk) {
  const auto own = footer.sketch(first_chunk / footer.leaf_count());
  const auto other = other_footer.sketch(other_first_chunk / footer.leaf_count());
  size_t equal = 0;
  for (size_t i = 0; i < own.size(); ++i) equal += own[i] == other[i] ? 1 : 0;
  return equal * 2 > own.size();
}

// False for a chunk that the excerpt does not cover, which is a hole.
bool HasHash(const SparseFile& file, uint32_t index, const Digest& sha256) {
  const format::FooterPtr excerpt = file.footer();
  return excerpt->ColumnOf(index) && excerpt->chunk(index).sha256 == sha256;
}

// The search for the holes of one file.
class SourceFinder {
 public:
  SourceFinder(FileSet& files, SparseFile& file) : files_(files), file_(file) {}

  // All of `holes` are in one row group.
  Status Search(std::span<const uint32_t> holes, std::span<const std::vector<Place>> places) {
    const uint32_t first_chunk = holes.front() - (holes.front() % footer_.leaf_count());
    std::vector<Donor> any;
    for (size_t i = 0; i < holes.size(); ++i) {
      LACUNA_ASSIGN(std::optional<Donor> source, FirstHeld(holes[i], places[i]));
      if (source) any.push_back(std::move(*source));
    }
    const auto twin = FindTwin(first_chunk, any);
    // Of many equal chunks, the one to move is the one that the compaction did.
    for (Donor& source : any) {
      std::optional<Donor> better;
      if (twin) {
        better = Take(source.wanted, twin->file, twin->first_chunk + source.wanted - first_chunk);
      }
      if (better) better->same_rows = true;
      sources_.push_back(std::move(better ? *better : source));
    }
    return {};
  }

  std::vector<Donor> TakeDonors() { return std::move(sources_); }

 private:
  // The row group of another file that has the same rows. Small
  // chunks are often equal by chance, so only the largest ones' sources are tried.
  std::optional<RowGroup> FindTwin(uint32_t first_chunk, std::span<const Donor> sources) {
    std::vector<const Donor*> leads;
    for (const Donor& source : sources) {
      const FileName& name = source.file()->name();
      if (name.table == file_.name().table && name.id != footer_.id()) leads.push_back(&source);
    }
    std::ranges::stable_sort(leads, std::greater(), [&](const Donor* lead) {
      return footer_.chunk_range(lead->wanted).length;
    });
    leads.resize(std::min(leads.size(), kTwinTriesMax));
    for (const Donor* lead : leads) {
      const uint32_t leaves = lead->file()->footer()->leaf_count();
      if (leaves != footer_.leaf_count()) continue;
      RowGroup group{lead->file(), lead->index() - (lead->index() % leaves)};
      if (SameRows(footer_, first_chunk, *group.file->footer(), group.first_chunk)) return group;
    }
    return std::nullopt;
  }

  std::optional<Donor> Take(uint32_t wanted, const SparseFilePtr& file, uint32_t index) const {
    if (!HasHash(*file, index, footer_.chunk(wanted).sha256)) return std::nullopt;
    // Claimed before it is looked at, so that it can't be evicted in between.
    Donor source{wanted, Claim(file, {index})};
    if (!file->Held(index)) return std::nullopt;
    return source;
  }

  Result<std::optional<Donor>> FirstHeld(uint32_t wanted, std::span<const Place> places) {
    for (const Place& place : places) {
      LACUNA_ASSIGN(const SparseFilePtr file,
                    ConfirmPlace(files_, place, footer_.chunk(wanted).sha256));
      if (!file) continue;
      if (std::optional<Donor> source = Take(wanted, file, place.index)) return source;
    }
    return std::nullopt;
  }

  FileSet& files_;
  SparseFile& file_;
  const format::FooterPtr excerpt_ = file_.footer();
  const format::Footer& footer_ = *excerpt_;
  std::vector<Donor> sources_;
};

}  // namespace

Result<SparseFilePtr> ConfirmPlace(FileSet& files, const Place& place, const Digest& sha256) {
  LACUNA_ASSIGN(SparseFilePtr file, files.Find(place.file));
  if (!file || !HasHash(*file, place.index, sha256) || !file->Readable(place.index)) {
    return nullptr;
  }
  return file;
}

Result<std::vector<Donor>> FindDonors(Presence& presence, FileSet& files, SparseFile& file,
                                      std::span<const uint32_t> holes) {
  if (holes.empty()) return std::vector<Donor>();
  const format::FooterPtr excerpt = file.footer();
  const format::Footer& footer = *excerpt;
  std::vector<Digest> hashes;
  hashes.reserve(holes.size());
  for (const uint32_t index : holes) hashes.push_back(footer.chunk(index).sha256);
  LACUNA_ASSIGN(const auto places, presence.FindPlaces(hashes));
  SourceFinder finder(files, file);
  for (size_t first = 0, end = 0; first < holes.size(); first = end) {
    const uint32_t row_group = holes[first] / footer.leaf_count();
    while (end < holes.size() && holes[end] / footer.leaf_count() == row_group) ++end;
    LACUNA_TRY(finder.Search(holes.subspan(first, end - first),
                             std::span(places).subspan(first, end - first)));
  }
  return finder.TakeDonors();
}

}  // namespace lacuna::mirror
