// What the files of a checkpoint directory say about its writers. Each check returns why the checkpoint is
// not finished, or "".
#pragma once

#include "cli/watch/checkpoint_tree.h"

namespace obt {

bool matches_pattern(const Path& path, const std::string& pattern);  // Compares the last component.
std::size_t count_files(const CheckpointTree& tree, const std::string& pattern);

// A file is truncated or open for writing, or the file of a rank or an indexed shard is absent.
std::string find_incomplete_content(const Path& directory, const CheckpointTree& tree);
// A later save is overwriting the files that `marker` vouches for.
std::string find_file_after_marker(const Path& directory, const CheckpointTree& tree, const Path& marker);
// A rank has not yet overwritten its file of the save that ended at previous_write_time.
std::string find_stale_rank_file(const Path& directory, FileTime previous_write_time);

}  // namespace obt
