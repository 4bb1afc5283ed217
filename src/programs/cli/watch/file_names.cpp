#include "programs/cli/watch/file_names.h"

#include <fnmatch.h>

#include <array>
#include <set>

namespace obt {

bool matches_pattern(const Path& path, const std::string& pattern) {
  return fnmatch(pattern.c_str(), path.filename().c_str(), 0) == 0;
}

std::string mask_numbers(std::string_view text) {
  std::string masked;
  bool is_in_number = false;
  for (const char character : text) {
    const bool is_digit = character >= '0' && character <= '9';
    if (!is_digit || !is_in_number) masked += is_digit ? '#' : character;
    is_in_number = is_digit;
  }
  return masked;
}

bool has_numbered_name(const Path& path) { return matches_pattern(path, "*[0-9]*"); }

bool has_tensor_extension(const Path& path) {
  static const std::set<Path> extensions = {".bin",   ".ckpt",    ".distcp",     ".gguf", ".h5",
                                            ".keras", ".msgpack", ".npy",        ".npz",  ".pkl",
                                            ".pt",    ".pth",     ".safetensors"};
  return extensions.contains(path.extension()) ||
         matches_pattern(path, "*.tensor.swp");  // DeepSpeed's offload.
}

bool has_temporary_name(const Path& path) {
  constexpr std::array kPatterns = {"tmp[-_.]*", ".*",          "*[-_.]tmp", "*.orbax-checkpoint-tmp*",
                                    "*.partial", "*.incomplete"};
  constexpr std::size_t kPythonTemporaryNameBytes = 11;  // "tmp" and eight random characters.
  if (path.filename() == "tmp_trainer") return false;    // A default output directory of Hugging Face.
  const std::string stem = path.stem();
  return (stem.starts_with("tmp") && stem.size() == kPythonTemporaryNameBytes) ||
         matches_any_pattern(path, kPatterns);
}

bool is_scratch_file(const Path& path) {
  return has_temporary_name(path) ||
         matches_any_pattern(path, std::array{"lock", "*.lock", "*~", "*.db-*", "*.sqlite-*", "*.sqlite3-*"});
}

bool is_log_file(const Path& path) {
  constexpr std::array kPatterns = {"*.log",     "*.log.[0-9]*", "*.out",  "*.err",  "*tfevents*",
                                    "*log*.txt", "log",          "stdout", "stderr", "*.wandb"};
  // A batch scheduler's output ends with the number of the job or task, as in train.o123 or train.e123.4.
  constexpr std::array kJobOutputPatterns = {"*.[oe][0-9][0-9]", "*.[oe][0-9][0-9]*[0-9]"};
  return matches_any_pattern(path, kPatterns) ||
         (matches_any_pattern(path, kJobOutputPatterns) && !has_tensor_extension(path));
}

bool is_database_file(const Path& path) {
  return matches_any_pattern(path, std::array{"*.db", "*.sqlite", "*.sqlite3"});
}

bool has_appendable_format(const Path& path) {
  constexpr std::array kPatterns = {"*.csv", "*.tsv", "*.jsonl", "*.txt"};
  constexpr std::array kTokenizerPatterns = {"vocab*.txt", "merges.txt"};
  return is_log_file(path) || is_database_file(path) ||
         (matches_any_pattern(path, kPatterns) && !matches_any_pattern(path, kTokenizerPatterns));
}

bool is_sidecar_file(const Path& path) {
  static const std::set<Path> extensions = {".gif", ".html", ".jpeg", ".jpg",  ".json", ".md",
                                            ".mp4", ".pdf",  ".png",  ".py",   ".svg",  ".toml",
                                            ".txt", ".wav",  ".webp", ".yaml", ".yml"};
  return extensions.contains(path.extension()) || is_scratch_file(path) || has_appendable_format(path);
}

bool is_framework_file(const Path& path) {
  constexpr std::array kPatterns = {"*.distcp",           "*model_states.pt", "*_optim_states.pt",
                                    "model_optim_rng.pt", "distrib_optim.pt", "training_args.bin",
                                    "rng_state*.pth"};
  return matches_any_pattern(path, kPatterns);
}

bool is_trainer_file(const Path& path) {
  constexpr std::array kPatterns = {"model*.safetensors", "pytorch_model*.bin", "adapter_model*",
                                    "optimizer.*",        "scheduler.pt",       "scaler.pt"};
  return matches_any_pattern(path, kPatterns);
}

bool is_model_weights_file(const Path& path) {
  return is_trainer_file(path) && has_tensor_extension(path) && matches_pattern(path, "*model*");
}

bool may_follow_marker(const Path& path) {
  constexpr std::array kFirstRankPatterns = {"mp_rank_00_model_states.pt", "*zero_pp_rank_0_mp_rank_00_*"};
  constexpr std::array kPatterns = {"rng_state*.pth", "*model_states.pt", "*_optim_states.pt"};
  return matches_any_pattern(path, kPatterns) && !matches_any_pattern(path, kFirstRankPatterns);
}

}  // namespace obt
