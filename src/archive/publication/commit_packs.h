// Copies of consecutive commit records in one record, so that a new catalog needs few requests for a long
// log. Packs are a cache: a reader compares them with the log, and backups omit them. Functions block and
// throw Error. See journal/catalog-rebuild.md.
#pragma once

#include "archive/publication/publication_log.h"

namespace obt {

inline constexpr const char* kCommitPacksKey = "packs";
inline constexpr std::uint64_t kPackBatchCount = 64;  // A pack starts at a multiple of it.

// Creates a bounded number of the packs that the log lacks in `indices`. Returns the index to continue at.
std::uint64_t write_commit_packs(ObjectStore& store, const std::string& node_name, Range indices);

// Returns the commits of the first packs in `indices`, or none unless an intact pack starts there.
std::vector<CommitRecord> read_packed_commits(ObjectStore& store, const std::string& node_name,
                                              Range indices);

}  // namespace obt
