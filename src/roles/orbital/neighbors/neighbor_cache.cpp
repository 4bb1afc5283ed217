#include "roles/orbital/neighbors/neighbor_cache.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "roles/orbital/neighbors/fetcher_election.h"
#include "roles/orbital/neighbors/neighbor_cipher.h"

namespace obt {
namespace {

constexpr std::size_t kAnnouncedPullCount = 48;    // Of those that lack data.
constexpr std::size_t kMaximumContentCount = 160;  // In an announcement.
constexpr Duration kMinimumCacheUpdateInterval = 10ms;
constexpr Duration kCacheRefreshInterval = 100ms;  // For timeouts.
constexpr Duration kMinimumAnnouncementInterval = 100ms;
constexpr std::uint64_t kCrosslinkBytesPerAnnouncedByte = 20;  // All announcements take 5% at most.
constexpr Duration kDiscoveryMargin = 60ms;
constexpr std::uint64_t kToleratedMissCount = 4;
constexpr Duration kFetcherIdleTimeout = 30s;                        // On the contact clock.
constexpr BitRate kSlowestPublicationRate = BitRate::from_mbps(32);  // Of a text shard on one core.

PassBid describe_bid(const CustodyEntry& entry) {
  const Manifest& request = *entry.manifest;
  return {request.priority, request.deadline, get_creation_time(entry.id),
          entry.is_admitted && request.deadline.has_value()};
}

}  // namespace

NeighborCache::NeighborCache(CustodyAgent& agent, FileSystem& file_system, const ReplyTable& replies,
                             StatusPublisher& statuses, Inbox& inbox, InboxSpace& space,
                             const BaseCache& bases, FragmentFilter filter_served_fragment)
    : agent_(agent),
      context_(agent.context),
      replies_(replies),
      statuses_(statuses),
      space_(space),
      contents_(agent.context, file_system, agent.ledger, space, bases),
      server_(agent.context, *agent.link, contents_, std::move(filter_served_fragment)),
      fetcher_(agent, directory_, inbox, space, [this] { schedule_update(); }) {
  agent_.neighbor_client = this;
}

void NeighborCache::handle_neighbor(const Neighbor& neighbor) {
  const auto known = directory_.get_members().find(neighbor.node);
  if (known != directory_.get_members().end() && known->second.hops != neighbor.hops)
    fetcher_.cancel_reads(neighbor.node);
  directory_.apply_change(neighbor);
  schedule_update();
}

void NeighborCache::handle_neighbor_message(const std::vector<NodeId>& return_hops, const Buffer& bytes) {
  if (undecrypted_bytes_ > 2 * kMaximumReadWindowBytes) return;
  undecrypted_bytes_ += bytes.size();
  const auto message = std::make_shared<NeighborMessage>();
  context_.loop.submit_work(
      WorkLane::kWrite,
      [message, bytes, &keys = context_.keys, sender = return_hops.back(), self = context_.self] {
        *message = decrypt_neighbor_message(keys, sender, self, bytes.get_view());
      },
      [this, message, return_hops, size_bytes = bytes.size()](const std::optional<Error>& error) {
        undecrypted_bytes_ -= size_bytes;
        if (error || !context_.is_orbital(return_hops.back())) {
          ++context_.counters.invalid_messages;
        } else if (const auto* request = std::get_if<ReadRequest>(&message->header)) {
          server_.handle_request(return_hops, *request);
        } else {
          fetcher_.handle_reply(return_hops.back(), std::get<ReadReply>(message->header), message->data);
        }
      });
}

void NeighborCache::set_next_pulls(const std::vector<CustodyEntry*>& pulls) {
  if (!context_.cluster.has_crosslinks()) return;
  next_pull_ids_.clear();
  std::size_t incomplete_count = 0;
  for (const CustodyEntry* entry : pulls) {
    if (!entry->manifest->content || entry->manifest->content->payload_bytes == 0 ||
        entry->manifest->content->size_bytes == 0)
      continue;
    const bool is_complete = agent_.ledger.has_whole_payload(*entry);
    if (is_complete && next_pull_ids_.size() - incomplete_count == kAnnouncedPullCount) continue;
    next_pull_ids_.push_back(entry->id);
    if (!is_complete && ++incomplete_count == kAnnouncedPullCount) break;
  }
  update_state();
}

IntervalSet NeighborCache::get_deferred_ranges(const CustodyEntry& entry) const {
  if (const auto pull = pulls_.find(entry.id); pull != pulls_.end()) return pull->second.deferred_ranges;
  return deferred_streams_.contains(entry.manifest->stream) && !describe_bid(entry).is_admitted
             ? Range{0, kMaximumPayloadBytes}
             : Range();
}

// Distinct files thus wait for the neighbors' answer only a few times.
bool NeighborCache::expects_shared_content() const {
  return !directory_.get_members().empty() && miss_count_ < kToleratedMissCount;
}

void NeighborCache::handle_visible_pull(CustodyEntry& entry) {
  if (!pulls_.contains(entry.id)) return;
  if (directory_.is_pulled(entry.manifest->content->sha256)) contents_.retain_pull(entry);
  fetcher_.record_suppliers(entry);
  fetcher_.remove_pull(entry.id);
  schedule_update();
}

std::optional<Reason> NeighborCache::describe_pull(const CustodyEntry& entry, TransferStatus& status) const {
  if (std::optional<Reason> reason = fetcher_.describe_pull(entry, status)) return reason;
  const auto pull = pulls_.find(entry.id);
  if (pull == pulls_.end() || !pull->second.is_deferred) return std::nullopt;
  if (pull->second.fetcher != kNoNode) {
    return Reason{ReasonCode::kWaitingForNeighbor, fmt::format("waiting for {}, which fetches the same file",
                                                               context_.get_name(pull->second.fetcher))};
  }
  if (pull->second.needs_ticket)
    return Reason{ReasonCode::kWaitingForReply, "waiting for the archive's ticket, to show it to a neighbor"};
  return Reason{ReasonCode::kWaitingForNeighbor, "waiting for the neighbors that may have the file"};
}

void NeighborCache::schedule_update() {
  update_timer_.arm_at(std::max(context_.get_time(), next_update_time_));
}

// Returns them in send order, and forgets the others.
std::vector<CustodyEntry*> NeighborCache::list_tracked_pulls() {
  const auto find_open_pull = [this](const TransferId& id) {
    CustodyEntry* entry = agent_.ledger.find_entry(id);
    return entry != nullptr && !entry->is_closed() ? entry : nullptr;
  };
  std::erase_if(next_pull_ids_, [&](const TransferId& id) { return find_open_pull(id) == nullptr; });
  const std::set<TransferId> next_ids(next_pull_ids_.begin(), next_pull_ids_.end());
  std::vector<CustodyEntry*> entries;
  std::ranges::transform(next_pull_ids_, std::back_inserter(entries), find_open_pull);
  std::erase_if(pulls_, [&](const auto& item) {
    const auto& [id, pull] = item;
    if (next_ids.contains(id)) return false;
    CustodyEntry* entry = find_open_pull(id);
    if (entry != nullptr && fetcher_.has_data(id)) {
      entries.push_back(entry);
      return false;
    }
    if (entry == nullptr && !pull.is_shared) ++miss_count_;
    fetcher_.remove_pull(id);
    return true;
  });
  return entries;
}

void NeighborCache::update_state() {
  update_timer_.cancel();
  next_update_time_ = context_.get_time() + kMinimumCacheUpdateInterval;
  const Duration previous_contact_time = directory_.get_contact_time();
  directory_.advance_contact_clock(!agent_.peers.get_open_peers().empty());
  if (std::exchange(uplink_bytes_, context_.counters.stored_bytes) != uplink_bytes_) {
    uplink_idle_time_ = 0s;
  } else if (std::ranges::any_of(pulls_ | std::views::values,
                                 [](const Pull& pull) { return pull.has_bid && pull.is_shared; })) {
    uplink_idle_time_ += directory_.get_contact_time() - previous_contact_time;
  }
  fetcher_.expire_reads();
  exclude_idle_fetchers(directory_.get_contact_time() - previous_contact_time);

  const std::vector<CustodyEntry*> entries = list_tracked_pulls();
  StreamFetchers stream_fetchers;
  std::map<Sha256Digest, TransferId> pull_ids;
  std::uint64_t lookahead_bytes = 0;
  bool has_changed = false;
  deferred_streams_.clear();
  for (CustodyEntry* entry : entries) {
    const Content& content = *entry->manifest->content;
    pull_ids.emplace(content.sha256, entry->id);
    Pull& pull = pulls_[entry->id];
    const Pull previous = pull;
    update_pull(*entry, pull, stream_fetchers);
    has_changed |= std::tie(pull.is_deferred, pull.needs_ticket) !=
                       std::tie(previous.is_deferred, previous.needs_ticket) ||
                   (!pull.is_deferred && pull.deferred_ranges != previous.deferred_ranges);
    if (fetcher_.has_data(entry->id) || pull.is_deferred != previous.is_deferred ||
        pull.fetcher != previous.fetcher)
      statuses_.schedule_update(entry->id);
    // Other streams can use the uplink meanwhile.
    if (pull.is_deferred && deferred_streams_.insert(entry->manifest->stream).second && pull.is_shared)
      lookahead_bytes += content.payload_bytes - agent_.ledger.get_held_ranges(*entry).count_bytes();
  }
  lookahead_bytes_ = lookahead_bytes == 0 ? 0 : lookahead_bytes + fetcher_.get_largest_window_bytes();
  contents_.set_pulls(std::move(pull_ids));
  send_announcement(entries);
  if (has_changed) update_demands();
  if (!directory_.get_members().empty() && (!entries.empty() || !directory_.get_listings().empty()))
    update_timer_.arm_after(kCacheRefreshInterval);
}

void NeighborCache::update_pull(CustodyEntry& entry, Pull& pull, StreamFetchers& stream_fetchers) {
  const Manifest& request = *entry.manifest;
  const bool is_shared = !directory_.list_neighbors(request.content->sha256).empty();
  if (is_shared) miss_count_ = 0;
  pull.is_shared |= is_shared;
  const Manifest* ticket = replies_.find_reply(entry.id);
  if (ticket != nullptr && (!ticket->content || ticket->content->sha256 != request.content->sha256))
    ticket = nullptr;
  const IntervalSet missing_ranges = entry.get_payload_range() - agent_.ledger.get_held_ranges(entry);
  pull.needs_ticket = is_shared && ticket == nullptr && !missing_ranges.empty();
  if (pull.needs_ticket && !pull.ticket_wait_start) pull.ticket_wait_start = directory_.get_contact_time();
  const bool is_due = space_.is_reserved(entry.id);
  const IntervalSet supplied_ranges = fetcher_.update_pull(entry, ticket);
  const bool is_supplied = !missing_ranges.empty() && (missing_ranges - supplied_ranges).empty();

  // A station that reaches no gateway may have the data and no ticket. A deadline counts only on the uplink.
  const bool may_wait =
      is_due && !missing_ranges.empty() && !describe_bid(entry).is_admitted &&
      !(pull.needs_ticket && directory_.get_contact_time() - *pull.ticket_wait_start > kUplinkStallTimeout);
  const auto stream_fetcher = stream_fetchers.find(request.stream);
  const bool has_waiting_predecessor = stream_fetcher != stream_fetchers.end();
  pull.fetcher = may_wait && !is_supplied
                     ? select_fetcher(entry, has_waiting_predecessor ? stream_fetcher->second : kNoNode)
                     : kNoNode;
  if (pull.fetcher != kNoNode) stream_fetchers[request.stream] = pull.fetcher;
  record_fetcher_progress(*request.content, pull);
  // A whole payload has a bid until its file is visible, unless that depends on another node.
  pull.has_bid = is_due && pull.fetcher == kNoNode && !is_supplied &&
                 !(missing_ranges.empty() && has_waiting_predecessor);
  const bool is_discovering =
      expects_shared_content() && !request.deadline &&
      context_.get_time() - pull.announcement_time.value_or(context_.get_time()) < compute_discovery_delay();
  pull.is_deferred = may_wait && (is_supplied || pull.fetcher != kNoNode || is_discovering);
  pull.deferred_ranges = pull.is_deferred ? entry.get_payload_range()
                         : may_wait       ? supplied_ranges
                                          : IntervalSet();
}

// A stream that waits for a neighbor also leaves the following files to it, which that one has yet to bid
// for.
NodeId NeighborCache::select_fetcher(const CustodyEntry& entry, NodeId stream_fetcher) {
  const Content& content = *entry.manifest->content;
  const FetchCandidate own{context_.self,
                           describe_bid(entry),
                           uplink_idle_time_ > kUplinkStallTimeout,
                           entry.payload_tag,
                           content.payload_bytes,
                           content.payload_bytes - agent_.ledger.get_held_ranges(entry).count_bytes()};
  for (const NeighborDirectory::Listing& listing : directory_.list_neighbors(content.sha256)) {
    const NodeId node = listing.member->node;
    const ContentState& state = *listing.state;
    if (node == stream_fetcher && state.is_pulled && !state.is_due) return node;
    if (!state.bid || excluded_fetchers_.contains(node)) continue;
    const FetchCandidate other{node,
                               *state.bid,
                               is_stalled(listing, content),
                               state.payload_tag,
                               state.payload_bytes,
                               subtract_saturating(state.payload_bytes, state.payload_ranges.count_bytes())};
    const bool has_same_payload = other.payload_tag == own.payload_tag;
    if ((should_yield(own, other) || (other.missing_bytes == 0 && !other.is_stalled && !has_same_payload)) &&
        fetcher_.is_worth_waiting_for(entry, node, has_same_payload ? own.missing_bytes : content.size_bytes))
      return node;
  }
  return kNoNode;
}

bool NeighborCache::is_stalled(const NeighborDirectory::Listing& listing, const Content& content) const {
  const Duration idle_time = directory_.get_contact_time() - listing.member->progress_time;
  if (listing.state->payload_ranges.contains_range({0, listing.state->payload_bytes}))
    return idle_time >
           kUplinkStallTimeout + *compute_transmission_time(content.size_bytes, kSlowestPublicationRate);
  return listing.member->announcement.is_stalled || idle_time > kUplinkStallTimeout;
}

void NeighborCache::record_fetcher_progress(const Content& content, Pull& pull) {
  for (const auto& [member, state] : directory_.list_neighbors(content.sha256)) {
    if (member->node != pull.fetcher) continue;
    const Range payload{0, std::min(state->payload_bytes, 2 * content.size_bytes + kMebibyte)};
    const std::uint64_t segment_count =
        (state->payload_ranges & payload).count_bytes() / kMinimumSegmentBytes;
    if (segment_count * kMinimumSegmentBytes > pull.fetched_bytes) fetcher_idle_time_ = 0s;
    pull.fetched_bytes = std::max(pull.fetched_bytes, segment_count * kMinimumSegmentBytes);
    if (state->payload_ranges.contains_range(payload)) {
      tolerated_publication_time_ =
          std::max(tolerated_publication_time_,
                   *compute_transmission_time(content.size_bytes, kSlowestPublicationRate));
    }
  }
}

// A fetcher that announces progress on its uplink may spend it on other files, or lie.
void NeighborCache::exclude_idle_fetchers(Duration elapsed_contact_time) {
  if (pulls_.empty()) excluded_fetchers_.clear();
  const Duration timeout = kFetcherIdleTimeout + std::exchange(tolerated_publication_time_, 0s);
  std::set<NodeId> fetchers;
  for (const auto& [id, pull] : pulls_) {
    if (pull.fetcher != kNoNode) fetchers.insert(pull.fetcher);
  }
  if (std::exchange(neighbor_bytes_, context_.counters.neighbor_received_bytes) != neighbor_bytes_ ||
      pulls_.empty())
    fetcher_idle_time_ = 0s;
  if (!fetchers.empty()) fetcher_idle_time_ += elapsed_contact_time;
  if (fetcher_idle_time_ <= timeout) return;
  for (const NodeId node : fetchers) spdlog::info("event=fetcher_timeout node={}", context_.get_name(node));
  excluded_fetchers_.merge(fetchers);
  fetcher_idle_time_ = 0s;
}

// Until the farthest neighbor has answered an announcement.
Duration NeighborCache::compute_discovery_delay() const {
  std::size_t hop_count = 0;
  for (const auto& [node, member] : directory_.get_members())
    hop_count = std::max(hop_count, member.hops.size());
  Duration round_trip_time{};
  for (const LinkStatus& link : agent_.relays.get_status().crosslinks)
    round_trip_time = std::max(round_trip_time, link.round_trip_time);
  return kDiscoveryMargin + announcement_interval_ + static_cast<int>(hop_count) * (round_trip_time + 5ms);
}

// Progress is announced only for the files that a neighbor pulls, so distinct files cause few announcements.
Announcement NeighborCache::compose_announcement(const std::vector<CustodyEntry*>& entries) {
  Announcement announcement;
  std::set<Sha256Digest> digests;
  for (const CustodyEntry* entry : entries) {
    const Content& content = *entry->manifest->content;
    if (digests.size() == 2 * kAnnouncedPullCount || !digests.insert(content.sha256).second) continue;
    ContentState state{content.sha256, /*is_pulled=*/true, space_.is_reserved(entry->id)};
    if (pulls_.at(entry->id).has_bid) {
      state.bid = describe_bid(*entry);
      state.payload_tag = entry->payload_tag;
      state.payload_bytes = content.payload_bytes;
    }
    if (directory_.is_pulled(content.sha256)) {
      contents_.add_held_ranges(state);
      announcement.uplink_bytes = uplink_bytes_;
      announcement.is_stalled = uplink_idle_time_ > kUplinkStallTimeout;
    }
    announcement.contents.push_back(std::move(state));
  }
  std::vector<std::pair<std::ptrdiff_t, ContentState>>
      held_contents;  // With the lowest index in a neighbor's order.
  for (const auto& [sha256, listings] : directory_.get_listings()) {
    std::ptrdiff_t index = PTRDIFF_MAX;
    for (const auto& [member, state] : listings) {
      if (state->is_pulled) index = std::min(index, state - member->announcement.contents.data());
    }
    if (index == PTRDIFF_MAX || digests.contains(sha256)) continue;
    ContentState state{sha256};
    contents_.add_held_ranges(state);
    if (!state.payload_ranges.empty() || !state.file_ranges.empty())
      held_contents.emplace_back(index, std::move(state));
  }
  std::ranges::stable_sort(held_contents, {}, [](const auto& item) { return item.first; });
  for (auto& [index, state] : held_contents | std::views::take(kMaximumContentCount - digests.size()))
    announcement.contents.push_back(std::move(state));
  return announcement;
}

void NeighborCache::send_announcement(const std::vector<CustodyEntry*>& entries) {
  const MonotonicTime now = context_.get_time();
  if (now < next_announcement_time_) return update_timer_.arm_at(next_announcement_time_);
  Announcement announcement = compose_announcement(entries);
  for (auto& [id, pull] : pulls_) pull.announcement_time = pull.announcement_time.value_or(now);
  if (announcement == announcement_) return;
  announcement_ = announcement;
  Bytes bytes = encode_tagged(announcement);
  for (; bytes.size() > kMaximumAnnouncementBytes; bytes = encode_tagged(announcement))
    announcement.contents.resize(announcement.contents.size() * 3 / 4);
  announcement_interval_ = kMinimumAnnouncementInterval;
  const std::uint64_t link_bytes =
      kCrosslinkBytesPerAnnouncedByte * bytes.size() * directory_.get_members().size();
  for (const LinkStatus& link : agent_.relays.get_status().crosslinks) {
    announcement_interval_ = std::max(
        announcement_interval_, compute_transmission_time(link_bytes, link.expected_send_rate).value_or(0s));
  }
  next_announcement_time_ = now + announcement_interval_;
  agent_.link->set_announcement(std::move(bytes));
}

}  // namespace obt
