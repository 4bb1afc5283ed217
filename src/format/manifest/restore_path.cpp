#include "format/manifest/restore_path.h"

#include <charconv>
#include <filesystem>
#include <vector>

namespace obt {

std::optional<RestorePath> parse_restore_path(const std::string& object) {
  if (!object.starts_with(kRestorePrefix)) return std::nullopt;
  const std::filesystem::path path(object.substr(kRestorePrefix.size()));
  std::vector<std::string> components(path.begin(), path.end());
  if (components.size() == 3) components.emplace_back();
  if (components.size() != 4) return std::nullopt;
  RestorePath result{.node_name = components[0], .stream = components[1], .file_name = components[3]};
  const std::string_view text = components[2];
  if (text != "latest" &&
      std::from_chars(text.begin(), text.end(), result.sequence.emplace()).ptr != text.end())
    return std::nullopt;
  return result;
}

std::optional<RestorePath> parse_restore_request(const std::string& object) {
  if (!object.starts_with(kGroupPrefix)) return parse_restore_path(object);
  const std::filesystem::path path(object.substr(kGroupPrefix.size()));
  const std::vector<std::string> components(path.begin(), path.end());
  const std::optional<StepSelector> step =
      components.size() == 3 ? parse_step_selector(components[1]) : std::nullopt;
  if (!step) return std::nullopt;
  StepRank step_rank{*step};
  const std::string_view text = components[2];
  const auto [end, error] = std::from_chars(text.begin(), text.end(), step_rank.rank);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return RestorePath{.stream = components[0], .step_rank = step_rank};
}

std::string explain_unknown_push(const std::string& object) {
  if (object.starts_with(kGroupPrefix))
    return '"' + object +
           "\" is no rank of a complete step in a stream that the token covers; `obt ls groups/` on an "
           "archive node lists the steps";
  return '"' + object +
         "\" names no push; a restore is objects/NODE/STREAM/SEQUENCE or objects/NODE/STREAM/latest, and "
         "`obt ls` on an archive node lists the files";
}

}  // namespace obt
