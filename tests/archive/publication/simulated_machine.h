// A simulated disk that holds the archive and every node's data directory.
#pragma once

#include "archive/publication/publisher_process.h"
#include "base/simulation/simulated_file_system.h"

namespace obt {

struct SimulatedMachine {
  explicit SimulatedMachine(std::uint64_t seed = 1) : disk(seed), random(seed) {}

  std::unique_ptr<PublisherProcess> start_process(NodeId id) {
    return std::make_unique<PublisherProcess>(scheduler, cluster, id, disk, random);
  }

  std::vector<std::string> list_names(const Path& path) {
    return disk.get_status(path) ? disk.list_directory(path) : std::vector<std::string>();
  }

  VirtualScheduler scheduler;
  SimulatedFileSystem disk;
  SeededRandom random;
  ClusterConfig cluster = make_cluster("/", {"/archive"});
};

}  // namespace obt
