#include "cli/shell/line_editor.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/join.hpp>
#include <cctype>
#include <cerrno>
#include <clocale>
#include <cstdlib>
#include <iostream>
#include <utility>
#include <vector>

#include "base/text.h"

namespace lacuna::cli {
namespace {

constexpr int kHistoryEntriesMax = 2000;

EditLine* OpenEditor() {
  std::setlocale(LC_CTYPE, "C.UTF-8");  // as all SQL is
  // The library would look only where it was built.
  ::setenv("TERMINFO_DIRS", "/etc/terminfo:/lib/terminfo:/usr/share/terminfo", 0);
  return el_init("lacuna", stdin, stdout, stderr);
}

bool IsOfName(unsigned char c) { return c >= 0x80 || std::isalnum(c) != 0 || c == '_'; }

}  // namespace

LineEditor::LineEditor(Path history_file, Names names)
    : history_file_(std::move(history_file)),
      names_(std::move(names)),
      history_(history_init(), history_end),
      editor_(OpenEditor(), el_end) {
  HistEvent event;
  history(history_.get(), &event, H_SETSIZE, kHistoryEntriesMax);
  history(history_.get(), &event, H_SETUNIQUE, 1);
  history(history_.get(), &event, H_LOAD, history_file_.c_str());
  EditLine* const editor = editor_.get();
  el_set(editor, EL_CLIENTDATA, this);
  el_set(editor, EL_EDITOR, "emacs");
  el_set(editor, EL_SIGNAL, 1);
  el_set(editor, EL_HIST, history, history_.get());
  el_set(editor, EL_PROMPT, +[](EditLine* own) { return Of(own).prompt_.data(); });
  el_set(editor, EL_ADDFN, "complete", "", +[](EditLine* own, int) { return Of(own).Complete(); });
  el_set(editor, EL_BIND, "^I", "complete", nullptr);
  el_set(editor, EL_BIND, "^R", "em-inc-search-prev", nullptr);
  el_set(editor, EL_BIND, "^W", "ed-delete-prev-word", nullptr);
  el_source(editor, nullptr);
}

std::optional<std::string> LineEditor::Read(std::string prompt) {
  prompt_ = std::move(prompt);
  int count = 0;
  if (const char* line = el_gets(editor_.get(), &count)) return line;
  const bool was_interrupted = count < 0 && errno == EINTR;
  std::cout << '\n' << std::flush;
  return was_interrupted ? std::optional<std::string>("") : std::nullopt;
}

void LineEditor::Remember(const std::string& entry) {
  HistEvent event;
  // Another shell may have added to the file.
  if (std::error_code ignored; std::filesystem::exists(history_file_, ignored)) {
    history(history_.get(), &event, H_CLEAR);
    history(history_.get(), &event, H_LOAD, history_file_.c_str());
  }
  history(history_.get(), &event, H_ENTER, entry.c_str());
  history(history_.get(), &event, H_SAVE, history_file_.c_str());
}

LineEditor& LineEditor::Of(EditLine* editor) {
  LineEditor* self = nullptr;
  el_get(editor, EL_CLIENTDATA, &self);
  return *self;
}

unsigned char LineEditor::Complete() {
  const LineInfo* line = el_line(editor_.get());
  const std::string before(line->buffer, line->cursor);
  const std::string word(std::find_if_not(before.rbegin(), before.rend(), IsOfName).base(),
                         before.end());
  // Pasted SQL has tabs of its own.
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
  if (word.empty() || ::poll(&input, 1, 0) > 0) {
    el_insertstr(editor_.get(), "\t");
    return CC_REFRESH;
  }
  std::vector<std::string> found;
  for (const std::string& name : names_({line->buffer, line->lastchar})) {
    if (std::ranges::all_of(name, IsOfName) && ToLower(name).starts_with(ToLower(word)))
      found.push_back(name);
  }
  if (found.empty()) return CC_ERROR;
  const std::string& first = found.front();
  const std::string common(first.begin(), std::ranges::mismatch(first, found.back()).in1);
  if (found.size() > 1 && common.size() <= word.size()) {
    std::cout << '\n' << Printable(boost::join(found, "  ")) << '\n' << std::flush;
    return CC_REDISPLAY;
  }
  el_insertstr(editor_.get(), common.substr(word.size()).c_str());
  return CC_REFRESH;
}

}  // namespace lacuna::cli
