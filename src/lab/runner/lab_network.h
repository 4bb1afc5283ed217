// The loopback ports and link emulators of a lab cluster.
#pragma once

#include "lab/emulator/emulator.h"
#include "platform/file_descriptor.h"

namespace obt {

class LabNetwork {
 public:
  // Assigns every address in `cluster`. Ground traffic is emulated only if the scenario constrains it.
  LabNetwork(const Scenario& scenario, ClusterConfig& cluster);

  void set_origin(MonotonicTime origin);
  EmulatorStatistics stop_forwarding();

 private:
  std::string reserve_address(int socket_type);

  std::vector<FileDescriptor> reservations_;
  std::optional<Emulator> space_emulator_;
  std::optional<Emulator> ground_emulator_;
};

}  // namespace obt
