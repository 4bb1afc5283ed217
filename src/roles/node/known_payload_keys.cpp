#include "roles/node/known_payload_keys.h"

#include <spdlog/spdlog.h>

#include "base/core/file_operations.h"

namespace obt {

void add_known_payload_keys(FileSystem& file_system, const ClusterConfig& cluster, const NodeConfig& self,
                            KeySet& keys) {
  if (self.role != Role::kArchive) return;
  const Path path = self.data_directory / "payload_keys";
  try {
    std::vector<KeyRecord> records;
    if (!keys.payload_keys.empty()) records = read_secret_keys(get_key_paths(cluster, self).payload_keys);
    const std::vector<KeyRecord> stored_records =
        file_system.get_status(path) ? read_key_records(path) : std::vector<KeyRecord>();
    for (const KeyRecord& stored : stored_records) {
      if (std::ranges::count(records, stored.key, &KeyRecord::key) > 0) continue;
      records.push_back({kPayloadKeyOwner, KeyState::kPrevious, stored.key});
      keys.payload_keys.emplace_back(stored.key);
    }
    if (records.size() > stored_records.size())
      replace_file_durably(file_system, path, as_bytes(format_key_records(records)));
  } catch (const Error& error) {
    spdlog::warn("cannot update {}: {}", path.string(), error.what());
  }
}

}  // namespace obt
