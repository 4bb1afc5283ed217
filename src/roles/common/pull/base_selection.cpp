#include "roles/common/pull/base_selection.h"

#include <algorithm>

namespace obt {

std::vector<HeldBase> rank_series_bases(std::vector<HeldBase> bases, const RestorePath& target) {
  std::erase_if(bases, [&](const HeldBase& base) {
    const std::optional<RestorePath> path = parse_restore_path(base.origin);
    return !path || path->stream != target.stream;
  });
  std::ranges::stable_sort(bases, {}, [&](const HeldBase& base) {
    const bool is_other_node = parse_restore_path(base.origin)->node_name != target.node_name;
    const std::uint64_t sequence = is_other_node ? UINT64_MAX : target.sequence.value_or(UINT64_MAX);
    return std::pair(is_other_node,
                     std::max(sequence, base.file.sequence) - std::min(sequence, base.file.sequence));
  });
  return bases;
}

HeldBase describe_series_base(const std::string& origin, std::uint64_t size_bytes, const Sha256Digest& sha256,
                              bool is_directory) {
  const std::uint64_t sequence = parse_restore_path(origin).value_or(RestorePath()).sequence.value_or(1);
  return {{sequence, origin.substr(origin.rfind('/') + 1), size_bytes, sha256, is_directory}, origin};
}

}  // namespace obt
