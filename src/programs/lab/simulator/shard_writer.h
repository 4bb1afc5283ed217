// The simulated user who puts and replaces shards during a run, and repeats that after a restore of the
// store.
#pragma once

#include "programs/lab/simulator/simulated_node.h"

namespace obt {

class ShardWriter {
 public:
  ShardWriter(SimulationContext& context, SimulatedFileSystem& store_disk);

  void run_due_puts();  // Call it every second, to repeat failed and lost puts.
  bool is_finished() const { return next_index_ == puts_.size(); }

 private:
  void put_shard(const ShardPut& put);
  void record_missing_shard(std::size_t row_index, Duration start, Duration end);

  SimulationContext& context_;
  SimulatedFileSystem& store_disk_;
  std::vector<ShardPut> puts_;  // By time.
  std::size_t next_index_ = 0;
  std::size_t checked_fault_count_ = 0;
};

}  // namespace obt
