// What the name of a checkpoint or of its files says.
#pragma once

#include "base/core/file_system.h"

namespace obt {

inline constexpr std::string_view kPathSeparator = "--";  // run-3/step-5 is archived as run-3--step-5.

struct Step {
  std::string run;  // The part of the name before the component that has the step.
  std::vector<std::uint64_t> numbers;
  bool is_labeled = false;  // By a word such as "step". Otherwise `numbers` are all those of the name.
};

std::optional<Step> parse_step(const std::string& name);
std::string mask_numbers(const std::string& text);  // Replaces each number with '#'.
bool matches_any_pattern(const Path& path, std::initializer_list<const char*> patterns);  // Of its file name.
bool has_weights_extension(const Path& path);
bool is_log_file(const Path& path);
bool is_result_file(const Path& path);  // An evaluation may write it into a finished checkpoint.
// Whether step-5/NAME is a part of step 5, as `optimizer` is, and not a step of a run that is named step-5.
bool is_part_name(const std::string& name);
bool has_temporary_name(const Path& path);

}  // namespace obt
