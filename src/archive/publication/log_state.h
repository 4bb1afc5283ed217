// A publisher's copy, in its node's store, of what it has read from each log.
#pragma once

#include "archive/publication/publication_log.h"

namespace obt {

// The state of each log, by the name of its orbital node. It converts the records of format version 1.
std::map<std::string, SnapshotRecord> load_log_states(CustodyStore& store, const ClusterConfig& cluster);

class LogStateWriter {
 public:
  LogStateWriter(CustodyStore& store, std::string node_name)
      : store_(store), node_name_(std::move(node_name)) {}

  void put_position(const LogPosition& position, std::uint64_t reopened_epoch);
  void put_assignment(const LogAssignment& assignment);
  void put_chains(const ChainOrder& chains);
  void put_cursor(const std::string& stream, const StreamCursor& cursor);
  // For an abandoned transfer that has no sequence number yet.
  void put_abandonment(const Manifest& manifest);
  void erase_abandonment(const Manifest& manifest);
  void put_snapshot(const SnapshotRecord& snapshot);

 private:
  CustodyStore& store_;
  std::string node_name_;
};

}  // namespace obt
