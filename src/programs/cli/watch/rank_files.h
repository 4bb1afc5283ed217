// Whether every rank of a job has written its files of one save.
#pragma once

#include "programs/cli/watch/checkpoint_tree.h"

namespace obt {

struct RankReport {
  std::string missing_reason;  // Which rank's file is absent or from another save; empty if none is.
  std::size_t file_count = 0;
  bool is_count_recorded = false;    // Rank 0's file records the number of ranks, and no file contradicts it.
  std::uint64_t world_size = 0;      // As recorded, or 0.
  bool may_have_stale_file = false;  // The directory was saved before, and times cannot tell the saves apart.
};

// For DeepSpeed and Hugging Face, whose rank 0 declares a checkpoint finished without waiting for the others.
// previous_write_time is the last write of an earlier save to this directory, or FileTime::min().
RankReport check_rank_files(const CheckpointTree& tree, FileTime previous_write_time);

// For Megatron's mp_rank_* directories, and for DCP files, which only their .metadata vouches for.
RankReport check_megatron_files(const CheckpointTree& tree);

}  // namespace obt
