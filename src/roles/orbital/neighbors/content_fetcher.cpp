#include "roles/orbital/neighbors/content_fetcher.h"

#include <spdlog/spdlog.h>

#include "custody/messaging/planned_rate.h"
#include "roles/orbital/neighbors/neighbor_cipher.h"

namespace obt {
namespace {

// The uplink is scarcer than a crosslink, so it helps only a neighbor that would take this many times longer.
constexpr double kToleratedSlowdown = 3;
constexpr Duration kIntermediateTimeoutPerHop = 700ms;
constexpr Duration kSupplierSaveInterval = 1s;
constexpr std::size_t kMaximumReadsPerRequest = 128;

}  // namespace

ContentFetcher::ContentFetcher(CustodyAgent& agent, const NeighborDirectory& directory, Inbox& inbox,
                               InboxSpace& space, std::function<void()> schedule_update)
    : agent_(agent),
      context_(agent.context),
      directory_(directory),
      inbox_(inbox),
      space_(space),
      schedule_update_(std::move(schedule_update)) {}

ReadWindow& ContentFetcher::get_window(const NeighborDirectory::Member& member) {
  ReadWindow& window = windows_[member.node];
  const std::vector<LinkStatus>& crosslinks = agent_.relays.get_status().crosslinks;
  const auto first_hop = std::ranges::find(crosslinks, member.hops.front(), &LinkStatus::peer);
  const LinkStatus link = first_hop == crosslinks.end() ? LinkStatus() : *first_hop;
  window.set_route(member.hops.size(), std::max(link.expected_send_rate, link.receive_rate),
                   link.round_trip_time);
  return window;
}

void ContentFetcher::cancel_reads(NodeId holder) {
  const auto window = windows_.find(holder);
  if (window == windows_.end()) return;
  for (const ReadWindow::Read& read : window->second.take_all_reads()) {
    if (const auto fetch = fetches_.find(read.pull_id); fetch != fetches_.end())
      fetch->second.get_target(read.encoding).pending_ranges.remove_range(read.range);
  }
}

void ContentFetcher::expire_reads() {
  for (auto& [holder, window] : windows_) {
    if (!window.has_timed_out(context_.get_time())) continue;
    spdlog::info("event=neighbor_timeout node={}", context_.get_name(holder));
    cancel_reads(holder);
    window.back_off(context_.get_time());
  }
}

bool ContentFetcher::is_usable(const Fetch& fetch, NodeId holder) const {
  const auto window = windows_.find(holder);
  return !fetch.excluded_nodes.contains(holder) &&
         (window == windows_.end() || !window->second.is_backing_off(context_.get_time()));
}

bool ContentFetcher::is_worth_waiting_for(const CustodyEntry& entry, NodeId holder,
                                          std::uint64_t size_bytes) {
  const Fetch& fetch = fetches_.at(entry.id);
  if (!is_usable(fetch, holder) || fetch.copy.refusing_nodes.contains(holder)) return false;
  const double missing_bytes =
      (entry.get_payload_range() - agent_.ledger.get_held_ranges(entry)).count_bytes();
  return size_bytes * estimate_planned_rate(context_, context_.self, Direction::kPull).to_mbps() <=
         kToleratedSlowdown * missing_bytes *
             get_window(directory_.get_members().at(holder)).estimate_rate().to_mbps();
}

std::vector<ContentFetcher::Listing> ContentFetcher::list_holders(const CustodyEntry& entry, Fetch& fetch,
                                                                  Encoding encoding) const {
  std::vector<Listing> holders;
  for (const Listing& listing : directory_.list_neighbors(entry.manifest->content->sha256)) {
    const NodeId node = listing.member->node;
    if (!listing.state->get_ranges(encoding).empty() && is_usable(fetch, node) &&
        (encoding == Encoding::kFile || listing.state->payload_tag == entry.payload_tag) &&
        !fetch.get_target(encoding).refusing_nodes.contains(node))
      holders.push_back(listing);
  }
  return holders;
}

// The file needs no decoding and no base, but it makes the stored part of the payload useless.
Encoding ContentFetcher::select_encoding(const CustodyEntry& entry, Fetch& fetch) const {
  IntervalSet missing_ranges = Range{0, fetch.copy.descriptor.size_bytes} -
                               context_.store.get_durable_ranges(fetch.copy.descriptor.id);
  for (const Listing& holder : list_holders(entry, fetch, Encoding::kFile))
    missing_ranges -= holder.state->file_ranges;
  if (fetch.has_copy_failed || !missing_ranges.empty()) return Encoding::kPayload;
  if (!fetch.copy.stored_ranges.empty() || !fetch.copy.pending_ranges.empty()) return Encoding::kFile;
  const IntervalSet& held_ranges = agent_.ledger.get_held_ranges(entry);
  if (held_ranges.empty() && fetch.payload.pending_ranges.empty()) return Encoding::kFile;
  missing_ranges = entry.get_payload_range() - held_ranges - entry.receiving;
  for (const Listing& holder : list_holders(entry, fetch, Encoding::kPayload))
    missing_ranges -= holder.state->payload_ranges;
  return missing_ranges.empty() || held_ranges.count_bytes() > agent_.storage.get_free_bytes()
             ? Encoding::kPayload
             : Encoding::kFile;
}

// A node on the route that pulls the file too will soon have the ranges. If each node reads from the next,
// each crosslink carries them once.
bool ContentFetcher::has_intermediate(const Listing& holder, const Fetch& fetch) const {
  return std::ranges::any_of(directory_.list_neighbors(holder.state->sha256), [&](const Listing& other) {
    return other.member != holder.member && other.state->is_due && is_usable(fetch, other.member->node) &&
           std::ranges::count(holder.member->hops, other.member->node) > 0;
  });
}

IntervalSet ContentFetcher::update_pull(CustodyEntry& entry, const Manifest* ticket) {
  Fetch& fetch = fetches_[entry.id];
  if (fetch.payload_tag != entry.payload_tag) {
    if (std::exchange(fetch.payload_tag, entry.payload_tag) != 0) entry.neighbor_bytes.clear();
    fetch.payload = {*entry.descriptor};
    fetch.copy.descriptor = describe_copy(*entry.manifest);
  }
  check_stored_data(entry, fetch);
  if (!space_.is_reserved(entry.id) || agent_.ledger.has_whole_payload(entry)) {
    if (!fetch.is_copy_submitted) discard_copy(entry, fetch);
    return {};
  }
  const IntervalSet& copied_ranges = context_.store.get_durable_ranges(fetch.copy.descriptor.id);
  const std::uint64_t uncopied_bytes = fetch.copy.descriptor.size_bytes - copied_ranges.count_bytes();
  if (uncopied_bytes == 0) {
    fetch.is_copy_submitted =
        fetch.is_copy_submitted ||
        inbox_.publish_copy(entry, fetch.copy.descriptor.id, describe_plain_file(*entry.manifest->content));
    return entry.get_payload_range();
  }
  const Encoding encoding = select_encoding(entry, fetch);
  // The copy and the payload share one reservation.
  if (encoding == Encoding::kPayload && !copied_ranges.empty() &&
      agent_.ledger.get_held_ranges(entry).count_bytes() > agent_.storage.get_free_bytes())
    discard_copy(entry, fetch);
  const std::vector<Listing> holders = list_holders(entry, fetch, encoding);
  if (ticket != nullptr) request_ranges(entry, *ticket, encoding, holders);
  const std::uint64_t size_bytes =
      encoding == Encoding::kFile
          ? uncopied_bytes
          : entry.descriptor->size_bytes - agent_.ledger.get_held_ranges(entry).count_bytes();
  IntervalSet supplied_ranges;
  for (const Listing& holder : holders) {
    if (!is_worth_waiting_for(entry, holder.member->node, size_bytes)) continue;
    supplied_ranges |= encoding == Encoding::kFile ? entry.get_payload_range() : holder.state->payload_ranges;
  }
  return supplied_ranges;
}

void ContentFetcher::request_ranges(const CustodyEntry& entry, const Manifest& ticket, Encoding encoding,
                                    std::span<const Listing> holders) {
  const MonotonicTime now = context_.get_time();
  Fetch& fetch = fetches_.at(entry.id);
  Target& target = fetch.get_target(encoding);
  IntervalSet missing_ranges = Range{0, target.descriptor.size_bytes} - target.pending_ranges -
                               context_.store.get_durable_ranges(target.descriptor.id);
  if (encoding == Encoding::kPayload) missing_ranges -= entry.receiving;
  bool is_waiting = false;
  for (const Listing& holder : holders) {
    IntervalSet ranges = convert_to_ranges(
        convert_to_segments(missing_ranges & holder.state->get_ranges(encoding), target.descriptor),
        target.descriptor);
    if (ranges.empty()) continue;
    if (!fetch.skips_intermediates && has_intermediate(holder, fetch)) {
      is_waiting = true;
      fetch.intermediate_wait_start = fetch.intermediate_wait_start.value_or(now);
      fetch.skips_intermediates =
          now - *fetch.intermediate_wait_start > kIntermediateTimeoutPerHop * std::ssize(holder.member->hops);
      continue;
    }
    ReadWindow& window = get_window(*holder.member);
    ReadRequest request{.encoding = encoding, .payload_tag = entry.payload_tag};
    while (!ranges.empty() && request.reads.size() < kMaximumReadsPerRequest) {
      const std::uint64_t read_bytes = window.compute_read_bytes(target.descriptor.segment_bytes);
      if (read_bytes == 0) break;
      const Range range{ranges.front().begin,
                        std::min(ranges.front().end, ranges.front().begin + read_bytes)};
      if (!last_read_number_) last_read_number_ = context_.random.draw_value<std::uint64_t>() / 2;
      window.add_read(++*last_read_number_, {entry.id, encoding, range, now});
      request.reads.push_back({*last_read_number_, range.begin, range.size()});
      for (IntervalSet* set : {&ranges, &missing_ranges}) set->remove_range(range);
      target.pending_ranges.add_range(range);
    }
    if (request.reads.empty()) continue;
    request.ticket = ticket;
    fetch.last_holder = holder.member->node;
    send_request(*holder.member, std::move(request));
  }
  if (!is_waiting || !target.pending_ranges.empty()) fetch.intermediate_wait_start.reset();
}

void ContentFetcher::send_request(const NeighborDirectory::Member& holder, ReadRequest request) try {
  agent_.link->send_neighbor_message(
      holder.hops, encrypt_neighbor_message(context_.keys, context_.self, holder.node,
                                            context_.random.draw_value<MessageSalt>(), {std::move(request)}));
} catch (const Error& error) {  // The reads time out.
  spdlog::warn("event=neighbor_request_failed error=\"{}\"", error.what());
}

void ContentFetcher::handle_reply(NodeId holder, const ReadReply& reply, const Buffer& data) {
  if (!windows_.contains(holder)) return;
  const auto read = windows_.at(holder).take_answered_read(reply.number, context_.get_time());
  if (!read) return;
  schedule_update_();
  CustodyEntry* entry = agent_.ledger.find_entry(read->pull_id);
  if (entry == nullptr || entry->is_closed() || !fetches_.contains(entry->id)) return;
  Fetch& fetch = fetches_.at(entry->id);
  Target& target = fetch.get_target(read->encoding);
  if (!target.pending_ranges.contains_range(read->range)) return;  // The target was discarded.
  const bool is_valid = reply.outcome == ReadOutcome::kData && data.size() == read->range.size();
  if (!is_valid) target.refusing_nodes.insert(holder);
  if (reply.outcome == ReadOutcome::kFileChanged && fetch.copy.supplied_bytes.contains(holder))
    discard_copy(*entry, fetch);
  if (reply.outcome == ReadOutcome::kFileChanged) fetch.excluded_nodes.insert(holder);
  if (!is_valid || fetch.excluded_nodes.contains(holder) || fetch.payload_tag != entry->payload_tag ||
      !space_.is_reserved(entry->id) || context_.store.get_pending_bytes() > 2 * kMaximumReadWindowBytes)
    return target.pending_ranges.remove_range(read->range);
  if (read->encoding == Encoding::kPayload) {
    entry->receiving.add_range(read->range);
    agent_.ledger.record_trace(TraceEventType::kOffered, *entry, holder, read->range);
  }
  context_.store.write_fragment(
      {target.descriptor, read->range.begin, data, reply.begin_state, reply.end_state, reply.inner_states,
       /*payload_tag=*/0, reply.checksums},
      std::bind_front(&ContentFetcher::handle_write_outcome, this, holder, *read, fetch.payload_tag));
}

void ContentFetcher::handle_write_outcome(NodeId holder, const ReadWindow::Read& read, PayloadTag payload_tag,
                                          WriteOutcome outcome) {
  schedule_update_();
  CustodyEntry* entry = agent_.ledger.find_entry(read.pull_id);
  if (entry == nullptr) return;
  const bool is_durable = outcome == WriteOutcome::kDurable;
  if (read.encoding == Encoding::kPayload) {
    entry->receiving.remove_range(read.range);
    agent_.ledger.record_trace(TraceEventType::kStored, *entry, holder,
                               read.range & agent_.ledger.get_held_ranges(*entry));
    agent_.ledger.raise_event(*entry, is_durable ? EntryEvent::kRangesStored : EntryEvent::kRangesDropped);
  }
  if (entry->is_closed() || !fetches_.contains(entry->id)) return;
  Fetch& fetch = fetches_.at(entry->id);
  Target& target = fetch.get_target(read.encoding);
  if (!target.pending_ranges.contains_range(read.range)) return;
  target.pending_ranges.remove_range(read.range);
  if (outcome == WriteOutcome::kCorrupt) {
    context_.counters.neighbor_discarded_bytes += read.range.size();
    fetch.excluded_nodes.insert(holder);
  } else if (!is_durable && read.encoding == Encoding::kFile) {
    fetch.has_copy_failed = true;
    discard_copy(*entry, fetch);
  } else if (!is_durable) {
    windows_.at(holder).back_off(context_.get_time());
  }
  if (!is_durable || (read.encoding == Encoding::kPayload && payload_tag != entry->payload_tag)) return;
  target.stored_ranges.add_range(read.range);
  target.supplied_bytes[holder] += read.range.size();
  context_.counters.neighbor_received_bytes += read.range.size();
  entry->activity_time = context_.get_time();
  if (read.encoding == Encoding::kFile)
    return space_.set_copied_bytes(*entry, target.stored_ranges.count_bytes());
  entry->neighbor_bytes[holder] += read.range.size();
  if (context_.get_time() - fetch.save_time < kSupplierSaveInterval) return;
  fetch.save_time = context_.get_time();
  agent_.ledger.save_entry(*entry);
}

// The inbox drops the ranges around a break in the hash chain, and a copy that does not match.
void ContentFetcher::check_stored_data(CustodyEntry& entry, Fetch& fetch) {
  if (fetch.is_copy_submitted && !inbox_.is_copied(entry.id)) reject_data(entry, fetch, Encoding::kFile);
  if ((fetch.payload.stored_ranges - agent_.ledger.get_held_ranges(entry)).empty()) return;
  if (space_.is_reserved(entry.id)) return reject_data(entry, fetch, Encoding::kPayload);
  fetch.payload = {fetch.payload.descriptor};
  entry.neighbor_bytes.clear();
}

// Only the end of a hash chain proves its ranges, so any of the suppliers may have sent wrong ones.
void ContentFetcher::reject_data(CustodyEntry& entry, Fetch& fetch, Encoding encoding) {
  Target& target = fetch.get_target(encoding);
  for (const auto& [holder, size_bytes] : target.supplied_bytes) {
    spdlog::warn("event=neighbor_data_rejected id={} node={} size_bytes={}", to_string(entry.id),
                 context_.get_name(holder), size_bytes);
    context_.counters.neighbor_discarded_bytes += size_bytes;
    fetch.excluded_nodes.insert(holder);
    windows_.at(holder).back_off(context_.get_time());
  }
  if (encoding == Encoding::kFile) return discard_copy(entry, fetch);
  agent_.ledger.release_ranges(entry, target.stored_ranges & agent_.ledger.get_held_ranges(entry),
                               TraceEventType::kDiscarded);
  target.stored_ranges.clear();
  target.supplied_bytes.clear();
  entry.neighbor_bytes.clear();
}

void ContentFetcher::discard_copy(const CustodyEntry& entry, Fetch& fetch) {
  if (fetch.copy.stored_ranges.empty() && fetch.copy.pending_ranges.empty() && !fetch.has_copy_failed) return;
  if (context_.store.open_reader(fetch.copy.descriptor.id))
    context_.store.remove_payload(fetch.copy.descriptor.id);
  fetch.copy = {.descriptor = fetch.copy.descriptor, .refusing_nodes = fetch.copy.refusing_nodes};
  fetch.is_copy_submitted = false;
  space_.set_copied_bytes(entry, 0);
}

void ContentFetcher::record_suppliers(CustodyEntry& entry) {
  const auto fetch = fetches_.find(entry.id);
  if (fetch != fetches_.end() && fetch->second.is_copy_submitted)
    entry.neighbor_bytes = fetch->second.copy.supplied_bytes;
}

void ContentFetcher::remove_pull(const TransferId& id) {
  const auto fetch = fetches_.extract(id);
  if (fetch && context_.store.open_reader(fetch.mapped().copy.descriptor.id))
    context_.store.remove_payload(fetch.mapped().copy.descriptor.id);
}

bool ContentFetcher::has_data(const TransferId& id) const {
  const auto entry = fetches_.find(id);
  if (entry == fetches_.end()) return false;
  const Fetch& fetch = entry->second;
  return !fetch.excluded_nodes.empty() ||
         !(fetch.payload.stored_ranges.empty() && fetch.payload.pending_ranges.empty() &&
           fetch.copy.stored_ranges.empty() && fetch.copy.pending_ranges.empty());
}

std::uint64_t ContentFetcher::get_largest_window_bytes() const {
  std::uint64_t size_bytes = 0;
  for (const auto& [holder, window] : windows_) size_bytes = std::max(size_bytes, window.get_window_bytes());
  return size_bytes;
}

std::optional<Reason> ContentFetcher::describe_pull(const CustodyEntry& entry, TransferStatus& status) const {
  status.neighbor_bytes = entry.neighbor_bytes;
  if (!fetches_.contains(entry.id)) return std::nullopt;
  const Fetch& fetch = fetches_.at(entry.id);
  const Target& copy = fetch.copy;
  const std::uint64_t uncopied_bytes = copy.descriptor.size_bytes - copy.stored_ranges.count_bytes();
  if (!copy.stored_ranges.empty()) {
    status.neighbor_bytes = copy.supplied_bytes;
    const auto copied_share = __uint128_t{entry.descriptor->size_bytes} * copy.stored_ranges.count_bytes();
    status.custody_bytes =
        std::max<std::uint64_t>(status.custody_bytes, copied_share / copy.descriptor.size_bytes);
  }
  if (fetch.payload.pending_ranges.empty() && copy.pending_ranges.empty()) return std::nullopt;
  const auto duration =
      compute_transmission_time(uncopied_bytes, windows_.at(fetch.last_holder).estimate_rate());
  if (!copy.pending_ranges.empty() && duration && !status.blocking_predecessor)
    status.eta = context_.get_wall_time() + *duration;
  return Reason{ReasonCode::kReceiving, "receiving from " + context_.get_name(fetch.last_holder)};
}

}  // namespace obt
