#include "format/instant.h"

#include <algorithm>
#include <chrono>
#include <format>

#include "base/text.h"

namespace lacuna::format {
namespace {

using namespace std::chrono;

class Cursor {
 public:
  explicit Cursor(std::string_view text) : rest_(text) {}

  // Takes the next character if it is one of these.
  bool Take(std::string_view any_of) {
    if (rest_.empty() || any_of.find(rest_.front()) == std::string_view::npos) return false;
    rest_.remove_prefix(1);
    return true;
  }
  void Expect(std::string_view any_of) { ok_ = Take(any_of) && ok_; }
  bool AtDigit() const { return !rest_.empty() && rest_.front() >= '0' && rest_.front() <= '9'; }

  int Number(int digits, int max) {
    int number = 0;
    for (; digits > 0 && AtDigit(); --digits, rest_.remove_prefix(1)) {
      number = (number * 10) + (rest_.front() - '0');
    }
    ok_ = ok_ && digits == 0 && number <= max;
    return number;
  }

  bool ok() const { return ok_; }
  bool done() const { return rest_.empty(); }

 private:
  std::string_view rest_;
  bool ok_ = true;
};

year_month_day ReadDate(Cursor& in) {
  const year y(in.Number(4, 9999));
  in.Expect("-");
  const month m(in.Number(2, 99));
  in.Expect("-");
  return {y, m, day(in.Number(2, 99))};
}

milliseconds ReadTimeOfDay(Cursor& in) {
  milliseconds time = hours(in.Number(2, 23));
  in.Expect(":");
  time += minutes(in.Number(2, 59));
  if (!in.Take(":")) return time;
  time += seconds(in.Number(2, 59));
  if (!in.Take(".,")) return time;
  int scale = 100;
  do {
    time += milliseconds(in.Number(1, 9) * scale);
    scale /= 10;
  } while (in.AtDigit());
  return time;
}

minutes ReadOffset(Cursor& in) {
  in.Take(" ");
  if (in.Take("Zz")) return {};
  const bool west = in.Take("-");
  if (!west) in.Expect("+");
  minutes offset = hours(in.Number(2, 23));
  if (in.Take(":") || in.AtDigit()) offset += minutes(in.Number(2, 59));
  return west ? -offset : offset;
}

}  // namespace

bool LooksLikeInstant(std::string_view text) {
  Cursor in(text);
  ReadDate(in);
  return in.ok();
}

Result<int64_t> ParseInstant(std::string_view text) {
  Cursor in(text);
  const year_month_day date = ReadDate(in);
  in.Expect("Tt ");
  const milliseconds time = ReadTimeOfDay(in);
  const minutes offset = ReadOffset(in);
  if (in.ok() && in.done() && date.ok()) {
    return (sys_days(date) + time - offset).time_since_epoch().count();
  }
  return Fail(Code::kInvalid, Reason::kBadVersion,
              "'{:.100}' is not a time with its zone; write 2027-01-05T17:00:00Z or "
              "2027-01-05T12:00:00-05:00",
              Printable(text));
}

std::string FormatInstant(int64_t unix_ms) {
  const sys_time<milliseconds> time{milliseconds(unix_ms)};
  return unix_ms % 1000 == 0 ? std::format("{:%FT%TZ}", floor<seconds>(time))
                             : std::format("{:%FT%TZ}", time);
}

}  // namespace lacuna::format
