#include "roles/gateway/push/backlog_limiter.h"

#include "archive/publication/gateway_store.h"
#include "archive/status/status_text.h"
#include "base/core/rounding.h"
#include "custody/store/disk_space.h"

namespace obt {
namespace {

// Rejected ranges occupy the storage and the backhaul of stations, which other streams and repairs need. So a
// stream is limited only while it advances, or for as long as a deletion and the collection of a base take.
constexpr Duration kStallTimeout = 10s;
constexpr Duration kReportInterval = 1s;

}  // namespace

BacklogLimiter::BacklogLimiter(const NodeContext& context, const PeerTable& peers, Ledger& ledger,
                               const SourceTracker& sources, const Publisher& publisher)
    : context_(context), peers_(peers), ledger_(ledger), sources_(sources), publisher_(publisher) {
  using enum EntryEvent;
  ledger.subscribe({kCreated, kManifestChanged, kRangesStored, kRangesDropped},
                   std::bind_front(&BacklogLimiter::update_push, this));
  ledger.release_observers.add_observer(std::bind_front(&BacklogLimiter::remove_push, this));
}

bool BacklogLimiter::admit_fragment(NodeId sender, const TransferId& id) {
  const bool is_admitted = !is_disk_shared(context_.store) || can_admit(sender, id);
  has_rejected_ |= !is_admitted;
  return is_admitted;
}

bool BacklogLimiter::is_rejecting_all_pushes() const {
  if (!has_rejected_) return false;
  bool has_incomplete_push = false;
  const bool has_admissible_push = std::ranges::any_of(streams_, [&](const auto& item) {
    const auto& parts = item.second.missing_payload_bytes.get_parts();
    if (parts.empty()) return false;
    has_incomplete_push = true;
    const std::optional<StreamHead> head = publisher_.find_stream_head(parts.begin()->first);
    return !head || head->needs_input || can_admit(kNoNode, parts.begin()->first);
  });
  return has_rejected_ = has_incomplete_push && !has_admissible_push;
}

bool BacklogLimiter::can_admit(NodeId sender, const TransferId& id) const {
  const CustodyEntry* entry = ledger_.find_entry(id);
  const std::optional<StreamHead> head = publisher_.find_stream_head(id);
  if (entry == nullptr || !entry->manifest || !head || head->id == id) return true;
  const auto item = streams_.find({entry->orbital_node, entry->manifest->stream});
  if (item == streams_.end() || has_space(*entry->manifest->content, *head, item->second)) return true;
  const StreamBacklog& stream = item->second;
  const std::uint64_t available_bytes = get_available_bytes();
  // Staging may use the journal's headroom. Space that a deletion has just freed counts as progress, or the
  // backlog would take it before the head's next attempt.
  const bool does_head_fit =
      available_bytes > 0 && head->missing_bytes <= available_bytes + kJournalHeadroomBytes;
  const std::tuple progress(head->id, head->missing_bytes, does_head_fit);
  if (std::exchange(stream.progress, progress) != progress || head->is_being_staged)
    stream.progress_time = context_.get_time();
  if (context_.get_time() - stream.progress_time < kStallTimeout) return false;
  // Such a backlog would fill the disk, which stops the other streams too, and no deletion frees a payload.
  return head->needs_input || does_head_fit || stream.missing_payload_bytes.get_total() <= available_bytes ||
         can_relieve_station(sender);
}

// A full station stops the other streams at once, whereas a backlog in orbit may take many passes to fill the
// disk.
bool BacklogLimiter::can_relieve_station(NodeId sender) const {
  return std::ranges::any_of(peers_.get_open_peers(), [&](NodeId peer) {
    if (sender != kNoNode && peer != sender) return false;
    const NodeSummary* summary =
        context_.is_orbital(peer) || context_.is_gateway(peer) ? nullptr : sources_.find_summary(peer);
    return summary != nullptr && summary->get_pinned_bytes() > summary->capacity_bytes / 2 &&
           summary->push_backlog_bytes > 0 && summary->push_backlog_bytes <= get_available_bytes();
  });
}

bool BacklogLimiter::has_space(const Content& content, const StreamHead& head,
                               const StreamBacklog& stream) const {
  const std::uint64_t available_bytes = get_available_bytes();
  // Nothing tells when files will be deleted, so all that have data must fit. The head's input may have to
  // pass a station that rejected ranges have filled, so until then only two files of its stream count.
  const std::uint64_t stream_bytes =
      head.needs_input ? head.missing_bytes + estimate_staging_bytes(content, /*can_link=*/true)
                       : stream.total_staging_bytes;
  // A file that is too large for the store must not slow the other streams, so each also has an equal share.
  return total_staging_bytes_ - stream.total_staging_bytes + stream_bytes <= available_bytes ||
         stream_bytes <= available_bytes / streams_.size();
}

std::uint64_t BacklogLimiter::get_available_bytes() const {
  return subtract_saturating(context_.store.get_available_disk_bytes(), context_.store.get_pending_bytes());
}

// If the disk fills before a head's payload is complete, no staging attempt fails and reports the full store.
void BacklogLimiter::report_full_disk() {
  const std::uint64_t available_bytes = context_.store.get_available_disk_bytes();
  std::optional<Error> error;
  for (const auto& [key, stream] : streams_) {
    if (stream.missing_payload_bytes.get_total() == 0) continue;
    report_timer_.arm_after(kReportInterval);
    const auto& [id, missing_bytes] = *stream.missing_payload_bytes.get_parts().begin();
    if (available_bytes >= std::min<std::uint64_t>(missing_bytes, kMaximumFragmentBytes)) continue;
    const std::optional<StreamHead> head = publisher_.find_stream_head(id);
    if (!head || head->id != id) continue;
    error = Error(ErrorCode::kStorageExhausted,
                  "cannot receive transfer {}: No space left on the store's device for missing_bytes={}",
                  to_string(id), missing_bytes);
    break;
  }
  report_store_error(context_.problems, context_.get_name(context_.self), error);
}

void BacklogLimiter::update_push(const CustodyEntry& entry) {
  if (entry.direction != Direction::kPush || !entry.manifest) return;
  if (entry.is_closed()) return remove_push(entry);
  StreamBacklog& stream = streams_[{entry.orbital_node, entry.manifest->stream}];
  const std::uint64_t size_bytes = ledger_.get_held_ranges(entry).empty()
                                       ? 0
                                       : estimate_staging_bytes(*entry.manifest->content, /*can_link=*/true);
  const std::uint64_t previous_bytes = std::exchange(stream.staging_bytes[entry.id], size_bytes);
  stream.total_staging_bytes += size_bytes - previous_bytes;
  total_staging_bytes_ += size_bytes - previous_bytes;
  stream.missing_payload_bytes.set_bytes(entry.id,
                                         subtract_saturating(entry.manifest->content->payload_bytes,
                                                             ledger_.get_held_ranges(entry).count_bytes()));
  if (is_disk_shared(context_.store)) report_timer_.arm_after(kReportInterval);
}

void BacklogLimiter::remove_push(const CustodyEntry& entry) {
  const auto stream =
      entry.manifest ? streams_.find({entry.orbital_node, entry.manifest->stream}) : streams_.end();
  if (stream == streams_.end()) return;
  StreamBacklog& backlog = stream->second;
  if (const auto push = backlog.staging_bytes.extract(entry.id)) {
    backlog.total_staging_bytes -= push.mapped();
    total_staging_bytes_ -= push.mapped();
  }
  backlog.missing_payload_bytes.set_bytes(entry.id, 0);
  if (backlog.staging_bytes.empty()) streams_.erase(stream);
}

}  // namespace obt
