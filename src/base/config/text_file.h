// Reads text files that operators wrote: UTF-8 or UTF-16, with any byte order mark and line ending.
#pragma once

#include <functional>

#include "base/core/file_system.h"

namespace obt {

struct TextSource {
  TextSource(Path file_path) : path(std::move(file_path)) {}
  // Text in memory, which error messages call `name`.
  TextSource(Path name, std::string_view content) : path(std::move(name)), text(content) {}

  Path path;
  std::optional<std::string_view> text;
};

// Calls `handle_line` for each line, without its line ending and with no-break spaces as spaces;
// `line_number` starts at 1. An Error that it throws is rethrown with the prefix "PATH:LINE: ".
void read_text_lines(const TextSource& source,
                     const std::function<void(std::string_view line, std::size_t line_number)>& handle_line);
std::string read_text_file(const Path& path);  // UTF-8 with "\n" after each line.

std::string replace_no_break_spaces(std::string text);

}  // namespace obt
