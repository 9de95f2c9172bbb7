#include "format/tree/page.h"

#include <algorithm>

#include "base/bytes.h"
#include "format/codec.h"
#include "format/magic.h"
#include "format/token.h"
#include "format/tree/notes.h"

namespace lacuna::format {
namespace {

constexpr Magic kMagic{"LCPG", 3, "page"};
constexpr uint8_t kFormatWithMarks = 2;
constexpr uint8_t kFormatWithMoves = 3;

// The lowest that can say it all.
uint8_t FormatOf(const Page& page) {
  if (page.kind() == Page::Kind::kMoves) return kFormatWithMoves;
  const auto below = [](const Page::Child& child) { return child.summary.marked_rows > 0; };
  const auto here = [](const Page::File& file) { return !file.entry.marks.empty(); };
  const bool marked =
      std::ranges::any_of(page.children(), below) || std::ranges::any_of(page.files(), here);
  return marked ? kFormatWithMarks : 1;
}

void Write(const Page::Child& child, uint8_t format, ByteWriter& out) {
  out.String(child.first_key);
  out.Hash(child.page);
  WriteSummary(child.summary, format >= kFormatWithMarks, out);
}

void Read(ByteReader& in, uint8_t format, Page::Child& child) {
  child.first_key = in.String();
  child.page = in.Hash();
  child.summary = ReadSummary(in, format >= kFormatWithMarks);
}

void Write(const Page::File& file, uint8_t /*format*/, ByteWriter& out) {
  out.Varint(file.position);
  WriteFileEntry(file.entry, out);
}

void Read(ByteReader& in, uint8_t /*format*/, Page::File& file) {
  file.position = in.Varint();
  file.entry = ReadFileEntry(in);
}

void Write(const Page::Name& name, uint8_t /*format*/, ByteWriter& out) {
  out.String(name.name);
  out.Hash(name.id);
  out.Varint(name.position);
  out.String(name.absorber_name);
  if (!name.absorber_name.empty()) out.Hash(name.absorber_id);
}

void Read(ByteReader& in, uint8_t /*format*/, Page::Name& name) {
  name.name = in.String();
  name.id = in.Hash();
  name.position = in.Varint();
  name.absorber_name = in.String();
  const bool absorbed = !name.absorber_name.empty();
  if (absorbed) name.absorber_id = in.Hash();
  if (absorbed && IsNoteName(name.name)) return;
  if (!CheckFileName(name.name).ok() || (absorbed && !CheckFileName(name.absorber_name).ok())) {
    in.Reject();
  }
}

template <typename Item>
void WriteItems(const std::vector<Item>& items, uint8_t format, ByteWriter& out) {
  LACUNA_CHECK(!items.empty());
  out.Varint(items.size());
  for (const Item& item : items) Write(item, format, out);
}

template <typename Item>
void ReadItems(ByteReader& in, uint8_t format, std::vector<Item>& items) {
  items.resize(in.Count(Digest::kSize));
  for (Item& item : items) Read(in, format, item);
  const auto out_of_order = [](const Item& a, const Item& b) { return KeyOf(a) >= KeyOf(b); };
  if (items.empty() || std::ranges::adjacent_find(items, out_of_order) != items.end()) in.Reject();
}

}  // namespace

std::string FileKey(uint64_t position, std::string_view name) {
  ByteWriter key;
  key.U64(__builtin_bswap64(position));
  key.Raw(name);
  return key.Take();
}

Result<PagePtr> Page::Parse(std::string bytes) {
  const Digest id = Sha256(bytes);
  return Decode(std::move(bytes), id);
}

Result<PagePtr> Page::Parse(std::string bytes, const Digest& id) {
  LACUNA_TRY(kMagic.CheckHash(bytes, id));
  return Decode(std::move(bytes), id);
}

Result<PagePtr> Page::Decode(std::string bytes, const Digest& id) {
  if (bytes.size() > kPageBytesMax) return kMagic.Malformed();
  auto page = std::make_shared<Page>();
  page->id_ = id;
  page->bytes_ = std::move(bytes);
  ByteReader in(page->bytes_);
  LACUNA_ASSIGN(const uint8_t format, kMagic.Read(in));
  const uint8_t kind = in.U8();
  if (kind > static_cast<uint8_t>(Kind::kMoves)) return kMagic.Malformed();
  page->kind_ = static_cast<Kind>(kind);
  page->level_ = in.U8();
  if (page->level_ > 0) {
    ReadItems(in, format, page->children_);
  } else if (page->kind_ == Kind::kFiles) {
    ReadItems(in, format, page->files_);
  } else if (page->kind_ == Kind::kMoves) {
    page->moves_ = in.String();
  } else {
    ReadItems(in, format, page->names_);
  }
  if (!in.done() || format != FormatOf(*page)) return kMagic.Malformed();
  return page;
}

PagePtr Page::Make(Kind kind, uint8_t level, std::vector<Child> children) {
  LACUNA_CHECK(level > 0);
  Page page;
  page.kind_ = kind;
  page.level_ = level;
  page.children_ = std::move(children);
  return Finish(std::move(page));
}

PagePtr Page::Make(std::vector<File> files) {
  Page page;
  page.files_ = std::move(files);
  return Finish(std::move(page));
}

PagePtr Page::Make(std::vector<Name> names) {
  Page page;
  page.kind_ = Kind::kNames;
  page.names_ = std::move(names);
  return Finish(std::move(page));
}

PagePtr Page::OfMoves(std::string encoded) {
  Page page;
  page.kind_ = Kind::kMoves;
  page.moves_ = std::move(encoded);
  return Finish(std::move(page));
}

PagePtr Page::Finish(Page page) {
  ByteWriter out;
  const uint8_t format = FormatOf(page);
  kMagic.Write(out, format);
  out.U8(static_cast<uint8_t>(page.kind_));
  out.U8(page.level_);
  if (page.level_ > 0) {
    WriteItems(page.children_, format, out);
  } else if (page.kind_ == Kind::kFiles) {
    WriteItems(page.files_, format, out);
  } else if (page.kind_ == Kind::kMoves) {
    out.String(page.moves_);
  } else {
    WriteItems(page.names_, format, out);
  }
  page.bytes_ = out.Take();
  page.bytes_.shrink_to_fit();
  page.id_ = Sha256(page.bytes_);
  return std::make_shared<const Page>(std::move(page));
}

size_t Page::memory_bytes() const {
  size_t runs = 0;
  for (const File& file : files_) runs += file.entry.marks.runs().size();
  // The items' strings are a second copy of nearly all the bytes.
  return sizeof(Page) + bytes_.capacity() + bytes_.size() + (children_.size() * sizeof(Child)) +
         (files_.size() * sizeof(File)) + (names_.size() * sizeof(Name)) +
         (runs * sizeof(Marks::Run));
}

}  // namespace lacuna::format
