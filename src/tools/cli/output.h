#pragma once

#include <chrono>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/status.h"

namespace twinblock {

// Unlike fmt::print, this does not throw if stdout fails.
void print_line(const std::string& line);
// The same without a line end.
void print_text(const std::string& text);
// Returns false if any write to stdout has failed.
bool flush_standard_output();
// Flushes stdout, and fails if output was lost. A reader that has exited, such as `head`, is no error.
Status check_standard_output();
// Prints one line to stdout and flushes it. Invalid UTF-8 is replaced.
void print_json(const nlohmann::ordered_json& value);
// Prints aligned columns to stdout. The first row is the heading.
void print_table(const std::vector<std::vector<std::string>>& rows);
// Replaces control characters, so that text from a peer cannot drive the terminal.
std::string escape_control_characters(std::string text);

// Prints a line with a bar to stderr, at the start of a step.
void print_progress_step(const std::string& description, size_t step_index, size_t step_count);

// Shows progress on stderr: a bar on a terminal, and otherwise a line every 10 seconds.
class ProgressBar {
 public:
  explicit ProgressBar(std::string label);
  ~ProgressBar();

  void update_progress(double completed_fraction, const std::string& detail);

 private:
  std::string label_;
  bool is_terminal_;
  bool is_drawn_ = false;
  std::chrono::steady_clock::time_point next_output_time_;
};

}  // namespace twinblock
