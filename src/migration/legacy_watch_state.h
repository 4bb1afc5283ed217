// Reads the state files of `obt watch` in versions 1 to 4, which identified checkpoints by their timestamps.
#pragma once

#include "format/content/tar_packer.h"

namespace obt {

struct LegacyWatchCheckpoint {
  std::string name;
  Path path;
  std::map<Path, TarEntry> files;  // By path below `path`, or for a single file by its name.
};

struct LegacyWatchInput {
  Path state_path;
  std::string stream;
  std::vector<LegacyWatchCheckpoint> checkpoints;  // Those that exist now, in the order of their steps.
  // Of the stream's newest push with that name, in hexadecimal. Empty if the node has accepted none.
  std::function<std::string(const std::string& name)> find_pushed_sha256;
};

struct LegacyWatchPush {
  std::string name;
  std::map<Path, TarEntry> files;  // Those that have not been written since the push.
};

bool is_legacy_watch_state(const Path& path);

// Returns the checkpoints that were pushed, under their present names, and the last push of each run even if
// it is deleted. Pushes that became `latest` come last, in their order.
std::vector<LegacyWatchPush> read_legacy_watch_state(const LegacyWatchInput& input);

}  // namespace obt
