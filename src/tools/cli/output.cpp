#include "tools/cli/output.h"

#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>

#include "base/time.h"

namespace twinblock {
namespace {

constexpr int kBarWidth = 24;
constexpr Duration kRedrawInterval = 100ms;
constexpr Duration kLineInterval = 10s;

// The errno of the last failed write to stdout. The stream itself keeps only a flag.
int output_error_number = EIO;

std::string format_bar(double completed_fraction, const std::string& detail) {
  completed_fraction = std::clamp(completed_fraction, 0.0, 1.0);
  return fmt::format("[{:.<{}}] {:3.0f}% {}", std::string(completed_fraction * kBarWidth, '#'), kBarWidth,
                     100 * completed_fraction, escape_control_characters(detail));
}

}  // namespace

void print_line(const std::string& line) {
  if (std::puts(line.c_str()) == EOF) output_error_number = errno;
}

void print_text(const std::string& text) {
  if (std::fputs(text.c_str(), stdout) == EOF) output_error_number = errno;
}

bool flush_standard_output() {
  if (std::fflush(stdout) != 0) output_error_number = errno;
  return std::ferror(stdout) == 0;
}

Status check_standard_output() {
  if (flush_standard_output()) return {};
  pollfd hang_up{.fd = STDOUT_FILENO, .events = 0, .revents = 0};
  if (poll(&hang_up, 1, 0) == 1 && (hang_up.revents & (POLLERR | POLLHUP)) != 0) return {};
  return make_system_error(output_error_number, "write the result to the standard output");
}

void print_json(const nlohmann::ordered_json& value) {
  print_line(value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
  flush_standard_output();
}

void print_table(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t index = 0; index < row.size(); ++index)
      widths[index] = std::max(widths[index], row[index].size());
  }
  for (const auto& row : rows) {
    std::string line;
    for (size_t index = 0; index < row.size(); ++index)
      line += fmt::format("{:<{}}  ", row[index], widths[index]);
    line.erase(line.find_last_not_of(' ') + 1);
    print_line(escape_control_characters(std::move(line)));
  }
}

std::string escape_control_characters(std::string text) {
  std::ranges::replace_if(text, [](unsigned char character) { return std::iscntrl(character) != 0; }, '?');
  return text;
}

void print_progress_step(const std::string& description, size_t step_index, size_t step_count) {
  std::fprintf(stderr, "%s\n", format_bar(static_cast<double>(step_index) / step_count, description).c_str());
}

ProgressBar::ProgressBar(std::string label)
    : label_(std::move(label)),
      is_terminal_(isatty(STDERR_FILENO) != 0),
      next_output_time_(std::chrono::steady_clock::now() + (is_terminal_ ? kRedrawInterval : kLineInterval)) {
}

ProgressBar::~ProgressBar() {
  if (is_drawn_) std::fputs("\r\033[K", stderr);
}

void ProgressBar::update_progress(double completed_fraction, const std::string& detail) {
  const auto now = std::chrono::steady_clock::now();
  if (now < next_output_time_) return;
  next_output_time_ = now + (is_terminal_ ? kRedrawInterval : kLineInterval);
  const std::string line = label_ + " " + format_bar(completed_fraction, detail);
  is_drawn_ = is_terminal_;
  // Line wrapping is off while the bar is drawn, because a carriage return does not undo a wrap.
  std::fprintf(stderr, is_terminal_ ? "\r\033[?7l%s\033[K\033[?7h" : "%s\n", line.c_str());
}

}  // namespace twinblock
