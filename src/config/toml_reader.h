#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/status.h"

namespace twinblock {

// Reads the keys of one TOML file into variables. A key is a dotted path, such as "etcd.endpoints". An absent
// key leaves its variable unchanged. Errors accumulate, and finish() returns the first as
// "<file>:<line>: key "<key>": <cause>".
class TomlReader {
 public:
  using Validator = std::function<Status(const std::string&)>;

  explicit TomlReader(const std::filesystem::path& path, size_t max_size_mib = 1);
  ~TomlReader();

  bool has_key(const std::string& key) const;
  void require_keys(const std::vector<std::string>& keys);
  void reject_key(const std::string& key, std::string_view cause);
  void warn_about_key(const std::string& key, std::string_view cause);

  void read_boolean(const std::string& key, bool& value);
  void read_integer(const std::string& key, uint32_t& value, uint32_t minimum, uint32_t maximum);
  void read_number(const std::string& key, double& value, double minimum, double maximum);
  // An integer, or a string for parse_size().
  void read_size(const std::string& key, uint64_t& size_bytes);
  void read_string(const std::string& key, std::string& value, const Validator& validator = {});
  // The array must not be empty or contain duplicates.
  void read_strings(const std::string& key, std::vector<std::string>& values,
                    const Validator& validator = {});
  // The same, but the array may be empty.
  void read_string_set(const std::string& key, std::vector<std::string>& values, const Validator& validator);
  // Calls `read_table` for each table of the array [[key]]. Meanwhile, keys refer to that table.
  void read_tables(const std::string& key, const std::function<void()>& read_table);
  // A relative path is resolved against the directory of the file.
  void read_path(const std::string& key, std::string& path);
  void read_paths(const std::string& key, std::vector<std::string>& paths);

  // A key that no call has read is an error.
  Status finish();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Validator for "HOST:PORT".
Status validate_address(const std::string& address);

// Replaces the value of a top-level key with an array of strings, and keeps the rest of the file.
Status replace_toml_strings(const std::filesystem::path& path, const std::string& key,
                            const std::vector<std::string>& values);

// Return TOML literals.
std::string format_toml_string(const std::string& value);
std::string format_toml_strings(const std::vector<std::string>& values);

}  // namespace twinblock
