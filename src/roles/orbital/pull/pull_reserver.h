// Reserves storage for an orbital node's pulls in send order, shortly before their turn.
#pragma once

#include "roles/orbital/pull/inbox.h"
#include "roles/orbital/pull/standby_pruner.h"

namespace obt {

class PullReserver {
 public:
  PullReserver(EventLoop& loop, Ledger& ledger, StatusPublisher& statuses, TransferSchedule& schedule,
               Inbox& inbox, InboxSpace& space, StandbyPruner& standby_pruner);

  // Returns the next pulls that need data, in send order. Those within lookahead_bytes have reservations.
  std::vector<CustodyEntry*> select_pulls(std::uint64_t lookahead_bytes);
  bool admit_fragment(const CustodyEntry& entry, const PayloadDescriptor& descriptor);

  bool is_short_of_storage() const { return !unreserved_ids_.empty() || has_paused_stream_; }
  bool has_full_stream() const { return !full_streams_.empty(); }  // By the prefetch_bytes of its next pull.
  std::vector<CustodyEntry*> list_pulls_of_full_streams(std::size_t limit) const;  // The streams take turns.
  std::optional<Reason> explain_storage_wait(const CustodyEntry& entry) const;

 private:
  std::vector<CustodyEntry*> list_pulls_within_prefetch();
  void displace_pulls_beyond_prefetch(const std::set<const CustodyEntry*>& pulls_within);
  void set_full_streams(std::map<std::string, TransferId> streams);
  void schedule_stream_update(const std::string& stream);
  bool needs_storage_now(const CustodyEntry* entry) const;
  bool is_blocked(const CustodyEntry& entry) const;
  bool will_free_decoding_space(const CustodyEntry& entry) const;
  bool has_time_for_both(const CustodyEntry& entry, const CustodyEntry& other) const;
  bool awaits_less_urgent_pull(const CustodyEntry& entry) const;
  bool is_unreserved(const CustodyEntry& entry) const;
  bool discard_early_fragments(CustodyEntry& entry);  // Returns whether it has.
  bool reclaim_storage(const CustodyEntry& entry);
  void cancel_reservation(CustodyEntry& entry);
  void save_reservation(CustodyEntry& entry);
  void set_unreserved_ids(std::map<std::string, TransferId> ids);
  void update_blocked_statuses();

  EventLoop& loop_;
  Ledger& ledger_;
  StatusPublisher& statuses_;
  TransferSchedule& schedule_;
  Inbox& inbox_;
  InboxSpace& space_;
  StandbyPruner& standby_pruner_;
  std::map<std::string, TransferId> unreserved_ids_;  // By stream: its first pull that does not fit.
  std::set<std::string> stale_streams_;               // Their statuses predate a change of unreserved_ids_.
  std::map<std::string, TransferId> full_streams_;    // With their first pull beyond its prefetch_bytes.
  bool has_paused_stream_ = false;
  Timer status_timer_;
};

}  // namespace obt
