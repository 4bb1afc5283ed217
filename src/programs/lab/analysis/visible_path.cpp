#include "programs/lab/analysis/visible_path.h"

namespace obt {

std::optional<ObservedFile> parse_visible_path(const ClusterConfig& cluster, const Path& path,
                                               NodeId inbox_node) {
  constexpr std::size_t kSequenceDigits = 8;
  const std::string sequence = path.parent_path().filename();
  if (sequence.size() != kSequenceDigits || sequence.find_first_not_of("0123456789") != std::string::npos)
    return std::nullopt;
  const Path stream_directory = path.parent_path().parent_path();
  ObservedFile file{.path = path,
                    .node = inbox_node,
                    .direction = Direction::kPull,
                    .stream = stream_directory.filename(),
                    .sequence = std::stoull(sequence),
                    .name = path.filename()};
  if (inbox_node != kNoNode) return file;

  const auto node =
      std::ranges::find(cluster.nodes, stream_directory.parent_path().filename().string(), &NodeConfig::name);
  if (node == cluster.nodes.end()) return std::nullopt;
  file.node = node->id;
  file.direction = Direction::kPush;
  return file;
}

std::vector<std::string> list_names_without_gaps(
    const std::function<std::vector<std::string>()>& list_sorted_names) {
  const std::vector<std::string> first_names = list_sorted_names();
  if (first_names.empty()) return {};
  std::vector<std::string> names = list_sorted_names();
  names.erase(std::ranges::upper_bound(names, first_names.back()), names.end());
  return names;
}

}  // namespace obt
