#include "programs/cli/watch/checkpoint_names.h"

#include <fnmatch.h>

#include <algorithm>
#include <regex>

namespace obt {
namespace {

std::vector<std::uint64_t> find_numbers(const std::string& text, const std::regex& pattern) {
  std::vector<std::uint64_t> numbers;
  for (std::sregex_iterator match(text.begin(), text.end(), pattern); match != std::sregex_iterator();
       ++match)
    numbers.push_back(std::strtoull(match->str(1).c_str(), nullptr, 10));
  return numbers;
}

}  // namespace

// A label tells the step from a loss or a rank in the same name, and from the number of a run's directory.
std::optional<Step> parse_step(const std::string& name) {
  static const std::regex counter_pattern(R"((?:epoch|step|iter|iteration)[-_=.]?(\d+))", std::regex::icase);
  static const std::regex checkpoint_pattern(R"(^(?:checkpoint|ckpt)[-_=.]?(\d+)(?:\.[a-z]+)*$)",
                                             std::regex::icase);
  static const std::regex number_pattern(R"((\d+))");
  static const std::regex suffix_pattern(R"((-v\d+)?(\.[A-Za-z][A-Za-z0-9]{0,15})*$)");  // As in last-v1.h5.
  std::optional<Step> step;
  for (std::size_t begin = 0;;) {
    const std::size_t end = name.find(kPathSeparator, begin);
    const std::string component = name.substr(begin, end - begin);
    std::vector<std::uint64_t> numbers = find_numbers(component, counter_pattern);
    if (numbers.empty()) numbers = find_numbers(component, checkpoint_pattern);
    if (!numbers.empty()) step = {name.substr(0, begin), numbers, /*is_labeled=*/true};
    if (end == name.npos) {
      // Below step-5, the number of rank1.pt is no step. Below a run such as step1-pretraining, it is.
      const bool is_in_step =
          step && numbers.empty() &&
          (is_part_name(component) ||
           std::isdigit(static_cast<unsigned char>(name[begin - kPathSeparator.size() - 1])) != 0);
      if (numbers.empty() && !is_in_step &&
          regex_search(regex_replace(component, suffix_pattern, ""), number_pattern))
        step = {name.substr(0, begin), find_numbers(component, number_pattern)};
      return step;
    }
    begin = end + kPathSeparator.size();
  }
}

std::string mask_numbers(const std::string& text) {
  static const std::regex number_pattern(R"(\d+)");
  return std::regex_replace(text, number_pattern, "#");
}

bool matches_any_pattern(const Path& path, std::initializer_list<const char*> patterns) {
  const Path name = path.filename();
  return std::ranges::any_of(patterns,
                             [&](const char* pattern) { return fnmatch(pattern, name.c_str(), 0) == 0; });
}

bool has_weights_extension(const Path& path) {
  return matches_any_pattern(path, {"*.bin", "*.ckpt", "*.distcp", "*.gguf", "*.h5", "*.keras", "*.msgpack",
                                    "*.pt", "*.pth", "*.safetensors"});
}

bool is_log_file(const Path& path) { return matches_any_pattern(path, {"*.log", "events.out.tfevents.*"}); }

bool is_result_file(const Path& path) {
  return matches_any_pattern(
      path, {"*.csv", "*.html", "*.jpg", "*.json", "*.jsonl", "*.md", "*.png", "*.txt", "*.yaml"});
}

bool is_part_name(const std::string& name) {
  static const std::regex pattern(R"(\D(\D|ank[-_]?\d+|\d{1,2}(?!\d))*)", std::regex::icase);
  return regex_match(name, pattern);
}

bool has_temporary_name(const Path& path) {
  if (path.filename() == "tmp_trainer") return false;  // A default output directory of Hugging Face.
  // Python's tempfile appends eight characters to "tmp".
  return matches_any_pattern(path.stem(), {"tmp????????"}) ||
         matches_any_pattern(
             path, {"tmp[-_.]*", ".*", "*[-_.]tmp", "*.orbax-checkpoint-tmp*", "*.partial", "*.incomplete"});
}

}  // namespace obt
