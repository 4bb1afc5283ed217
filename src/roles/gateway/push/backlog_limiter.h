// Keeps payloads from taking the space that their publication needs, if a gateway's data directory and its
// store share a disk. The stations keep the ranges that it rejects.
#pragma once

#include "archive/publication/publisher.h"
#include "archive/status/source_tracker.h"
#include "custody/ledger/ledger.h"
#include "custody/store/byte_total.h"

namespace obt {

class BacklogLimiter {
 public:
  BacklogLimiter(const NodeContext& context, const PeerTable& peers, Ledger& ledger,
                 const SourceTracker& sources, const Publisher& publisher);

  // The first file of a stream is always admitted, and so is each file of a stalled stream, unless the first
  // file waits for space, the backlog would fill the disk, and the stations can keep it.
  bool admit_fragment(NodeId sender, const TransferId& id);
  // Whether admit_fragment() would reject every range that is still missing.
  bool is_rejecting_all_pushes() const;

 private:
  using StreamKey = std::pair<NodeId, std::string>;
  struct StreamBacklog {
    std::map<TransferId, std::uint64_t> staging_bytes;  // By pending push; 0 until it has data.
    std::uint64_t total_staging_bytes = 0;
    ByteTotal missing_payload_bytes;
    // The head's id, its missing_bytes and whether they fitted, when the stream last lacked space; and when
    // those values were first seen.
    mutable std::tuple<TransferId, std::uint64_t, bool> progress;
    mutable MonotonicTime progress_time;
  };

  bool can_admit(NodeId sender, const TransferId& id) const;  // kNoNode: from any sender.
  bool has_space(const Content& content, const StreamHead& head, const StreamBacklog& stream) const;
  bool can_relieve_station(NodeId sender) const;
  std::uint64_t get_available_bytes() const;
  void report_full_disk();
  void update_push(const CustodyEntry& entry);
  void remove_push(const CustodyEntry& entry);

  const NodeContext& context_;
  const PeerTable& peers_;
  Ledger& ledger_;
  const SourceTracker& sources_;
  const Publisher& publisher_;
  std::map<StreamKey, StreamBacklog> streams_;
  std::uint64_t total_staging_bytes_ = 0;
  mutable bool has_rejected_ = false;  // Since is_rejecting_all_pushes() last returned false.
  Timer report_timer_{context_.loop, [this] { report_full_disk(); }};
};

}  // namespace obt
