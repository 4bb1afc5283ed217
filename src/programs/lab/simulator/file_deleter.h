// The simulated user who runs `obt rm` and `obt prune`.
#pragma once

#include "programs/lab/simulator/publication_monitor.h"
#include "programs/lab/simulator/simulated_client.h"

namespace obt {

class FileDeleter {
 public:
  FileDeleter(SimulationContext& context, const SimulatedNodes& nodes, SimulatedClient& client,
              PublicationMonitor& publications);

  // A file that exists although its deletion was acknowledged.
  std::optional<std::string> find_undeleted_file() const;

 private:
  struct DeletedFile {
    Period period;  // Of the request.
    NodeId node = kNoNode;
    TransferStatus status;
  };

  void send_request(const FileDeletion& deletion);
  void delete_files(SimulatedNode& node, const FileDeletion& deletion,
                    std::vector<DeletedFile>& deleted_files);

  SimulationContext& context_;
  const SimulatedNodes& nodes_;
  SimulatedClient& client_;
  PublicationMonitor& publications_;
  std::vector<DeletedFile> deleted_files_;
};

}  // namespace obt
