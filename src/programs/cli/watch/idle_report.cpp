#include "programs/cli/watch/idle_report.h"

#include <algorithm>

#include "base/core/error.h"

namespace obt {

void IdleReport::print_new_conditions(const ScanResult& result, std::vector<std::string> messages) {
  if (messages.empty() && result.checkpoints.empty()) messages.push_back(explain_empty_scan(result));
  for (const auto& [name, reason] : result.other_paths)
    messages.push_back(fmt::format("{} is not pushed: {}", name, reason));
  std::erase_if(print_times_,
                [&](const auto& entry) { return std::ranges::count(messages, entry.first) == 0; });
  const MonotonicTime now = std::chrono::steady_clock::now();
  for (const std::string& message : messages) {
    MonotonicTime& print_time = print_times_.try_emplace(message, now + delay_).first->second;
    if (now < print_time) continue;
    print_time = MonotonicTime::max();
    fmt::print(stderr, "obt: {}\n", escape_text(message));
  }
}

std::string IdleReport::explain_empty_scan(const ScanResult& result) {
  const std::string message = fmt::format("no checkpoint in {} matches", scan_.directory.string());
  Path tensor_file = result.unmatched_tensor_file;
  for (const std::string& framework : list_framework_names()) {
    const ScanResult other =
        CheckpointScan{scan_.directory, create_framework_rule(framework), true}.scan_directory();
    if (tensor_file.empty()) tensor_file = other.unmatched_tensor_file;
    const auto checkpoint = std::ranges::find_if(other.checkpoints, [](const Checkpoint& candidate) {
      return candidate.inspection.undeclared_reason.empty();
    });
    has_found_other_framework_ = checkpoint != other.checkpoints.end();
    if (has_found_other_framework_)
      return fmt::format("{}, but --framework {} finds {}", message, framework, checkpoint->name);
  }
  if (tensor_file.empty()) return message + " yet";
  return fmt::format(
      "{}, although it has {}; describe the layout with --marker or --pattern, and --recursive", message,
      tensor_file.string());
}

}  // namespace obt
