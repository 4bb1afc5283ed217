#include "roles/orbital/pull/pull_reserver.h"

#include <ranges>

namespace obt {
namespace {

constexpr std::size_t kMaximumConsideredPulls = 1024;
constexpr std::size_t kMaximumReclaimAttempts = 8;  // Each visits every reservation.
constexpr Duration kPublicationTime = 10s;
constexpr Duration kStatusDelayPerEntry = 200us;  // Updating a stream's statuses visits all its pulls.

std::uint64_t get_storage_bytes(const CustodyEntry& entry) {
  return get_reservation_bytes(*entry.manifest->content);
}

bool is_supply_for(const CustodyEntry& supply, const CustodyEntry& pull) {
  const Content* content = pull.find_content();
  return content != nullptr && content->base &&
         supply.manifest->stream == format_supply_stream(*content->base);
}

}  // namespace

PullReserver::PullReserver(EventLoop& loop, Ledger& ledger, StatusPublisher& statuses,
                           TransferSchedule& schedule, Inbox& inbox, InboxSpace& space,
                           StandbyPruner& standby_pruner)
    : loop_(loop),
      ledger_(ledger),
      statuses_(statuses),
      schedule_(schedule),
      inbox_(inbox),
      space_(space),
      standby_pruner_(standby_pruner),
      status_timer_(loop, [this] { update_blocked_statuses(); }) {
  inbox_.reserve_admitted_pull = [this](const CustodyEntry& entry) {
    const bool was_stream_stopped = unreserved_ids_.contains(entry.manifest->stream);
    select_pulls(/*lookahead_bytes=*/0);
    if (was_stream_stopped && !unreserved_ids_.contains(entry.manifest->stream))
      select_pulls(/*lookahead_bytes=*/0);
    return explain_storage_wait(entry);
  };
  for (const auto& [id, entry] : ledger_.get_entries()) {
    if (entry.direction == Direction::kPull && !entry.is_closed() && entry.manifest->content &&
        space_.had_reservation(entry)) {
      space_.reserve_file(entry, get_storage_bytes(entry), !ledger_.get_held_ranges(entry).empty());
      space_.set_admitted(entry, entry.has_admitted_reservation);
    }
  }
}

// A long queue reserves nothing beyond lookahead_bytes, which leaves the storage to pushes and urgent pulls.
std::vector<CustodyEntry*> PullReserver::select_pulls(std::uint64_t lookahead_bytes) {
  const std::vector<CustodyEntry*> entries = list_pulls_within_prefetch();
  auto urgent_count = std::ranges::count_if(entries, std::bind_front(&PullReserver::needs_storage_now, this));
  std::vector<CustodyEntry*> selected;
  std::map<std::string, TransferId> unreserved_ids;
  std::set<std::string_view> deferred_streams;  // Their later pulls must not take what an earlier one needs.
  std::set<Sha256Digest> selected_digests;
  std::set<std::string_view> paused_streams;  // Their next pull waits until another has been decoded.
  for (CustodyEntry* entry : entries) {
    const Manifest& request = *entry->manifest;
    bool has_data = !ledger_.get_held_ranges(*entry).empty();
    const bool is_due = lookahead_bytes > 0 || urgent_count > 0 || space_.is_reserved(entry->id) ||
                        is_unreserved(*entry) || has_data;
    const bool is_urgent = urgent_count > 0;
    if (is_urgent && needs_storage_now(entry)) --urgent_count;
    if (unreserved_ids.contains(request.stream)) continue;
    const bool is_deferred = !is_due || deferred_streams.contains(request.stream);
    if (!is_deferred && has_data) has_data = !discard_early_fragments(*entry);
    if (!is_deferred && !has_data && lookahead_bytes > 0 && !paused_streams.contains(request.stream) &&
        !space_.reserve_file(*entry, get_storage_bytes(*entry)) && will_free_decoding_space(*entry) &&
        space_.reserve_file(*entry, get_storage_bytes(*entry), /*is_data_due=*/false)) {
      paused_streams.insert(request.stream);
      statuses_.schedule_update(entry->id);
    }
    const bool is_paused = !has_data && paused_streams.contains(request.stream);
    const bool is_data_due = !is_paused && (has_data || lookahead_bytes > 0 || is_unreserved(*entry));
    if (is_deferred || (is_paused && !is_urgent && !space_.is_reserved(entry->id))) {
      deferred_streams.insert(request.stream);
      if (!is_paused) selected.push_back(entry);
    } else if (!space_.reserve_file(*entry, get_storage_bytes(*entry), is_data_due) &&
               !(unreserved_ids.size() < kMaximumReclaimAttempts && reclaim_storage(*entry))) {
      // A reservation for the compressed size alone must not keep other pulls waiting.
      if (space_.is_reserved(entry->id)) cancel_reservation(*entry);
      unreserved_ids[request.stream] = entry->id;
      standby_pruner_.handle_unreserved_pull(request);
    } else if (!inbox_.copy_if_held(*entry) && !is_paused &&
               (is_blocked(*entry) || selected_digests.insert(request.content->sha256).second)) {
      lookahead_bytes = subtract_saturating(
          lookahead_bytes, request.content->payload_bytes - schedule_.count_crossed_bytes(*entry));
      selected.push_back(entry);
    }
    save_reservation(*entry);
  }
  has_paused_stream_ = !paused_streams.empty();
  set_unreserved_ids(std::move(unreserved_ids));
  return selected;
}

std::vector<CustodyEntry*> PullReserver::list_pulls_within_prefetch() {
  std::map<std::string_view, std::uint64_t> open_bytes;  // By stream: of the pulls that have been visited.
  std::map<std::string, TransferId> full_streams;
  const auto visit_pull = [&](const CustodyEntry& entry) {
    const Manifest& request = *entry.manifest;
    const std::uint64_t size_bytes = open_bytes[request.stream] += request.content->size_bytes;
    if (request.pull.prefetch_bytes > 0 &&
        space_.get_stream_bytes(request.stream) + size_bytes > request.pull.prefetch_bytes)
      full_streams[request.stream] = entry.id;
    return !ledger_.has_whole_payload(entry) && !space_.find_file(request.content->sha256);
  };
  std::vector<CustodyEntry*> entries =
      inbox_.get_queue().list_receivable(kMaximumConsideredPulls, visit_pull, [&](const CustodyEntry& entry) {
        return is_unreserved(entry) || full_streams.contains(entry.manifest->stream);
      });
  for (const auto& [stream, id] : full_streams) std::erase(entries, ledger_.find_entry(id));
  for (const CustodyEntry* entry : entries) schedule_.set_within_prefetch(*entry, true);
  set_full_streams(std::move(full_streams));
  if (has_full_stream()) displace_pulls_beyond_prefetch({entries.begin(), entries.end()});
  return entries;
}

// A restart restores the reservations of pulls that an earlier one displaces once it has its size.
void PullReserver::displace_pulls_beyond_prefetch(const std::set<const CustodyEntry*>& pulls_within) {
  std::vector<CustodyEntry*> entries;
  for (const TransferId& id : space_.get_reservations() | std::views::keys) {
    CustodyEntry* entry = ledger_.find_entry(id);
    if (entry->manifest->pull.prefetch_bytes > 0 && full_streams_.contains(entry->manifest->stream) &&
        !pulls_within.contains(entry))
      entries.push_back(entry);
  }
  for (CustodyEntry* entry : entries) {
    cancel_reservation(*entry);
    schedule_.set_within_prefetch(*entry, false);
    statuses_.schedule_update(entry->id);
  }
}

void PullReserver::set_full_streams(std::map<std::string, TransferId> streams) {
  for (const auto& [stream, id] : streams) {
    if (full_streams_.erase(stream) == 0) schedule_stream_update(stream);
    // An earlier ticket can displace pulls that have begun.
    for (CustodyEntry* entry = ledger_.find_entry(id);
         entry != nullptr && !schedule_.exceeds_prefetch(*entry);
         entry = inbox_.get_queue().find_successor(*entry)) {
      if (space_.is_reserved(entry->id)) cancel_reservation(*entry);
      schedule_.set_within_prefetch(*entry, false);
      if (entry->manifest->pull.prefetch_bytes == 0) break;
    }
  }
  for (const auto& [stream, id] : full_streams_) schedule_stream_update(stream);
  full_streams_ = std::move(streams);
  if (has_full_stream()) space_.recount_files();
}

std::vector<CustodyEntry*> PullReserver::list_pulls_of_full_streams(std::size_t limit) const {
  std::vector<CustodyEntry*> entries;
  entries.reserve(limit);
  for (const auto& [stream, id] : full_streams_) entries.push_back(ledger_.find_entry(id));
  for (std::size_t index = 0; index < entries.size() && entries.size() < limit; ++index) {
    if (CustodyEntry* successor = inbox_.get_queue().find_successor(*entries[index]))
      entries.push_back(successor);
  }
  entries.resize(std::min(entries.size(), limit));
  return entries;
}

// Fragments can overtake the reply that tells the file's size.
bool PullReserver::admit_fragment(const CustodyEntry& entry, const PayloadDescriptor& descriptor) {
  if (entry.manifest->pull.prefetch_bytes > 0 && !space_.is_reserved(entry.id)) return false;
  return !is_unreserved(entry) && space_.reserve_file(entry, descriptor.size_bytes);
}

// They were admitted before the reply told that they need decoding space, and only a pull without data can
// pause.
bool PullReserver::discard_early_fragments(CustodyEntry& entry) {
  const bool must_pause = !space_.reserve_file(entry, get_storage_bytes(entry)) &&
                          will_free_decoding_space(entry) &&
                          space_.reserve_file(entry, get_storage_bytes(entry), /*is_data_due=*/false);
  if (must_pause) ledger_.release_payload(entry);
  return must_pause;
}

std::optional<Reason> PullReserver::explain_storage_wait(const CustodyEntry& entry) const {
  if (awaits_less_urgent_pull(entry)) {
    return Reason{ReasonCode::kWaitingForNodeStorage,
                  fmt::format("waiting for storage on the node: the disk lacks {} bytes to decode it beside "
                              "a less urgent pull that has begun",
                              space_.count_missing_disk_bytes(entry))};
  }
  if (full_streams_.contains(entry.manifest->stream) && !space_.is_reserved(entry.id) &&
      (schedule_.exceeds_prefetch(entry) || entry.manifest->pull.prefetch_bytes == 0)) {
    return Reason{
        ReasonCode::kWaitingForNodeStorage,
        "waiting until files of its stream are deleted from the inbox: the stream is at its prefetch limit"};
  }
  if (space_.is_reserved(entry.id) || !unreserved_ids_.contains(entry.manifest->stream)) return std::nullopt;
  std::string cause = is_unreserved(entry)
                          ? fmt::format("size_bytes={} exceeds the {} bytes that are free for pulls",
                                        entry.manifest->content->size_bytes, space_.get_unreserved_bytes())
                          : "an earlier pull of its stream does not fit";
  if (is_unreserved(entry) && get_storage_bytes(entry) <= space_.get_unreserved_bytes()) {
    cause = fmt::format("the disk lacks {} bytes to hold compressed payloads beside their files",
                        space_.count_missing_disk_bytes(entry));
  }
  return Reason{ReasonCode::kWaitingForNodeStorage, "waiting for storage on the node: " + cause};
}

bool PullReserver::needs_storage_now(const CustodyEntry* entry) const {
  const Manifest& request = *entry->manifest;
  return (request.deadline && schedule_.get_booking(entry->id).deadline_status == DeadlineStatus::kOnTrack) ||
         space_.find_file(request.content->sha256);
}

// Whether the pull has all its data and is not published, so that equal pulls must not wait to copy its file.
bool PullReserver::is_blocked(const CustodyEntry& entry) const {
  return ledger_.has_whole_payload(entry) &&
         (inbox_.find_store_error(entry.id) || loop_.get_time() - entry.activity_time > kPublicationTime);
}

// The first pull of a stream ends without `entry` unless it is blocked.
bool PullReserver::will_free_decoding_space(const CustodyEntry& entry) const {
  return std::ranges::any_of(
      space_.get_decoding_reservations() | std::views::keys, [&](const TransferId& id) {
        const CustodyEntry& other = *ledger_.find_entry(id);
        const bool goes_first =
            !ledger_.get_held_ranges(other).empty() || schedule_.get_rank(other) <= schedule_.get_rank(entry);
        return id != entry.id && goes_first && inbox_.get_queue().find_predecessor(other) == nullptr &&
               !is_blocked(other) && !inbox_.find_failure(other);
      });
}

bool PullReserver::has_time_for_both(const CustodyEntry& entry, const CustodyEntry& other) const {
  const std::optional<WallTime> eta = schedule_.estimate_eta_after(entry, other);
  return eta && eta <= entry.manifest->deadline && !is_blocked(other) &&
         inbox_.get_queue().find_predecessor(other) == nullptr && !inbox_.find_failure(other);
}

// The schedule does not know that a pull pauses until one that it outranks has been decoded.
bool PullReserver::awaits_less_urgent_pull(const CustodyEntry& entry) const {
  const auto& decoding_reservations = space_.get_decoding_reservations();
  if (!space_.is_reserved(entry.id) || decoding_reservations.contains(entry.id) ||
      !ledger_.get_held_ranges(entry).empty() || !entry.manifest->content || is_payload_linked(entry))
    return false;
  const std::uint64_t missing_bytes = space_.count_missing_disk_bytes(entry);
  if (missing_bytes == 0) return false;
  const SendRank rank = schedule_.get_rank(entry);
  bool has_less_urgent_pull = false;
  std::uint64_t freed_bytes = 0;  // Before the turn of `entry`.
  for (const auto& [id, size_bytes] : decoding_reservations) {
    const CustodyEntry& other = *ledger_.find_entry(id);
    const SendRank other_rank = schedule_.get_rank(other);
    const bool is_about_to_end = ledger_.has_whole_payload(other) && !is_blocked(other);
    if (!ledger_.get_held_ranges(other).empty() && !is_about_to_end && !has_time_for_both(entry, other) &&
        other.manifest->stream != entry.manifest->stream &&
        std::pair(rank.level, rank.deadline) < std::pair(other_rank.level, other_rank.deadline)) {
      has_less_urgent_pull = true;
    } else {
      freed_bytes += size_bytes;
    }
  }
  return has_less_urgent_pull && missing_bytes > freed_bytes;
}

bool PullReserver::is_unreserved(const CustodyEntry& entry) const {
  const auto unreserved = unreserved_ids_.find(entry.manifest->stream);
  return unreserved != unreserved_ids_.end() && unreserved->second == entry.id;
}

// Reserves storage for `entry` at the expense of the pulls that wait for an unreserved predecessor or for
// `entry` as their base, which would deadlock otherwise, and of later pulls that have not begun. If necessary
// it also removes the bases that only unreserved pulls need. Changes nothing if all that is not enough.
bool PullReserver::reclaim_storage(const CustodyEntry& entry) {
  const PullQueue& queue = inbox_.get_queue();
  const auto is_other_reserved = [&](const CustodyEntry* pull) {
    return pull != nullptr && pull != &entry && space_.is_reserved(pull->id);
  };
  std::set<TransferId> displaced_ids;
  for (const TransferId& id : space_.get_reservations() | std::views::keys) {
    const CustodyEntry* other = ledger_.find_entry(id);
    const bool has_begun = !other->receiving.empty() || !ledger_.get_held_ranges(*other).empty();
    // Within a stream the queue decides: a pull that awaits its ticket can outrank its predecessors.
    const bool is_later = other->manifest->stream != entry.manifest->stream &&
                          schedule_.get_rank(*other) > schedule_.get_rank(entry);
    const bool is_protected =
        other->is_admitted && schedule_.get_rank(*other).level <= schedule_.get_rank(entry).level;
    if (!has_begun && ((is_later && !is_protected) || inbox_.find_failure(*other))) displaced_ids.insert(id);
    const CustodyEntry* predecessor = queue.find_predecessor(*other);
    if ((predecessor == nullptr || is_other_reserved(predecessor)) && !is_supply_for(entry, *other)) continue;
    for (; is_other_reserved(other); other = queue.find_successor(*other)) displaced_ids.insert(other->id);
  }
  std::uint64_t reclaimable_bytes = space_.get_reserved_bytes(entry.id);
  for (const TransferId& id : displaced_ids) reclaimable_bytes += space_.get_reserved_bytes(id);
  std::uint64_t base_bytes = 0;
  const auto can_fit = [&] {
    return get_storage_bytes(entry) <= space_.get_unreserved_bytes(reclaimable_bytes + base_bytes) &&
           space_.count_missing_disk_bytes(entry, displaced_ids, base_bytes) == 0;
  };
  const auto stays_reserved = [&](const TransferId& id) {
    return id == entry.id || (space_.is_reserved(id) && !displaced_ids.contains(id));
  };
  std::vector<BaseKey> removed_keys;
  for (const BaseKey& key : inbox_.get_bases().list_removable_bases(stays_reserved)) {
    if (!can_fit()) base_bytes += space_.get_base_bytes(removed_keys.emplace_back(key));
  }
  if (!can_fit()) return false;
  for (const BaseKey& key : removed_keys) inbox_.get_bases().remove_base(key);
  for (const TransferId& id : displaced_ids) cancel_reservation(*ledger_.find_entry(id));
  return space_.reserve_file(entry, get_storage_bytes(entry));
}

void PullReserver::cancel_reservation(CustodyEntry& entry) {
  space_.cancel_reservation(entry.id);
  ledger_.release_payload(entry);
  save_reservation(entry);
}

void PullReserver::save_reservation(CustodyEntry& entry) {
  const bool is_kept = entry.is_admitted && space_.is_reserved(entry.id);
  space_.set_admitted(entry, is_kept);
  if (std::exchange(entry.has_admitted_reservation, is_kept) != is_kept) ledger_.save_entry(entry);
}

void PullReserver::set_unreserved_ids(std::map<std::string, TransferId> ids) {
  std::vector<std::pair<const std::string, TransferId>> changes;
  std::ranges::set_symmetric_difference(ids, unreserved_ids_, std::back_inserter(changes));
  unreserved_ids_ = std::move(ids);
  if (!unreserved_ids_.empty()) space_.recount_files();
  for (const auto& [stream, id] : changes) {
    statuses_.schedule_update(id);
    schedule_stream_update(stream);
  }
}

void PullReserver::schedule_stream_update(const std::string& stream) {
  stale_streams_.insert(stream);
  status_timer_.arm_after(kStatusDelayPerEntry * std::ssize(ledger_.get_entries()));
}

void PullReserver::update_blocked_statuses() {
  const PullQueue& queue = inbox_.get_queue();
  for (const std::string& stream : std::exchange(stale_streams_, {})) {
    for (const CustodyEntry* entry = queue.find_last_ordered(stream); entry != nullptr;
         entry = queue.find_predecessor(*entry)) {
      statuses_.schedule_update(entry->id);
    }
  }
}

}  // namespace obt
