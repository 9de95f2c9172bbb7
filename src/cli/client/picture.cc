#include "cli/client/picture.h"

#include <algorithm>
#include <array>
#include <format>
#include <span>
#include <vector>

#include "base/text.h"
#include "cli/client/report.h"

namespace lacuna::cli {
namespace {

constexpr size_t kLabelWidth = 20;
constexpr size_t kTerminalLinesMax = 24;
constexpr uint64_t kTerminalMargins = kLabelWidth + 12;

struct Line {
  std::string label;
  uint64_t row_groups_held = 0;
  std::vector<uint64_t> cells;  // Percentages.
};

std::vector<Line> LinesOf(const Json& picture) {
  std::vector<Line> lines;
  for (const Json& column : picture.at("columns")) {
    lines.push_back({TextAt(column, "name"), CountAt(column, "row_groups_held"),
                     column.at("cells").get<std::vector<uint64_t>>()});
  }
  return lines;
}

// Rounds so that only nothing is 0, and only everything is 100.
uint64_t Percent(uint64_t part, uint64_t whole) {
  return part == 0 ? 0 : std::max<uint64_t>(1, part * 100 / whole);
}

std::string Title(const Json& picture) {
  const uint64_t held = CountAt(picture, "held_bytes");
  const uint64_t others = std::max(held, picture.value("table_held_bytes", held)) - held;
  return std::format("{}@{}: {} row groups x {} columns, {} held of {}{}", TextAt(picture, "table"),
                     CountAt(picture, "number"), CountAt(picture, "row_groups"),
                     picture.at("columns").size(), FormatSize(held), SizeAt(picture, "bytes"),
                     others > 0 ? std::format("; {} of other versions", FormatSize(others)) : "");
}

Line Average(std::span<const Line> band) {
  Line line = band.front();
  if (band.size() == 1) return line;
  line.label = std::format("{:.14} +{}", line.label, band.size() - 1);
  for (const Line& other : band.subspan(1)) {
    line.row_groups_held += other.row_groups_held;
    std::ranges::transform(line.cells, other.cells, line.cells.begin(), std::plus());
  }
  line.row_groups_held = std::max<uint64_t>(1, line.row_groups_held / band.size());
  for (uint64_t& cell : line.cells) cell = Percent(cell, 100 * band.size());
  return line;
}

std::string TerminalLine(const Line& line, uint64_t row_groups) {
  constexpr std::array<const char*, 3> kShades = {"░", "▒", "▓"};
  std::string text = std::format("  {0:<{1}.{1}} ", line.label, kLabelWidth);
  for (const uint64_t cell : line.cells) {
    if (cell == 0 || cell >= 100) {
      text += cell == 0 ? "·" : "█";
    } else {
      text += kShades.at(cell * kShades.size() / 100);
    }
  }
  return text + std::format(" {:>3}%\n", Percent(line.row_groups_held, row_groups));
}

std::string XmlText(std::string_view text) {
  std::string escaped;
  for (const char c : text) {
    const bool is_markup = c == '<' || c == '>' || c == '&' || c == '"';
    escaped += is_markup ? std::format("&#{};", static_cast<int>(c)) : std::string(1, c);
  }
  return escaped;
}

constexpr double kSvgLeft = 150;
constexpr double kSvgTop = 40;
constexpr double kSvgMapWidth = 720;
constexpr double kSvgHeldLine = 13;
constexpr double kSvgEmptyLine = 2;

// One rectangle for each run of equal cells.
std::string SvgCells(const Line& line, double top) {
  std::string svg;
  const double cell_width = kSvgMapWidth / static_cast<double>(line.cells.size());
  for (auto run = line.cells.begin(); run != line.cells.end();) {
    const auto end = std::find_if(run, line.cells.end(), [run](uint64_t c) { return c != *run; });
    if (*run > 0) {
      svg += std::format(
          R"(<rect x="{:.1f}" y="{}" width="{:.1f}" height="{}" fill="#1f6feb" opacity="{:.2f}"/>)"
          "\n",
          kSvgLeft + (cell_width * static_cast<double>(run - line.cells.begin())), top + 1,
          cell_width * static_cast<double>(end - run), kSvgHeldLine - 2,
          0.3 + (0.007 * static_cast<double>(*run)));
    }
    run = end;
  }
  return svg;
}

std::string SvgText(double x, double y, std::string_view anchor, std::string_view text) {
  return std::format("<text x=\"{}\" y=\"{}\" text-anchor=\"{}\">{}</text>\n", x, y, anchor,
                     XmlText(text));
}

}  // namespace

uint64_t CellsForTerminal(uint64_t terminal_width) {
  return std::max<uint64_t>(terminal_width, kTerminalMargins + 10) - kTerminalMargins;
}

std::string DrawForTerminal(const Json& picture) {
  std::vector<Line> lines = LinesOf(picture);
  const size_t empty =
      std::erase_if(lines, [](const Line& line) { return line.row_groups_held == 0; });
  std::string text = Title(picture) + '\n';
  if (lines.empty()) return text;

  const uint64_t row_groups = CountAt(picture, "row_groups");
  const size_t band = (lines.size() + kTerminalLinesMax - 1) / kTerminalLinesMax;
  for (std::span<const Line> rest = lines; !rest.empty();) {
    const size_t count = std::min(band, rest.size());
    text += TerminalLine(Average(rest.first(count)), row_groups);
    rest = rest.subspan(count);
  }
  if (empty > 0) {
    text += TerminalLine({.label = Count(empty, "other column"),
                          .cells = std::vector<uint64_t>(lines.front().cells.size())},
                         row_groups);
  }
  return text +
         std::format("  {:<{}} oldest to newest; █ held, ▓▒░ in part, · hole\n", "", kLabelWidth);
}

std::string DrawSvg(const Json& picture) {
  std::string map;
  double bottom = kSvgTop;
  for (const Line& line : LinesOf(picture)) {
    if (line.row_groups_held > 0) {
      map += SvgText(kSvgLeft - 8, bottom + kSvgHeldLine - 3, "end",
                     std::format("{:.{}}", line.label, kLabelWidth));
      map += SvgCells(line, bottom);
    }
    bottom += line.row_groups_held > 0 ? kSvgHeldLine : kSvgEmptyLine;
  }
  const double right = kSvgLeft + kSvgMapWidth;
  return std::format(
      R"(<svg xmlns="http://www.w3.org/2000/svg" width="{0}" height="{1}" viewBox="0 0 {0} {1}" )"
      R"(font-family="ui-monospace, monospace" font-size="11" fill="#1f2328">)"
      "\n<title>{2}</title>\n"
      R"(<rect width="{0}" height="{1}" fill="#ffffff"/>)"
      "\n"
      R"(<text x="{3}" y="26" font-size="14" font-weight="bold">{2}</text>)"
      "\n"
      R"(<rect x="{3}" y="{4}" width="{5}" height="{6}" fill="#eaeef2"/>)"
      "\n{7}{8}{9}{10}</svg>\n",
      right + 20, bottom + 30, XmlText(Title(picture)), kSvgLeft, kSvgTop, kSvgMapWidth,
      bottom - kSvgTop, map, SvgText(kSvgLeft, bottom + 17, "start", "oldest row group"),
      SvgText((kSvgLeft + right) / 2, bottom + 17, "middle", "blue is held, grey is holes"),
      SvgText(right, bottom + 17, "end", "newest"));
}

}  // namespace lacuna::cli
