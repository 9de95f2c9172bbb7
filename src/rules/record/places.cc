#include "rules/record/places.h"

#include <algorithm>
#include <tuple>

#include "base/hash.h"
#include "format/columns/partition.h"
#include "format/columns/widening.h"
#include "format/token.h"
#include "net/percent.h"

namespace lacuna::rules {
namespace {

// As many as the widest number has digits.
constexpr size_t kZerosMax = 38;
constexpr size_t kDateLength = 10;

// Notes of 0.2.0 have the hash of no text for both a null and an empty text.
uint64_t HashOfValue(const std::optional<std::string>& text) {
  using namespace std::string_view_literals;
  return FastHash(!text ? "\0null"sv : text->empty() ? "\0empty"sv : std::string_view(*text));
}

bool MayStandFor(uint64_t noted, uint64_t value) {
  return noted == FastHash("") && (value == HashOfValue({}) || value == HashOfValue(""));
}

// `whole`, with its fraction and any zeros after that.
void AddFractions(const std::string& whole, std::string fraction, size_t digits_max,
                  std::set<std::string>& texts) {
  fraction.erase(fraction.find_last_not_of('0') + 1);
  if (fraction.empty()) texts.insert(whole);
  for (; fraction.size() <= digits_max; fraction += '0') texts.insert(whole + '.' += fraction);
}

// The texts that have this one's value.
std::set<std::string> TextsOf(const std::string& text, std::string_view type) {
  std::set<std::string> texts = {text};
  if (text.empty() || !format::ReadPartitionValue({"", text}, type).ok()) return texts;
  const size_t point = std::min(text.find('.'), text.size());
  std::string whole = text.substr(0, point);
  const std::string fraction = text.substr(std::min(point + 1, text.size()));
  const bool fractions = type == "DOUBLE" || type.starts_with("DECIMAL");
  if (type == "TIMESTAMP") {
    const std::string date = whole.substr(0, kDateLength);
    const std::string time = whole == date ? "00:00:00" : whole.substr(kDateLength + 1);
    for (const char between : {' ', 'T'}) AddFractions(date + between += time, fraction, 6, texts);
    if (texts.contains(date + " 00:00:00")) texts.insert(date);
  } else if ((fractions || format::RangeOf(type)) &&
             text.find_first_not_of("-.0123456789") == std::string::npos) {
    const std::string sign = whole.starts_with('-') ? "-" : "";
    whole.erase(0, whole.find_first_not_of("-0"));
    for (; whole.size() <= kZerosMax; whole.insert(0, "0")) {
      if (!whole.empty()) AddFractions(sign + whole, fraction, fractions ? kZerosMax : 0, texts);
    }
  }
  return texts;
}

std::string EscapedAsHiveDoes(std::string_view text) {
  constexpr std::string_view kEscaped = R"("#%'*/:=?\{[]^)";
  std::string escaped;
  for (const char c : text)
    escaped += kEscaped.find(c) == kEscaped.npos ? std::string(1, c) : net::PercentEncode({&c, 1});
  return escaped;
}

}  // namespace

Place Place::Of(std::span<const format::PartitionValue> values, const Path& source) {
  Place place;
  const auto add = [&](const format::PartitionValue& value, bool gives_value) {
    const uint64_t column = HashOf(value.column);
    if (std::ranges::find(place.folders, column, &Folder::column) != place.folders.end()) return;
    place.folders.push_back(
        {column, HashOfValue(value.text), gives_value, value.text.value_or("")});
  };
  for (const format::PartitionValue& value : values) add(value, true);
  for (Path folder = source.parent_path(); folder.has_filename(); folder = folder.parent_path()) {
    if (const auto value = format::ParsePartitionFolder(folder.filename().native()))
      add(*value, false);
  }
  return place;
}

uint64_t Place::HashOf(std::string_view column) { return FastHash(format::FoldCase(column)); }

const PlaceComparer::Meaning& PlaceComparer::MeaningOf(uint64_t name) {
  const auto [known, first] = meanings_.try_emplace(name);
  Meaning& meaning = known->second;
  if (!first) return meaning;
  meaning.names = {name};
  const auto join = [&](const std::vector<std::string>& names) {
    const auto is_known = [&](uint64_t each) { return meaning.names.contains(each); };
    if (std::ranges::none_of(names, is_known, Place::HashOf)) return false;
    for (const std::string& each : names) {
      meaning.names.insert(Place::HashOf(each));
      meaning.spelt.insert(each);
    }
    return true;
  };
  const auto join_renames = [&] {
    for (const auto& [from, to] : renames_) join({from, to});
  };
  join_renames();
  for (const format::Column& column : columns_) {
    std::vector<std::string> names = {column.name};
    for (const auto& stored : column.stored_names) names.push_back(stored.name);
    if (join(names) && (meaning.type.empty() || Place::HashOf(column.name) == name))
      meaning.type = column.type;
  }
  join_renames();
  return meaning;
}

bool PlaceComparer::SameColumn(const Place::Folder& a, const Place::Folder& b) {
  return a.column == b.column || MeaningOf(a.column).names.contains(b.column);
}

bool PlaceComparer::SameValue(const Place::Folder& a, const Place::Folder& b) {
  if (a.value == b.value || MayStandFor(a.value, b.value) || MayStandFor(b.value, a.value))
    return true;
  const auto& [spelt, other] = a.text ? std::tie(a, b) : std::tie(b, a);
  if (!spelt.text) return false;
  const auto [known, first] = spellings_.try_emplace({spelt.column, spelt.value});
  if (first) {
    // Only hashes are kept of earlier files' values.
    for (const std::string& text : TextsOf(*spelt.text, MeaningOf(spelt.column).type)) {
      if (!text.empty()) known->second.insert(FastHash(text));
    }
  }
  return known->second.contains(other.value);
}

bool PlaceComparer::IsWithin(const Place& narrow, const Place& wide) {
  return std::ranges::all_of(narrow.folders, [&](const Place::Folder& ours) {
    return !ours.gives_value || std::ranges::any_of(wide.folders, [&](const Place::Folder& theirs) {
      return SameColumn(ours, theirs) && SameValue(ours, theirs);
    });
  });
}

bool PlaceComparer::HasColumnsOf(const Place& wide, const Place& narrow) {
  return std::ranges::all_of(narrow.folders, [&](const Place::Folder& ours) {
    return std::ranges::any_of(
        wide.folders, [&](const Place::Folder& theirs) { return SameColumn(ours, theirs); });
  });
}

// A name that has passed from one column to another may be that of two folders.
bool PlaceComparer::Contradicts(const Place& a, const Place& b) {
  return std::ranges::any_of(a.folders, [&](const Place::Folder& ours) {
    bool differs = false;
    for (const Place::Folder& theirs : b.folders) {
      if ((!ours.gives_value && !theirs.gives_value) || !SameColumn(ours, theirs)) continue;
      if (SameValue(ours, theirs)) return false;
      differs = true;
    }
    return differs;
  });
}

bool PlaceComparer::Overlap(const Place& a, const Place& b) {
  return !Contradicts(a, b) && (IsWithin(a, b) || IsWithin(b, a));
}

std::optional<std::string> PlaceComparer::SpellingOf(std::string_view folder,
                                                     std::string_view name) {
  const auto same = [&](std::string_view ours, std::string_view theirs) {
    if (ours == theirs) return true;
    const auto a = format::ParsePartitionFolder(ours);
    const auto b = format::ParsePartitionFolder(theirs);
    return a && b && IsWithin(Place::Of({&*a, 1}), Place::Of({&*b, 1}));
  };
  std::string spelling;
  while (!folder.empty()) {
    const size_t ours = folder.find('/');
    const size_t theirs = name.find('/');
    if (theirs == name.npos || !same(folder.substr(0, ours), name.substr(0, theirs))) return {};
    spelling += name.substr(0, theirs + 1);
    folder.remove_prefix(ours + 1);
    name.remove_prefix(theirs + 1);
  }
  return spelling;
}

std::set<std::string> PlaceComparer::SpellingsOf(const std::string& folder) {
  const std::optional<format::PartitionValue> value = format::ParsePartitionFolder(folder);
  if (!value) return {folder};
  const Meaning& meaning = MeaningOf(Place::HashOf(value->column));
  const size_t equals = folder.find('=');
  std::set<std::string> columns = meaning.spelt;
  columns.insert(folder.substr(0, equals));
  std::set<std::string> texts = {"NULL", "__HIVE_DEFAULT_PARTITION__"};
  if (value->text) {
    texts = TextsOf(*value->text, meaning.type);
    for (const std::string& text : std::set(texts))
      texts.insert({EscapedAsHiveDoes(text), net::PercentEncode(text)});
    // Unescaped, a text may read as another.
    std::erase_if(texts, [&](const std::string& text) {
      return text == *value->text &&
             format::ParsePartitionFolder("c=" + text).value_or(*value).text != text;
    });
  }
  texts.insert(folder.substr(equals + 1));
  std::set<std::string> spellings;
  for (const std::string& column : columns) {
    for (const std::string& text : texts) spellings.insert(column + '=' += text);
  }
  return spellings;
}

}  // namespace lacuna::rules
