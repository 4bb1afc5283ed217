// Makes an orbital node's neighbors a cache for its pulls, and the node one for theirs (docs/crosslinks.md).
#pragma once

#include "roles/orbital/neighbors/content_fetcher.h"
#include "roles/orbital/neighbors/content_server.h"

namespace obt {

class NeighborCache final : private NeighborClient {
 public:
  NeighborCache(CustodyAgent& agent, FileSystem& file_system, const ReplyTable& replies,
                StatusPublisher& statuses, Inbox& inbox, InboxSpace& space, const BaseCache& bases,
                FragmentFilter filter_served_fragment);

  // For the PullPlanner. `pulls` are the next ones, in send order.
  void set_next_pulls(const std::vector<CustodyEntry*>& pulls);
  IntervalSet get_deferred_ranges(const CustodyEntry& entry) const;  // The uplink is not to carry them now.
  bool needs_ticket(const TransferId& id) const { return pulls_.contains(id) && pulls_.at(id).needs_ticket; }
  std::uint64_t get_lookahead_bytes() const { return lookahead_bytes_; }  // In addition to the uplink's.
  // Whether a new pull asks the neighbors before it uses the uplink.
  bool expects_shared_content() const;

  void add_push(const CustodyEntry& entry) { contents_.add_push(entry); }
  void handle_visible_pull(CustodyEntry& entry);  // Before its data is released.
  // Adds the progress. Returns a reason while neighbors supply the pull, or it waits for them.
  std::optional<Reason> describe_pull(const CustodyEntry& entry, TransferStatus& status) const;

  std::function<void()> update_demands;  // The PullPlanner sets it. The results above have changed.

 private:
  struct Pull {
    std::optional<MonotonicTime> announcement_time;
    std::optional<Duration> ticket_wait_start;  // On the contact clock.
    bool is_shared = false;                     // A neighbor has announced its file at some time.
    bool needs_ticket = false;
    bool has_bid = false;
    bool is_deferred = false;  // All of it.
    NodeId fetcher = kNoNode;  // The neighbor that it waits for.
    IntervalSet deferred_ranges;
    std::uint64_t fetched_bytes = 0;  // The most of its payload that a fetcher has announced.
  };
  using StreamFetchers = std::map<std::string, NodeId>;

  void handle_neighbor(const Neighbor& neighbor) override;
  void handle_neighbor_message(const std::vector<NodeId>& return_hops, const Buffer& bytes) override;

  void schedule_update();
  void update_state();
  std::vector<CustodyEntry*> list_tracked_pulls();
  void update_pull(CustodyEntry& entry, Pull& pull, StreamFetchers& stream_fetchers);
  NodeId select_fetcher(const CustodyEntry& entry, NodeId stream_fetcher);
  bool is_stalled(const NeighborDirectory::Listing& listing, const Content& content) const;
  void record_fetcher_progress(const Content& content, Pull& pull);
  void exclude_idle_fetchers(Duration elapsed_contact_time);
  Duration compute_discovery_delay() const;
  Announcement compose_announcement(const std::vector<CustodyEntry*>& entries);
  void send_announcement(const std::vector<CustodyEntry*>& entries);

  CustodyAgent& agent_;
  NodeContext& context_;
  const ReplyTable& replies_;
  StatusPublisher& statuses_;
  const InboxSpace& space_;
  NeighborDirectory directory_{context_};
  LocalContents contents_;
  ContentServer server_;
  ContentFetcher fetcher_;
  std::vector<TransferId> next_pull_ids_;
  std::map<TransferId, Pull> pulls_;        // The next ones, and those with data from neighbors.
  std::set<std::string> deferred_streams_;  // Their pulls beyond next_pull_ids_ are deferred too.
  std::uint64_t lookahead_bytes_ = 0;
  std::uint64_t miss_count_ = 0;  // The latest pulls in succession that no neighbor shared.
  std::uint64_t uplink_bytes_ = 0;
  Duration uplink_idle_time_{};  // With bids, on the contact clock.
  std::uint64_t neighbor_bytes_ = 0;
  Duration fetcher_idle_time_{};  // While pulls wait for fetchers, on the contact clock.
  Duration tolerated_publication_time_{};
  std::set<NodeId> excluded_fetchers_;  // Until no pull is left.
  std::uint64_t undecrypted_bytes_ = 0;
  Announcement announcement_;
  Duration announcement_interval_{};
  MonotonicTime next_announcement_time_;
  MonotonicTime next_update_time_;
  Timer update_timer_{context_.loop, [this] { update_state(); }};
};

}  // namespace obt
