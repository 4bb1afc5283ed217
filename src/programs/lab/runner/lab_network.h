// The loopback ports and link emulators of a lab cluster.
#pragma once

#include "base/platform/file_descriptor.h"
#include "programs/lab/emulator/emulator.h"
#include "programs/lab/emulator/stream_emulator.h"

namespace obt {

class LabNetwork {
 public:
  // Assigns every address in `cluster`. Ground traffic is emulated only if the scenario constrains it.
  LabNetwork(const Scenario& scenario, ClusterConfig& cluster);

  void set_origin(MonotonicTime origin);
  EmulatorStatistics stop_forwarding();

 private:
  std::string reserve_address(int family);

  std::map<int, std::vector<FileDescriptor>> reservations_;  // By address family.
  std::optional<Emulator> space_emulator_;
  std::optional<Emulator> ground_emulator_;
  std::optional<StreamEmulator> stream_emulator_;  // Replaces ground_emulator_ for TCP.
};

}  // namespace obt
