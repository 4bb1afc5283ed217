#include "base/config/text_file.h"

#include <iconv.h>

#include <boost/algorithm/string/replace.hpp>
#include <cstring>
#include <fstream>
#include <sstream>

#include "base/core/error.h"
#include "base/core/units.h"

namespace obt {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::size_t kMaximumLineBytes = 16 * kMebibyte;

std::string convert_from_utf16(std::string input, const Path& path) {
  std::string output(input.size() * 2, '\0');
  char* input_position = input.data();
  char* output_position = output.data();
  std::size_t input_remaining = input.size();
  std::size_t output_remaining = output.size();
  iconv_t converter = iconv_open("UTF-8", "UTF-16");
  iconv(converter, &input_position, &input_remaining, &output_position, &output_remaining);
  iconv_close(converter);
  if (input_remaining != 0) {
    throw Error(ErrorCode::kInvalidArgument, "{}: the file is neither UTF-8 nor UTF-16 text", path.string());
  }
  output.resize(output.size() - output_remaining);
  return output;
}

std::unique_ptr<std::istream> open_text_file(const Path& path) {
  auto file = std::make_unique<std::ifstream>(path, std::ios::binary);
  const int first_byte = file->peek();
  if (file->fail()) {
    throw Error(ErrorCode::kInvalidArgument, "cannot read {}: {}", path.string(), std::strerror(errno));
  }
  if (first_byte != 0xFF && first_byte != 0xFE) return file;
  return std::make_unique<std::istringstream>(
      convert_from_utf16(std::string(std::istreambuf_iterator<char>(*file), {}), path));
}

void split_lines(const TextSource& source,
                 const std::function<void(std::string_view, std::size_t)>& handle_line) {
  const std::unique_ptr<std::istream> stream = source.text ? nullptr : open_text_file(source.path);
  std::size_t line_number = 0;
  const auto split_at_carriage_returns = [&](std::string_view remaining) {
    if (remaining.starts_with(kByteOrderMark)) remaining.remove_prefix(kByteOrderMark.size());
    do {
      const std::string_view line = remaining.substr(0, remaining.find('\r'));
      handle_line(line, ++line_number);
      remaining.remove_prefix(std::min(line.size() + 1, remaining.size()));
    } while (!remaining.empty());
  };
  try {
    for (std::string_view remaining = source.text.value_or(""); !remaining.empty();) {
      const std::string_view text = remaining.substr(0, remaining.find('\n'));
      split_at_carriage_returns(text);
      remaining.remove_prefix(std::min(text.size() + 1, remaining.size()));
    }
    for (std::string text; stream && std::getline(*stream, text);) split_at_carriage_returns(text);
    if (stream && stream->bad()) throw Error(ErrorCode::kIo, "read failed: {}", std::strerror(errno));
  } catch (const Error& error) {
    throw Error(error.get_code(), "{}:{}: {}", source.path.string(), line_number, error.what());
  }
}

}  // namespace

std::string replace_no_break_spaces(std::string text) {
  for (const std::string_view no_break_space : {"\u00a0", "\u202f"}) {
    if (text.find(no_break_space) != text.npos) boost::replace_all(text, no_break_space, " ");
  }
  return text;
}

void read_text_lines(const TextSource& source,
                     const std::function<void(std::string_view, std::size_t)>& handle_line) {
  split_lines(source, [&](std::string_view line, std::size_t line_number) {
    if (line.size() > kMaximumLineBytes)
      throw Error(ErrorCode::kInvalidArgument, "the line exceeds the limit of {} bytes", kMaximumLineBytes);
    handle_line(replace_no_break_spaces(std::string(line)), line_number);
  });
}

std::string read_text_file(const Path& path) {
  std::string text;
  split_lines(path, [&](std::string_view line, std::size_t) { text.append(line).push_back('\n'); });
  return text;
}

}  // namespace obt
