#include "base/config/toml_section.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>
#include <utility>

#include "base/config/text_file.h"

namespace obt {
namespace {

// toml++ limits the nesting of values, but recurses without limit over the components of dotted keys. A key
// cannot span lines, so this bounds the depth without parsing the text.
void check_dot_count(const Path& path, std::string_view text) {
  constexpr std::size_t kUncountedDotsPerLine = 32;
  constexpr std::size_t kMaximumDotCount = 4096;
  std::size_t line_number = 1;
  std::size_t line_dot_count = 0;
  std::size_t dot_count = 0;
  char previous_character = 0;
  for (const char character : text) {
    if (character == '\n') {
      ++line_number;
      line_dot_count = 0;
    }
    const bool is_separator = std::exchange(previous_character, character) != '.' && character == '.';
    if (is_separator && ++line_dot_count > kUncountedDotsPerLine && ++dot_count > kMaximumDotCount) {
      throw Error(
          ErrorCode::kInvalidArgument,
          "{}:{}: the file has over {} dots beyond the first {} of each line: shorten its keys or lines",
          path.string(), line_number, kMaximumDotCount, kUncountedDotsPerLine);
    }
  }
}

}  // namespace

toml::table parse_toml_file(const Path& path) {
  const std::string text = read_text_file(path);
  check_dot_count(path, text);
  try {
    return toml::parse(text, path.string());
  } catch (const toml::parse_error& error) {
    throw Error(ErrorCode::kInvalidArgument, "{}:{}: {}", path.string(), error.source().begin.line,
                error.description());
  }
}

TomlSection::TomlSection(const toml::table& table, std::initializer_list<std::string_view> known_keys)
    : table_(table) {
  for (const auto& [key, value] : table) {
    if (std::ranges::find(known_keys, key.str()) == known_keys.end()) {
      throw create_error(key.str(),
                         fmt::format("unknown key; expected one of: {}", fmt::join(known_keys, ", ")));
    }
  }
}

const toml::table& TomlSection::get_table(std::string_view key) const {
  const toml::table* table = table_[key].as_table();
  if (table == nullptr) throw create_error(key, fmt::format("expected one [{}] table", key));
  return *table;
}

std::vector<const toml::table*> TomlSection::list_tables(std::string_view key) const {
  if (!table_.contains(key)) return {};
  if (!table_[key].is_array_of_tables()) throw create_error(key, fmt::format("expected [[{}]] tables", key));
  std::vector<const toml::table*> tables;
  for (const toml::node& element : *table_[key].as_array()) tables.push_back(element.as_table());
  return tables;
}

std::optional<bool> TomlSection::find_boolean(std::string_view key) const {
  if (table_.contains(key) && !table_[key].is_boolean()) throw create_error(key, "expected true or false");
  return table_[key].value<bool>();
}

Error TomlSection::create_error(std::string_view key, std::string_view cause) const {
  const toml::source_region& source = table_.contains(key) ? table_.get(key)->source() : table_.source();
  return {ErrorCode::kInvalidArgument,
          "{}:{}: {}: {}",
          source.path ? *source.path : "",
          source.begin.line,
          key,
          cause};
}

std::string TomlSection::get_text(std::string_view key) const {
  const toml::node& value = *table_.get(key);
  if (value.is_integer()) return fmt::to_string(value.as_integer()->get());
  if (value.is_floating_point()) return fmt::to_string(value.as_floating_point()->get());
  if (!value.is_string()) throw Error(ErrorCode::kInvalidArgument, "expected a string or a number");
  if (value.as_string()->get().empty()) throw Error(ErrorCode::kInvalidArgument, "the value is empty");
  return value.as_string()->get();
}

std::string format_toml_string(std::string_view text) {
  const toml::value<std::string> value(text);
  std::ostringstream stream;
  stream << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return stream.str();
}

}  // namespace obt
