#include "programs/cli/text_format.h"

#include <fmt/core.h>

#include <algorithm>

namespace obt {

std::string format_bytes(std::uint64_t size_bytes) {
  if (size_bytes < 1000) return fmt::format("{} B", size_bytes);
  constexpr std::string_view kPrefixes = "kMGTPE";
  double value = static_cast<double>(size_bytes) / 1000;
  std::size_t index = 0;
  for (; value >= 999.95; ++index) value /= 1000;
  return fmt::format("{:.1f} {}B", value, kPrefixes[index]);
}

std::string format_duration(Duration duration) {
  if (duration < 0s) return "-" + format_duration(-duration);
  if (duration < 10s) return fmt::format("{:.1f}s", to_seconds(duration));
  if (duration < 1min) return fmt::format("{}s", duration / 1s);
  if (duration < 1h) return fmt::format("{}m {:02}s", duration / 1min, duration % 1min / 1s);
  if (duration < 24h) return fmt::format("{}h {:02}m", duration / 1h, duration % 1h / 1min);
  return fmt::format("{}d {:02}h", duration / 24h, duration % 24h / 1h);
}

std::string format_relative_time(WallTime time, WallTime now) {
  return time >= now ? "in " + format_duration(time - now) : format_duration(now - time) + " ago";
}

std::string format_table(const std::vector<TableRow>& rows) {
  std::vector<std::size_t> widths;
  for (const TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  std::string text;
  for (const TableRow& row : rows) {
    std::string line;
    for (std::size_t index = 0; index < row.size(); ++index) {
      line += fmt::format("{:<{}}  ", row[index], widths[index]);
    }
    std::ranges::replace_if(
        line, [](unsigned char character) { return std::iscntrl(character); }, '?');
    text += line.substr(0, line.find_last_not_of(' ') + 1) + '\n';
  }
  return text;
}

}  // namespace obt
