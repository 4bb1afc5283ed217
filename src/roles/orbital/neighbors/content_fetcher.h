// Reads the ranges of this node's pulls that neighbors hold, and stops trusting a neighbor whose data fails
// the pull's verification.
#pragma once

#include "custody/ledger/custody_agent.h"
#include "roles/orbital/neighbors/neighbor_directory.h"
#include "roles/orbital/neighbors/read_window.h"
#include "roles/orbital/pull/inbox.h"

namespace obt {

class ContentFetcher {
 public:
  // schedule_update is called when update_pull() may have more to do.
  ContentFetcher(CustodyAgent& agent, const NeighborDirectory& directory, Inbox& inbox, InboxSpace& space,
                 std::function<void()> schedule_update);

  void cancel_reads(NodeId holder);  // Its route has changed.
  void expire_reads();
  // Call it for the open pulls in send order. Without `ticket`, it requests nothing. Returns the ranges of
  // the payload that the uplink need not carry.
  IntervalSet update_pull(CustodyEntry& entry, const Manifest* ticket);
  void handle_reply(NodeId holder, const ReadReply& reply, const Buffer& data);
  void record_suppliers(CustodyEntry& entry);  // Of a pull that has become visible.
  void remove_pull(const TransferId& id);

  bool has_data(const TransferId& id) const;  // From a neighbor, or on its way.
  // Whether it pays to wait for size_bytes from the neighbor, in place of the rest of the pull's payload.
  bool is_worth_waiting_for(const CustodyEntry& entry, NodeId holder, std::uint64_t size_bytes);
  std::uint64_t get_largest_window_bytes() const;
  // Adds the progress. Returns a reason while reads are outstanding.
  std::optional<Reason> describe_pull(const CustodyEntry& entry, TransferStatus& status) const;

 private:
  // The pull's payload, or the plain copy of its file.
  struct Target {
    PayloadDescriptor descriptor;
    IntervalSet pending_ranges;  // Requested, or being written.
    IntervalSet stored_ranges;
    std::map<NodeId, std::uint64_t> supplied_bytes;
    std::set<NodeId> refusing_nodes;
  };
  struct Fetch {
    PayloadTag payload_tag = 0;
    Target payload;
    Target copy;
    std::set<NodeId> excluded_nodes;
    bool is_copy_submitted = false;  // To the inbox.
    bool has_copy_failed = false;    // The disk has no space for it.
    std::optional<MonotonicTime> intermediate_wait_start;
    bool skips_intermediates = false;
    NodeId last_holder = kNoNode;
    MonotonicTime save_time;

    Target& get_target(Encoding encoding) { return encoding == Encoding::kFile ? copy : payload; }
  };
  using Listing = NeighborDirectory::Listing;

  ReadWindow& get_window(const NeighborDirectory::Member& member);
  bool is_usable(const Fetch& fetch, NodeId holder) const;
  std::vector<Listing> list_holders(const CustodyEntry& entry, Fetch& fetch, Encoding encoding) const;
  Encoding select_encoding(const CustodyEntry& entry, Fetch& fetch) const;
  bool has_intermediate(const Listing& holder, const Fetch& fetch) const;
  void request_ranges(const CustodyEntry& entry, const Manifest& ticket, Encoding encoding,
                      std::span<const Listing> holders);
  void send_request(const NeighborDirectory::Member& holder, ReadRequest request);
  void handle_write_outcome(NodeId holder, const ReadWindow::Read& read, PayloadTag payload_tag,
                            WriteOutcome outcome);
  void check_stored_data(CustodyEntry& entry, Fetch& fetch);
  void reject_data(CustodyEntry& entry, Fetch& fetch, Encoding encoding);
  void discard_copy(const CustodyEntry& entry, Fetch& fetch);

  CustodyAgent& agent_;
  NodeContext& context_;
  const NeighborDirectory& directory_;
  Inbox& inbox_;
  InboxSpace& space_;
  const std::function<void()> schedule_update_;
  std::map<TransferId, Fetch> fetches_;
  std::map<NodeId, ReadWindow> windows_;
  std::optional<std::uint64_t>
      last_read_number_;  // It starts at a random value, unlike an earlier process's.
};

}  // namespace obt
