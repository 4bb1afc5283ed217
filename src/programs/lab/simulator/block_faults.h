// Destroys single disk blocks in the data directories of simulated nodes.
#pragma once

#include <set>

#include "programs/lab/simulator/simulated_node.h"

namespace obt {

// The store tolerates one lost block in a file, so no file takes a second one, or a bit flip besides.
class BlockFaults {
 public:
  explicit BlockFaults(SeededRandom& random) : random_(random) {}

  void damage_random_block(SimulatedNode& node);
  // Returns each transfer with a damaged payload file once, as soon as the node's journal names that file.
  std::set<TransferId> take_damaged_transfers(const SimulatedNode& node);
  // Returns false if the file has lost a block.
  bool reserve_for_bit_flips(const Path& path);

 private:
  SeededRandom& random_;
  std::set<Path> damaged_paths_;
  std::map<NodeId, std::set<Path>> unattributed_paths_;
  std::set<Path> flipped_paths_;
};

}  // namespace obt
