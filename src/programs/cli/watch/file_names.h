// What the name of a file says about its role in a checkpoint. Each function reads the last component.
#pragma once

#include <algorithm>

#include "base/core/file_system.h"

namespace obt {

bool matches_pattern(const Path& path, const std::string& pattern);
bool matches_any_pattern(const Path& path, const auto& patterns) {
  return std::ranges::any_of(patterns, [&](const auto& pattern) { return matches_pattern(path, pattern); });
}

// Replaces each number with '#', so that step-9 and step-10, or the files of two ranks, compare equal.
std::string mask_numbers(std::string_view text);

bool has_numbered_name(const Path& path);
bool has_tensor_extension(const Path& path);
bool has_temporary_name(const Path& path);
bool is_scratch_file(const Path& path);  // Temporary, a lock, or a database's journal.
bool is_log_file(const Path& path);
bool is_database_file(const Path& path);
// A log, a table or a database, which a job may keep open and append to across saves.
bool has_appendable_format(const Path& path);
bool is_sidecar_file(const Path& path);  // Scratch, appendable, or other text or media.
// DeepSpeed, Megatron, DCP or the Hugging Face Trainer writes it as a part of each save.
bool is_framework_file(const Path& path);
// The weights and optimizer state of the Hugging Face Trainer. Other jobs use these names too.
bool is_trainer_file(const Path& path);
bool is_model_weights_file(const Path& path);  // As save_pretrained() names it.
// A rank other than 0 may write it after rank 0 has declared the checkpoint finished.
bool may_follow_marker(const Path& path);

}  // namespace obt
