// The life cycle of an orbital node's pulls: stream order, admission, storage and publication.
#pragma once

#include "publication/publisher.h"
#include "pull/reply_table.h"
#include "pull/sink/pull_recovery.h"
#include "transfer/orbital/inbox_space.h"
#include "transfer/orbital/transfer_registry.h"

namespace obt {

class Inbox final : private PublisherClient {
 public:
  Inbox(const RoleServices& services, ReplyTable& replies, StatusPublisher& statuses,
        TransferSchedule& schedule, TransferRegistry& registry, InboxSpace& space);

  void submit_pull(const Submission& submission, const StatusCallback& callback);
  // Takes over a pull that was ordered from the ground, or that this node lost with its disk.
  // is_predecessor_unknown: the gateway has neither the request nor the outcome of request.predecessor.
  void adopt_pull(Manifest request, bool is_predecessor_unknown);
  void abandon_pull(CustodyEntry& entry);

  // Reserves storage in send order. Returns the pulls that need a reply or data, in that order.
  std::vector<CustodyEntry*> select_pulls(std::uint64_t lookahead_bytes);
  bool admit_fragment(const CustodyEntry& entry, const PayloadDescriptor& descriptor);

  std::optional<std::string> find_failure(const CustodyEntry& entry) const;
  std::optional<TransferId> find_predecessor(const CustodyEntry& entry) const;
  bool is_recovering(const std::string& stream) const { return recovery_.is_recovering(stream); }
  bool has_unreserved_pulls() const { return !unreserved_ids_.empty(); }
  bool is_waiting_for_storage(const TransferId& id) const { return unreserved_ids_.contains(id); }
  bool is_waiting_for_storage(const std::string& stream) const {
    return unreserved_streams_.contains(stream);
  }

 private:
  using StreamPosition = std::tuple<std::string, std::uint64_t, TransferId>;  // Stream, submission index, id.

  void handle_outcome(const PublicationOutcome& outcome) override;
  bool has_outcome(const TransferId& id) const override { return catalog_.has_final_status(id); }
  void handle_corrupt_ranges(const TransferId& id, const IntervalSet& ranges) override;
  void handle_failure(const TransferId& id, const std::string& reason) override;
  void handle_local_copy_mismatch(const TransferId& id) override;
  void collect_manifests(const Manifest&, bool, std::function<void()> callback) override { callback(); }

  static StreamPosition get_position(const CustodyEntry& entry);
  std::vector<CustodyEntry*> list_stream_pulls(const std::string& stream) const;
  std::optional<TransferId> find_previous_pull(const StreamPosition& position) const;
  std::uint64_t select_lost_pull_index(const Manifest& request) const;
  std::optional<TransferId> find_overtaking_pull(const CustodyEntry& lost_entry) const;
  bool has_lost_predecessor(const Manifest& lost_request, bool is_unknown_to_gateway) const;
  void refuse_pull(CustodyEntry& entry, const Reason& reason,
                   DeadlineStatus deadline_status = DeadlineStatus::kNone);
  void handle_change(CustodyEntry& entry);
  bool awaits_predecessor_size(const CustodyEntry& entry) const;
  void admit_content(CustodyEntry& entry, const Content& content);
  void update_publisher(const CustodyEntry& entry);
  void update_successor(const CustodyEntry& entry);
  void close_pull(CustodyEntry& entry, TransferState state, std::uint64_t sequence);
  std::vector<CustodyEntry*> list_pulls_in_send_order() const;
  void update_unreserved_streams();
  void cancel_reservation(CustodyEntry& entry);
  bool reclaim_storage(const CustodyEntry& entry, std::uint64_t size_bytes);
  bool reserve_storage(CustodyEntry& entry, std::set<std::string_view>& blocked_streams);
  bool copy_if_held(const CustodyEntry& entry);

  CustodyAgent& agent_;
  ReplyTable& replies_;
  Catalog& catalog_;
  StatusPublisher& statuses_;
  TransferSchedule& schedule_;
  TransferRegistry& registry_;
  InboxSpace& space_;
  PullRecovery recovery_{agent_};
  std::unique_ptr<Publisher> publisher_;
  std::set<StreamPosition> open_pulls_;
  std::set<TransferId> unreserved_ids_;
  std::set<std::string> unreserved_streams_;  // Those of unreserved_ids_, at the last selection.
  std::set<TransferId> copied_ids_;
  std::map<TransferId, std::string> failures_;
  std::map<std::string, TransferId> new_visible_ids_;  // By stream: a pull that is newer than every lost one.
};

}  // namespace obt
