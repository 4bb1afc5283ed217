#include "push/sink/backlog_limiter.h"

#include "core/rounding.h"
#include "publication/gateway_store.h"

namespace obt {
namespace {

// Rejected ranges occupy the storage and the backhaul of stations, which other streams and repairs need. So a
// stream is limited only while it advances, or for as long as a deletion and the collection of a base take.
constexpr Duration kStallTimeout = 10s;

}  // namespace

BacklogLimiter::BacklogLimiter(const NodeContext& context, Ledger& ledger, const Publisher& publisher)
    : context_(context), ledger_(ledger), publisher_(publisher) {
  using enum EntryEvent;
  ledger.subscribe({kCreated, kManifestChanged, kRangesStored, kRangesDropped},
                   std::bind_front(&BacklogLimiter::update_push, this));
  ledger.release_observers.add_observer(std::bind_front(&BacklogLimiter::remove_push, this));
}

bool BacklogLimiter::admit_fragment(const TransferId& id) {
  const bool is_admitted = !is_disk_shared(context_.store) || can_admit(id);
  has_rejected_ |= !is_admitted;
  return is_admitted;
}

bool BacklogLimiter::is_rejecting_all_pushes() const {
  if (!has_rejected_) return false;
  bool has_incomplete_push = false;
  const bool has_admissible_push = std::ranges::any_of(streams_, [&](const auto& item) {
    const std::set<TransferId>& ids = item.second.incomplete_ids;
    if (ids.empty()) return false;
    has_incomplete_push = true;
    const std::optional<StreamHead> head = publisher_.find_stream_head(*ids.begin());
    return !head || head->needs_input || can_admit(*ids.begin());
  });
  return has_rejected_ = has_incomplete_push && !has_admissible_push;
}

bool BacklogLimiter::can_admit(const TransferId& id) const {
  const CustodyEntry* entry = ledger_.find_entry(id);
  const std::optional<StreamHead> head = publisher_.find_stream_head(id);
  if (entry == nullptr || !entry->manifest || !head || head->id == id) return true;
  const auto item = streams_.find({entry->orbital_node, entry->manifest->stream});
  if (item == streams_.end() || has_space(*entry->manifest->content, *head, item->second)) return true;
  const StreamBacklog& stream = item->second;
  const std::pair progress(head->id, head->missing_bytes);
  if (std::exchange(stream.progress, progress) != progress || head->is_being_staged)
    stream.progress_time = context_.get_time();
  return context_.get_time() - stream.progress_time >= kStallTimeout;
}

bool BacklogLimiter::has_space(const Content& content, const StreamHead& head,
                               const StreamBacklog& stream) const {
  const std::uint64_t available_bytes =
      subtract_saturating(context_.store.get_available_disk_bytes(), context_.store.get_pending_bytes());
  // That input may have to pass a station that rejected ranges have filled, so this limit is the lower one.
  if (head.needs_input)
    return head.missing_bytes + estimate_staging_bytes(content, /*can_link=*/true) <= available_bytes;
  // Nothing tells when files will be deleted, so all that have data must fit. A file that is too large for
  // the store must not slow the other streams, so each also has an equal share.
  return total_staging_bytes_ <= available_bytes ||
         stream.total_staging_bytes <= available_bytes / streams_.size();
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
  stream.incomplete_ids.erase(entry.id);
  if (!ledger_.has_whole_payload(entry)) stream.incomplete_ids.insert(entry.id);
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
  backlog.incomplete_ids.erase(entry.id);
  if (backlog.staging_bytes.empty()) streams_.erase(stream);
}

}  // namespace obt
