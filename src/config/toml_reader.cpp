#include "config/toml_reader.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

// Header-only, so that the client library does not depend on another shared library.
#define TOML_EXCEPTIONS 0
#include <toml++/toml.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <set>
#include <sstream>
#include <utility>

#include "base/address.h"
#include "base/files.h"
#include "base/quoted_text.h"
#include "base/size.h"
#include "config/host_validation.h"

namespace twinblock {

namespace {

// toml++ counts lines and code points from 1, after any byte-order mark.
size_t find_byte_offset(std::string_view text, toml::source_position position) {
  size_t offset = text.starts_with("\xef\xbb\xbf") ? 3 : 0;
  for (size_t line = 1; line < position.line; ++line) offset = text.find('\n', offset) + 1;
  for (size_t column = 1; column < position.column && offset < text.size(); ++column) {
    ++offset;
    while (offset < text.size() && (text[offset] & 0xc0) == 0x80) ++offset;
  }
  return offset;
}

// toml++ takes an unquoted word for a malformed number or boolean, and describes that. Empty for other
// errors.
std::string explain_bare_value(std::string_view text, toml::source_index line_number) {
  const size_t offset = std::min(find_byte_offset(text, {line_number, 1}), text.size());
  const std::string line(text.substr(offset, text.find_first_of("#\r\n", offset) - offset));
  const size_t separator_index = line.find('=');
  const bool has_key = separator_index != std::string::npos;
  const std::string key = has_key ? boost::trim_copy(line.substr(0, separator_index)) + " = " : "";
  const std::string value = boost::trim_copy_if(line.substr(separator_index + 1), boost::is_any_of(" \t[],"));
  if (value.empty() || value.find_first_of("\"'{") != std::string::npos ||
      toml::parse("key = [" + value + "]") || (!has_key && value.find_first_of("/:") == std::string::npos))
    return "";
  static const std::set<std::string> kTrueWords{"yes", "y", "on", "true"};
  static const std::set<std::string> kFalseWords{"no", "n", "off", "false"};
  const std::string word = boost::to_lower_copy(value);
  if (kTrueWords.contains(word) || kFalseWords.contains(word))
    return fmt::format("a boolean is true or false: write {}{}", key, kTrueWords.contains(word));
  if (line.find_first_of("[,") != std::string::npos)
    return fmt::format("each string needs double quotes, as in {}",
                       quote_text(value.substr(0, value.find(','))));
  return fmt::format("a string needs double quotes: write {}{}", key, quote_text(value));
}

}  // namespace

struct TomlReader::State {
  const toml::node* find_key(const std::string& key) {
    known_keys.insert(key);
    return scope->at_path(key).node();
  }

  Status make_key_error(const toml::node& node, const std::string& key, std::string_view cause) const {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: key {}: {}", path.string(),
                      node.source().begin.line, quote_text(key), cause);
  }

  void add_error(const toml::node& node, const std::string& key, std::string_view cause) {
    if (value_error.is_ok()) value_error = make_key_error(node, key, cause);
  }

  std::string read_string(const toml::node& node, const std::string& key, const Validator& validator) {
    std::string value = node.value_exact<std::string>().value_or("");
    if (value.empty() || value.find('\0') != std::string::npos) {
      add_error(node, key, "expected a non-empty string");
    } else if (const Status status = validator ? validator(value) : Status(); !status.is_ok()) {
      add_error(node, key, status.get_message());
    }
    return value;
  }

  Status find_unknown_key(const toml::table& parent, const std::string& prefix) const {
    for (const auto& [name, node] : parent) {
      const std::string key = prefix + std::string(name.str());
      // A quoted name with a dot would otherwise pass for a key of a table.
      const bool is_bare = name.str().find('.') == std::string_view::npos;
      if (is_bare && known_keys.contains(key)) continue;
      const auto child = known_keys.lower_bound(key + ".");
      if (!is_bare || child == known_keys.end() || !child->starts_with(key + "."))
        return make_key_error(node, key,
                              fmt::format("unknown key; expected one of {}", fmt::join(known_keys, ", ")));
      if (!node.is_table()) return make_key_error(node, key, "expected a table");
      TWINBLOCK_RETURN_IF_ERROR(find_unknown_key(*node.as_table(), key + "."));
    }
    return {};
  }

  std::string resolve_path(const std::string& value) const { return path.parent_path() / value; }

  std::filesystem::path path;
  toml::table table;
  const toml::table* scope = &table;  // To which the keys refer.
  std::set<std::string> known_keys;
  Status file_error;
  Status value_error;
};

TomlReader::TomlReader(const std::filesystem::path& path, size_t max_size_mib)
    : state_(std::make_unique<State>()) {
  state_->path = path;
  const Result<std::string> text = read_small_file(path, max_size_mib);
  if (!text.is_ok()) {
    state_->file_error = text.get_status();
    return;
  }
  if (text->starts_with("\xff\xfe") || text->starts_with("\xfe\xff")) {
    state_->file_error =
        make_error(ErrorCode::kInvalidArgument, "{}:1: the file is UTF-16; save it as UTF-8", path.string());
    return;
  }
  toml::parse_result result = toml::parse(*text);
  if (result) {
    state_->table = std::move(result).table();
  } else {
    const std::string explanation = explain_bare_value(*text, result.error().source().begin.line);
    state_->file_error = make_error(
        ErrorCode::kInvalidArgument, "{}:{}: {}", path.string(), result.error().source().begin.line,
        explanation.empty() ? result.error().description() : std::string_view(explanation));
  }
}

TomlReader::~TomlReader() = default;

bool TomlReader::has_key(const std::string& key) const {
  return state_->scope->at_path(key).node() != nullptr;
}

void TomlReader::require_keys(const std::vector<std::string>& keys) {
  for (const std::string& key : keys) {
    if (has_key(key) || !state_->value_error.is_ok()) continue;
    if (state_->scope != &state_->table)
      return state_->add_error(*state_->scope, key, "this table requires it");
    state_->value_error = make_error(ErrorCode::kInvalidArgument, "{}: key {} is required",
                                     state_->path.string(), quote_text(key));
  }
}

void TomlReader::reject_key(const std::string& key, std::string_view cause) {
  if (const toml::node* node = state_->scope->at_path(key).node()) state_->add_error(*node, key, cause);
}

void TomlReader::warn_about_key(const std::string& key, std::string_view cause) {
  if (const toml::node* node = state_->find_key(key))
    spdlog::warn("{}", state_->make_key_error(*node, key, cause));
}

void TomlReader::read_boolean(const std::string& key, bool& value) {
  const toml::node* node = state_->find_key(key);
  if (node == nullptr) return;
  if (!node->is_boolean()) return state_->add_error(*node, key, "expected true or false");
  value = node->as_boolean()->get();
}

void TomlReader::read_integer(const std::string& key, uint32_t& value, uint32_t minimum, uint32_t maximum) {
  const toml::node* node = state_->find_key(key);
  if (node == nullptr) return;
  const int64_t number = node->value_exact<int64_t>().value_or(-1);
  if (number < minimum || number > maximum)
    return state_->add_error(*node, key, fmt::format("expected an integer from {} to {}", minimum, maximum));
  value = number;
}

void TomlReader::read_number(const std::string& key, double& value, double minimum, double maximum) {
  const toml::node* node = state_->find_key(key);
  if (node == nullptr) return;
  const double number = node->value_or(0.0);
  if (!(node->is_number() && number >= minimum && number <= maximum))
    return state_->add_error(*node, key, fmt::format("expected a number from {} to {}", minimum, maximum));
  value = number;
}

void TomlReader::read_size(const std::string& key, uint64_t& size_bytes) {
  const toml::node* node = state_->find_key(key);
  if (node == nullptr) return;
  const Result<uint64_t> size = parse_size(node->is_integer() ? std::to_string(node->as_integer()->get())
                                                              : state_->read_string(*node, key, {}));
  if (!size.is_ok()) return state_->add_error(*node, key, size.get_status().get_message());
  size_bytes = *size;
}

void TomlReader::read_string(const std::string& key, std::string& value, const Validator& validator) {
  if (const toml::node* node = state_->find_key(key)) value = state_->read_string(*node, key, validator);
}

void TomlReader::read_strings(const std::string& key, std::vector<std::string>& values,
                              const Validator& validator) {
  const toml::node* node = state_->find_key(key);
  if (node != nullptr && (!node->is_array() || node->as_array()->empty()))
    return state_->add_error(*node, key, "expected a non-empty array of strings");
  read_string_set(key, values, validator);
}

void TomlReader::read_string_set(const std::string& key, std::vector<std::string>& values,
                                 const Validator& validator) {
  const toml::node* node = state_->find_key(key);
  if (node == nullptr) return;
  if (!node->is_array()) return state_->add_error(*node, key, "expected an array of strings");
  values.clear();
  for (const toml::node& element : *node->as_array()) {
    std::string value = state_->read_string(element, key, validator);
    if (std::ranges::find(values, value) != values.end())
      state_->add_error(element, key, fmt::format("{} is listed twice", quote_text(value)));
    values.push_back(std::move(value));
  }
}

void TomlReader::read_tables(const std::string& key, const std::function<void()>& read_table) {
  const toml::node* node = state_->find_key(key);
  if (node == nullptr) return;
  if (!node->is_array_of_tables())
    return state_->add_error(*node, key, fmt::format("expected tables [[{}]]", key));
  const toml::table* const outer_scope = state_->scope;
  std::set<std::string> outer_keys = std::exchange(state_->known_keys, {});
  for (const toml::node& element : *node->as_array()) {
    state_->scope = element.as_table();
    read_table();
    if (state_->file_error.is_ok()) state_->file_error = state_->find_unknown_key(*state_->scope, "");
  }
  state_->scope = outer_scope;
  state_->known_keys = std::move(outer_keys);
}

void TomlReader::read_path(const std::string& key, std::string& path) {
  read_string(key, path);
  if (has_key(key)) path = state_->resolve_path(path);
}

void TomlReader::read_paths(const std::string& key, std::vector<std::string>& paths) {
  read_strings(key, paths);
  if (!has_key(key)) return;
  for (std::string& path : paths) path = state_->resolve_path(path);
}

Status TomlReader::finish() {
  TWINBLOCK_RETURN_IF_ERROR(state_->file_error);
  // A misspelled key explains a missing one, so it goes first.
  TWINBLOCK_RETURN_IF_ERROR(state_->find_unknown_key(state_->table, ""));
  return state_->value_error;
}

Status validate_address(const std::string& address) {
  const Result<HostAndPort> parsed = parse_address(address);
  return parsed.is_ok() ? validate_host(parsed->host) : parsed.get_status();
}

Status replace_toml_strings(const std::filesystem::path& path, const std::string& key,
                            const std::vector<std::string>& values) {
  Result<std::string> text = read_small_file(path);
  if (!text.is_ok()) return text.get_status();
  const toml::parse_result document = toml::parse(*text);
  const toml::node* node = document ? document.table().get(key) : nullptr;
  if (node == nullptr)
    return make_error(ErrorCode::kInvalidArgument, "{} has no key {}", path.string(), quote_text(key));
  const size_t begin_offset = find_byte_offset(*text, node->source().begin);
  text->replace(begin_offset, find_byte_offset(*text, node->source().end) - begin_offset,
                format_toml_strings(values));
  if (!toml::parse(*text))
    return make_error(ErrorCode::kInvalidArgument, "cannot edit key {} of {}", quote_text(key),
                      path.string());
  return write_file(path, *text);
}

std::string format_toml_string(const std::string& value) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value(value), toml::format_flags::allow_unicode_strings);
  return stream.str();
}

std::string format_toml_strings(const std::vector<std::string>& values) {
  std::vector<std::string> literals(values.size());
  std::ranges::transform(values, literals.begin(), format_toml_string);
  return fmt::format("[{}]", fmt::join(literals, ", "));
}

}  // namespace twinblock
