// Typed access to one TOML table. Every error is kInvalidArgument and gives the file, line, key and cause.
#pragma once

#include <toml++/toml.h>

#include "base/core/error.h"
#include "base/core/file_system.h"

namespace obt {

toml::table parse_toml_file(const Path& path);

class TomlSection {
 public:
  // Rejects keys that are not in `known_keys`. `table` must outlive the section.
  TomlSection(const toml::table& table, std::initializer_list<std::string_view> known_keys);

  // Returns parse(text) for a string or a number, or nullopt if the key is absent.
  template <typename Parser>
  auto parse_optional(std::string_view key, const Parser& parse) const
      -> std::optional<std::invoke_result_t<Parser, std::string>> {
    if (!table_.contains(key)) return std::nullopt;
    try {
      return parse(get_text(key));
    } catch (const Error& error) {
      throw create_error(key, error.what());
    }
  }
  auto parse_required(std::string_view key, const auto& parse) const {
    if (!table_.contains(key)) throw create_error(key, "this key is required");
    return *parse_optional(key, parse);
  }
  std::optional<bool> find_boolean(std::string_view key) const;
  const toml::table& get_table(std::string_view key) const;                 // [key], required.
  std::vector<const toml::table*> list_tables(std::string_view key) const;  // [[key]], possibly none.
  Error create_error(std::string_view key, std::string_view cause) const;

 private:
  std::string get_text(std::string_view key) const;

  const toml::table& table_;
};

std::string format_toml_string(std::string_view text);  // With quotes and escapes.

}  // namespace obt
