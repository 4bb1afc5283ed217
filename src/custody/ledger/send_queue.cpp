#include "custody/ledger/send_queue.h"

#include <spdlog/spdlog.h>

#include "base/core/rounding.h"
#include "custody/ledger/custody_policy.h"
#include "custody/ledger/storage_budget.h"
#include "format/content/payload/part_index.h"

namespace obt {
namespace {

constexpr std::uint64_t kMaximumChunkBytes = 4 * kMebibyte;
constexpr std::uint64_t kChunksPerReadAhead = 8;
constexpr std::size_t kMaximumChunkCount = 1024;
constexpr std::uint64_t kMaximumReadAheadBytes = 96 * kMebibyte;
constexpr Duration kMaximumReadAheadTime = 600ms;  // With more, OutboundFlow would consider the link lagging.
constexpr Duration kDemandCheckAge = 1s;           // No shorter delay counts as a stall.
constexpr Duration kDeferralTime = 200ms;
constexpr std::size_t kManifestsPerBundle = 16;
constexpr std::uint64_t kPayloadBytesPerManifestBundle = 128 * kKibibyte;
constexpr SendRank kFallbackRank{INT64_MAX};

// Covers a read that waits behind other processes' syncs, and twice `read_latency` on a disk that is slower
// than that. Above 1.3 Gbit/s, memory limits the duration.
std::uint64_t compute_read_ahead_bytes(BitRate rate, Duration read_latency) {
  const std::uint64_t minimum_bytes =
      std::min(compute_capacity_bytes(rate, 150ms),
               std::clamp(compute_capacity_bytes(rate, 40ms), 24 * kMebibyte, kMaximumReadAheadBytes));
  return std::clamp(compute_capacity_bytes(rate, std::min(2 * read_latency, kMaximumReadAheadTime)),
                    minimum_bytes, kMaximumReadAheadBytes);
}

Range locate_index(const CustodyEntry& entry) {
  const Content* content = entry.find_content();
  return content != nullptr ? locate_part_index(*content) : Range();
}

// The part index goes first, because the destination needs it to decode parts in any order.
Range select_first_range(const CustodyEntry& entry, const IntervalSet& ranges) {
  const Range index = ranges.find_first_overlap(locate_index(entry));
  return index.empty() ? ranges.front() : index;
}

// A push's source encrypts on the thread that has read the bytes, and has them in its cache.
FragmentTransform create_encryption_step(const CustodyEntry& entry, const KeyRing& keys) {
  if (!entry.payload_secret || entry.direction != Direction::kPush) return nullptr;
  return std::bind_front(&PayloadCipher::encrypt_fragment, entry.create_cipher(keys));
}

}  // namespace

SendQueue::SendQueue(NodeContext& context, LinkLayer& link, Ledger& ledger, NodeId peer)
    : context_(context), link_(link), ledger_(ledger), peer_(peer) {}

void SendQueue::offer_entry(const CustodyEntry& entry) {
  if (find_unsent_manifest(entry) != nullptr) manifest_candidates_.insert(entry.id);
  if (entry.descriptor) candidates_.emplace(context_.policy->get_rank(entry, peer_), entry.id);
}

void SendQueue::forget_entry(const TransferId& id) { manifest_candidates_.erase(id); }

void SendQueue::defer_entry(const TransferId& id) {
  deferral_timer_.arm_after(kDeferralTime);
  if (!deferred_ids_.insert(id).second) return;
  for (auto chunk = chunks_.begin(); chunk != chunks_.end();) {
    chunk = chunk->first.id == id ? discard_chunk(chunk) : std::next(chunk);
  }
}

void SendQueue::resume_deferred_entries() {
  for (const TransferId& id : std::exchange(deferred_ids_, {})) {
    if (const CustodyEntry* entry = ledger_.find_entry(id))
      ledger_.raise_event(*entry, EntryEvent::kSendAborted);
  }
}

void SendQueue::update_ranks() {
  for (ChunkMap previous = std::exchange(chunks_, {}); !previous.empty();) {
    auto chunk = previous.extract(previous.begin());
    const CustodyEntry* entry = ledger_.find_entry(chunk.key().id);
    if (entry != nullptr && chunk.key().rank != kFallbackRank) {
      chunk.key().rank = context_.policy->get_rank(*entry, peer_);
    }
    chunks_.insert(std::move(chunk));
  }
}

void SendQueue::clear_candidates() {
  candidates_.clear();
  fallback_candidates_.clear();
  manifest_candidates_.clear();
}

void SendQueue::discard_chunks() {
  while (!chunks_.empty()) discard_chunk(chunks_.begin());
}

SendQueue::ChunkMap::iterator SendQueue::discard_chunk(ChunkMap::iterator chunk) {
  const Range remaining = chunk->second.remaining;
  chunk_bytes_ -= remaining.size();
  CustodyEntry* entry = ledger_.find_entry(chunk->first.id);
  if (entry != nullptr && !remaining.empty() &&
      entry->payload_generation == chunk->second.payload_generation) {
    entry->peers[peer_].in_flight.remove_range(remaining);
    ledger_.raise_event(*entry, EntryEvent::kSendAborted);
  }
  return chunks_.erase(chunk);
}

std::set<TransferId> SendQueue::list_read_ahead_ids() const {
  std::set<TransferId> ids;
  for (const auto& [key, chunk] : chunks_) ids.insert(key.id);
  return ids;
}

void SendQueue::start_reads(std::uint64_t credit_bytes) {
  if (candidates_.empty() && fallback_candidates_.empty()) return;
  const LinkStatus link = link_.get_status(peer_);
  const std::uint64_t fragment_bytes =
      std::max<std::uint64_t>(link.preferred_fragment_bytes, kMaximumSegmentBytes);
  const std::uint64_t target_bytes =
      std::max(2 * fragment_bytes,
               compute_read_ahead_bytes(link.send_rate, read_latency_.get_latency(context_.get_time())));
  const std::uint64_t chunk_bytes =
      std::min(kMaximumChunkBytes, round_up_to_multiple(target_bytes / kChunksPerReadAhead, fragment_bytes));
  // A transfer that outranks everything that has been read ahead does not wait for that to be sent.
  while (!candidates_.empty() && !chunks_.empty() &&
         candidates_.begin()->first < chunks_.begin()->first.rank && !start_first_candidate(chunk_bytes)) {
  }
  while (chunk_bytes_ < std::min(target_bytes, credit_bytes) && chunks_.size() < kMaximumChunkCount &&
         start_next_read(std::min(chunk_bytes, credit_bytes - chunk_bytes_))) {
  }
}

bool SendQueue::start_first_candidate(std::uint64_t chunk_bytes) {
  const CustodyEntry* entry = ledger_.find_entry(candidates_.begin()->second);
  const SendRank rank = entry == nullptr ? kFallbackRank : context_.policy->get_rank(*entry, peer_);
  const bool is_current = rank == candidates_.begin()->first;
  if (is_current && start_read(*candidates_.begin(), /*is_fallback=*/false, chunk_bytes)) return true;
  auto candidate = candidates_.extract(candidates_.begin());
  candidate.value().first = rank;
  if (entry != nullptr) (is_current ? fallback_candidates_ : candidates_).insert(std::move(candidate));
  return false;
}

bool SendQueue::start_next_read(std::uint64_t chunk_bytes) {
  while (!candidates_.empty()) {
    if (start_first_candidate(chunk_bytes)) return true;
  }
  while (!fallback_candidates_.empty()) {
    if (start_read({kFallbackRank, fallback_candidates_.begin()->second}, /*is_fallback=*/true,
                   chunk_bytes)) {
      return true;
    }
    fallback_candidates_.erase(fallback_candidates_.begin());
  }
  return false;
}

bool SendQueue::start_read(const Candidate& candidate, bool is_fallback, std::uint64_t chunk_bytes) {
  CustodyEntry* entry = ledger_.find_entry(candidate.second);
  if (entry == nullptr || !entry->descriptor || entry->is_closed() || deferred_ids_.contains(entry->id)) {
    return false;
  }
  CustodyPolicy& policy = *context_.policy;
  const PeerProgress& progress = entry->get_progress(peer_);
  const IntervalSet ranges = (is_fallback ? policy.select_fallback_ranges(*entry, peer_)
                                          : policy.select_ranges(*entry, peer_) - progress.unconfirmed) -
                             progress.in_flight;
  if (ranges.empty()) return false;

  Range range = select_first_range(*entry, ranges);
  range.end =
      std::min(range.end, range.begin + round_up_to_multiple(chunk_bytes, entry->descriptor->segment_bytes));
  entry->peers[peer_].in_flight.add_range(range);
  if (find_unsent_manifest(*entry) != nullptr) manifest_candidates_.insert(entry->id);
  // Chunks are sent in the order of their keys, so the part index would otherwise wait for all other chunks.
  const std::uint64_t order_offset =
      IntervalSet(locate_index(*entry)).contains_range(range) ? 0 : range.begin;
  chunks_[{candidate.first, entry->id, order_offset, ++last_serial_number_}] = {
      range, entry->payload_generation, context_.get_time()};
  chunk_bytes_ += range.size();

  const auto finish = std::bind_front(&SendQueue::finish_read, this, last_serial_number_, entry->id, range);
  if (policy.read_external_fragment(*entry, range, finish)) return true;
  const IntervalSet held = IntervalSet(range) & ledger_.get_held_ranges(*entry);
  entry->freed -= held;
  context_.store.read_fragment(
      entry->id, range,
      [this, finish, held, id = entry->id,
       start_time = context_.get_time()](std::optional<Fragment> fragment) {
        read_latency_.record_operation(start_time, context_.get_time());
        CustodyEntry* failed_entry = fragment ? nullptr : ledger_.find_entry(id);
        if (failed_entry != nullptr) {
          ledger_.record_release(*failed_entry,
                                 held - failed_entry->freed - ledger_.get_held_ranges(*failed_entry),
                                 TraceEventType::kDiscarded);
        }
        finish(std::move(fragment));
      },
      create_encryption_step(*entry, context_.keys));
  return true;
}

void SendQueue::finish_read(std::uint64_t serial_number, const TransferId& id, Range range,
                            std::optional<Fragment> fragment) {
  const CustodyEntry* entry = ledger_.find_entry(id);
  auto chunk = entry == nullptr
                   ? chunks_.end()
                   : chunks_.find({context_.policy->get_rank(*entry, peer_), id, range.begin, serial_number});
  if (chunk == chunks_.end()) {
    chunk =
        std::ranges::find(chunks_, serial_number, [](const auto& item) { return item.first.serial_number; });
  }
  if (chunk == chunks_.end()) return;
  if (fragment && !fragment->descriptor.is_encrypted && entry != nullptr &&
      entry->find_encryption() != nullptr && entry->payload_generation == chunk->second.payload_generation)
    return encrypt_chunk(serial_number, *entry, *std::move(fragment));
  if (fragment) {
    chunk->second.fragment = std::move(fragment);
  } else {
    discard_chunk(chunk);
    defer_entry(id);
  }
  ready_observers.notify_observers();
}

// For a source that returns plaintext. That is never sent: find_ready_chunk() compares the descriptors.
void SendQueue::encrypt_chunk(std::uint64_t serial_number, const CustodyEntry& entry, Fragment fragment) {
  const auto finish =
      std::bind_front(&SendQueue::finish_read, this, serial_number, entry.id, fragment.get_range());
  const std::shared_ptr<const PayloadCipher> cipher = entry.create_cipher(context_.keys);
  if (!cipher) return finish(std::nullopt);
  const auto chunk = std::make_shared<Fragment>(std::move(fragment));
  context_.loop.submit_work(
      WorkLane::kRead, [cipher, chunk] { cipher->encrypt_fragment(*chunk); },
      [finish, chunk](const std::optional<Error>& error) {
        if (error) spdlog::error("event=encryption_failed error=\"{}\"", error->what());
        finish(error ? std::nullopt : std::optional(std::move(*chunk)));
      });
}

void SendQueue::consume_chunk(Chunk& chunk, std::uint64_t end_offset) {
  OBT_CHECK(chunk.remaining.begin <= end_offset && end_offset <= chunk.remaining.end);
  chunk_bytes_ -= end_offset - chunk.remaining.begin;
  chunk.remaining.begin = end_offset;
}

// A station that has stalled since the read no longer knows which ranges of a pull the node lacks.
bool SendQueue::is_demand_outdated(const CustodyEntry& entry, const Chunk& chunk, Range range) const {
  return entry.direction == Direction::kPull && context_.get_time() - chunk.start_time > kDemandCheckAge &&
         context_.is_station(context_.self) &&
         !context_.policy->select_ranges(entry, peer_).contains_range(range);
}

// Skips what a custodian has acknowledged since the read began: that is no longer in flight.
SendQueue::ChunkMap::iterator SendQueue::find_ready_chunk() {
  for (auto position = chunks_.begin(); position != chunks_.end();) {
    Chunk& chunk = position->second;
    if (!chunk.fragment) {
      ++position;
      continue;
    }
    const CustodyEntry* entry = ledger_.find_entry(position->first.id);
    // A pull's node may have chosen another payload since the read.
    if (entry != nullptr && !entry->is_closed() && entry->payload_generation == chunk.payload_generation &&
        entry->descriptor == chunk.fragment->descriptor) {
      const Range required = entry->get_progress(peer_).in_flight.find_first_overlap(chunk.remaining);
      if (!required.empty() && !is_demand_outdated(*entry, chunk, required)) {
        consume_chunk(chunk, required.begin);
        return position;
      }
    }
    position = discard_chunk(position);
  }
  return chunks_.end();
}

std::weak_ordering SendQueue::compare_next_rank() {
  const auto chunk = find_ready_chunk();
  if (chunk == chunks_.end() || !last_taken_rank_) return std::weak_ordering::equivalent;
  return chunk->first.rank <=> *last_taken_rank_;
}

std::optional<Fragment> SendQueue::take_fragment(std::uint64_t credit_bytes) {
  const auto position = find_ready_chunk();
  if (position == chunks_.end()) return std::nullopt;
  Chunk& chunk = position->second;
  const CustodyEntry& entry = *ledger_.find_entry(position->first.id);
  const std::uint64_t segment_bytes = chunk.fragment->descriptor.segment_bytes;
  const std::uint64_t segment_count =
      std::min(link_.get_status(peer_).preferred_fragment_bytes, credit_bytes) / segment_bytes;
  Range range = entry.get_progress(peer_).in_flight.find_first_overlap(chunk.remaining);
  range.end = std::min(range.end, range.begin + std::max<std::uint64_t>(segment_count, 1) * segment_bytes);
  if (range.size() > credit_bytes) return std::nullopt;

  last_taken_rank_ = position->first.rank;
  Fragment fragment = slice_fragment(*chunk.fragment, range);
  fragment.payload_tag = entry.payload_tag;
  consume_chunk(chunk, range.end);
  if (chunk.remaining.empty()) discard_chunk(position);
  payload_bytes_since_manifests_ += range.size();
  return fragment;
}

const Manifest* SendQueue::find_unsent_manifest(const CustodyEntry& entry) const {
  const Manifest* manifest = entry.is_tentative ? nullptr : context_.policy->select_manifest(entry, peer_);
  const bool is_unsent =
      manifest != nullptr && manifest->revision > entry.get_progress(peer_).sent_manifest_revision;
  return is_unsent ? manifest : nullptr;
}

std::vector<Manifest> SendQueue::take_manifests() {
  if (manifest_candidates_.empty()) return {};
  auto candidate = manifest_candidates_.begin();
  if (const auto chunk = find_ready_chunk(); chunk != chunks_.end()) {
    const auto own_candidate = manifest_candidates_.find(chunk->first.id);
    const bool is_share_due = payload_bytes_since_manifests_ >= kPayloadBytesPerManifestBundle;
    if (own_candidate != manifest_candidates_.end() || !is_share_due) candidate = own_candidate;
  }
  std::vector<Manifest> manifests;
  for (; candidate != manifest_candidates_.end() && manifests.size() < kManifestsPerBundle;
       candidate = manifest_candidates_.erase(candidate)) {
    CustodyEntry* entry = ledger_.find_entry(*candidate);
    const Manifest* manifest = entry == nullptr ? nullptr : find_unsent_manifest(*entry);
    if (manifest == nullptr) continue;
    entry->peers[peer_].sent_manifest_revision = manifest->revision;
    manifests.push_back(*manifest);
    payload_bytes_since_manifests_ = 0;
  }
  return manifests;
}

}  // namespace obt
