#include "format/moves/move_pages.h"

#include <unordered_map>
#include <utility>

#include "base/bytes.h"
#include "format/codec.h"
#include "format/tree/page_search.h"

namespace lacuna::format {
namespace {

// Between these, a leaf ends where the homes say so. Each move is stored against the one before, so
// an edit leaves most leaves as they were.
constexpr size_t kLeafBytesMin = size_t{16} << 10;
constexpr size_t kLeafBytesMax = size_t{256} << 10;
constexpr uint64_t kHomesPerCut = 4;

std::vector<PagePtr> MakeLeaves(const Moves& moves) {
  std::vector<PagePtr> leaves;
  ByteWriter out;
  std::unordered_map<uint32_t, size_t> listed;
  Moves::Move last;
  for (const Moves::Move& move : moves.all()) {
    const std::string& home = moves.homes()[move.home];
    if (out.size() >= kLeafBytesMax || (out.size() >= kLeafBytesMin && move.home != last.home &&
                                        FastHash(home) % kHomesPerCut == 0)) {
      leaves.push_back(Page::OfMoves(std::exchange(out, {}).Take()));
      listed.clear();
    }
    const bool names_home = listed.empty() || move.home != last.home;
    out.Varint((4 * (move.anchor - last.anchor)) + (names_home ? 2 : 0) +
               (move.rows.count > 1 ? 1 : 0));
    WriteSigned(Int128{move.rows.first} - last.rows.end(), out);
    if (move.rows.count > 1) out.Varint(move.rows.count);
    if (names_home) {
      const auto [place, is_new] = listed.emplace(move.home, listed.size());
      out.Varint(place->second);
      if (is_new) out.String(home);
    }
    last = move;
  }
  if (out.size() > 0) leaves.push_back(Page::OfMoves(out.Take()));
  return leaves;
}

Error Misfit() { return BadTree("its moved rows don't fit its files"); }

}  // namespace

Status StoreMoves(Moves::Builder moves, Tree& tree, std::vector<PagePtr>& pages) {
  const std::optional<Moves> finished = std::move(moves).Finish(tree.summary.rows);
  if (!finished) return Misfit();
  std::vector<PagePtr> made = MakeLeaves(*finished);
  if (made.size() > 1) {
    std::vector<Page::Child> children;
    children.reserve(made.size());
    for (const PagePtr& leaf : made) children.push_back({FileKey(children.size(), ""), leaf->id()});
    made.push_back(Page::Make(Page::Kind::kMoves, 1, std::move(children)));
  }
  const auto top = made.empty() ? std::nullopt : std::optional(made.back()->id());
  if (std::exchange(tree.moves, top) != top) pages.insert(pages.end(), made.begin(), made.end());
  return {};
}

Result<std::vector<PagePtr>> LoadMovePages(const Tree& tree, PageSource& source) {
  if (!tree.moves) return std::vector<PagePtr>();
  LACUNA_ASSIGN(std::vector<PagePtr> top, LoadPages({&*tree.moves, 1}, source));
  if (top.front()->level() == 0) return top;
  std::vector<Digest> ids;
  for (const Page::Child& child : top.front()->children()) ids.push_back(child.page);
  return LoadPages(ids, source);
}

Result<Moves> DecodeMoves(const Tree& tree, std::span<const PagePtr> leaves) {
  Moves::Builder builder;
  Moves::Move move;
  for (const PagePtr& leaf : leaves) {
    if (leaf->moves().empty()) return BadTree("a page is out of place");
    std::vector<std::string_view> homes;
    uint64_t home = 0;
    for (ByteReader in(leaf->moves()); !in.rest().empty();) {
      const uint64_t head = in.Varint();
      move.anchor += head / 4;
      move.rows.first = move.rows.end() + static_cast<uint64_t>(ReadSigned(in));
      move.rows.count = (head & 1U) != 0 ? in.Varint() : 1;
      if ((head & 2U) != 0) {
        home = in.Varint();
        if (home == homes.size()) homes.push_back(in.String());
      }
      if (!in.ok() || home >= homes.size()) return Misfit();
      builder.Add(move.rows, move.anchor, homes[home]);
    }
  }
  std::optional<Moves> moves = std::move(builder).Finish(tree.summary.rows);
  if (!moves) return Misfit();
  return *std::move(moves);
}

Result<Moves> LoadMoves(const Tree& tree, PageSource& source) {
  LACUNA_ASSIGN(const std::vector<PagePtr> leaves, LoadMovePages(tree, source));
  return DecodeMoves(tree, leaves);
}

}  // namespace lacuna::format
