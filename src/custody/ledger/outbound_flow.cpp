#include "custody/ledger/outbound_flow.h"

#include "custody/ledger/signal_sender.h"
#include "custody/ledger/storage_budget.h"

namespace obt {
namespace {

constexpr Duration kCreditRequestInterval = 100ms;
constexpr std::uint64_t kWorkPerStatusRequest = OutboundFlow::kWorkWindow / 4;
constexpr std::uint64_t kBlindRecordBytes = 4 * kMebibyte;
constexpr Duration kLagDuration = 1s;  // A link that keeps its rate delivers its ranges in flight sooner.
constexpr Duration kLagCheckInterval = 500ms;
constexpr double kTakeoverRateRatio = 2;

bool is_ltp(LinkProtocol protocol) {
  return protocol == LinkProtocol::kLtp || protocol == LinkProtocol::kPlainLtp;
}

}  // namespace

OutboundFlow::OutboundFlow(NodeContext& context, LinkLayer& link, MessageRouter& router, Ledger& ledger,
                           const SentObservers& sent_observers, NodeId peer)
    : context_(context),
      link_(link),
      router_(router),
      ledger_(ledger),
      sent_observers_(sent_observers),
      peer_(peer),
      is_ltp_link_(is_ltp(context.cluster.get_link_protocol(context.self, peer))),
      queue_(context, link, ledger, peer) {
  queue_.ready_observers.add_observer([this] { link_.notify_bundle_ready(peer_); });
}

void OutboundFlow::offer_entry(const CustodyEntry& entry) {
  if (state_ == ContactState::kClosed || entry.is_tentative) return;
  queue_.offer_entry(entry);
  resume_timer_.arm_after(0s);
}

void OutboundFlow::send_document(Document document) {
  document_ = std::move(document);
  link_.notify_bundle_ready(peer_);
}

void OutboundFlow::forget_entry(const TransferId& id) {
  sent_ids_.erase(id);
  queue_.forget_entry(id);
}

// The peer measured its credit at about the time of its latest link report, so the fragments that are still
// unreported will use part of it.
void OutboundFlow::set_credit(std::uint64_t credit_units) {
  const std::uint64_t granted_bytes = std::min(credit_units, kMaximumPayloadBytes) * kLoadUnitBytes;
  credit_bytes_ = subtract_saturating(granted_bytes, outstanding_bytes_);
  is_peer_full_ = granted_bytes < kMaximumSegmentBytes;
  if (is_peer_full_) queue_.discard_chunks();
  resume_timer_.arm_after(0s);
}

void OutboundFlow::handle_status(const PeerStatus& status) {
  processed_work_count_ =
      std::clamp(status.processed_work_count, processed_work_count_.value_or(0), work_count_);
  set_credit(status.credit_units);
}

void OutboundFlow::count_work(std::uint64_t count) {
  if (state_ != ContactState::kOpen) return;
  work_count_ += count;
  if (work_count_ % kWorkPerStatusRequest < count)
    router_.send_message(peer_, StatusRequest{work_count_}, kPiggybackDelay);
}

void OutboundFlow::resume_sending() {
  queue_.start_reads(credit_bytes_);
  if (queue_.has_payload_candidates() || queue_.has_manifest_candidates()) link_.notify_bundle_ready(peer_);
}

void OutboundFlow::request_credit() {
  if (state_ == ContactState::kOpen && credit_bytes_ < kMaximumSegmentBytes) {
    router_.send_message(peer_, StatusRequest{});
  }
}

double OutboundFlow::estimate_delivery_rate() const {
  const LinkStatus link = link_.get_status(peer_);
  return compute_capacity_bytes(link.send_rate, 1s) * (1 - link.loss_fraction);
}

bool OutboundFlow::is_lagging() const {
  return state_ == ContactState::kOpen && outstanding_bytes_ + queue_.get_read_ahead_bytes() >
                                              estimate_delivery_rate() * to_seconds(kLagDuration);
}

bool OutboundFlow::is_outpaced_by(const OutboundFlow& other) const {
  return is_lagging() && other.estimate_delivery_rate() > kTakeoverRateRatio * estimate_delivery_rate();
}

void OutboundFlow::offer_lagging_entries() {
  if (outstanding_bytes_ + queue_.get_read_ahead_bytes() > 0) lag_timer_.arm_after(kLagCheckInterval);
  if (!is_lagging()) return;
  std::set<TransferId> ids = queue_.list_read_ahead_ids();
  for (const auto& [token, sent] : outstanding_fragments_) ids.insert(sent.id);
  for (const TransferId& id : ids) {
    if (const CustodyEntry* entry = ledger_.find_entry(id))
      ledger_.raise_event(*entry, EntryEvent::kSendAborted);
  }
}

void OutboundFlow::handle_contact_state(ContactState state) {
  const bool is_continued = state_ == ContactState::kBlind && state == ContactState::kOpen;
  state_ = state;
  credit_bytes_ = UINT64_MAX;
  work_count_ = 0;
  processed_work_count_.reset();
  blind_fragments_.clear();
  if (!is_continued) {
    queue_.discard_chunks();
    queue_.clear_candidates();
    document_.reset();
  }
  for (const TransferId& id : std::exchange(sent_ids_, {})) {
    CustodyEntry* entry = ledger_.find_entry(id);
    if (entry == nullptr) continue;
    PeerProgress& progress = entry->peers[peer_];
    progress.sent_manifest_revision = 0;
    progress.sent_in_blind_window.clear();
    // The receiver of a pull asks again for what it lacks, so nothing stays in doubt.
    if (entry->direction == Direction::kPull) progress.resolve_ranges(entry->get_payload_range());
    if (!progress.unconfirmed.empty()) progress.is_audit_due = true;
    if (progress.is_audit_due) ledger_.raise_event(*entry, EntryEvent::kAuditDue);
    ledger_.raise_event(*entry, EntryEvent::kSendAborted);
  }
}

BundleAddress OutboundFlow::allocate_address() {
  return {context_.self, peer_, context_.loop.get_wall_time(), static_cast<std::uint32_t>(++last_token_)};
}

std::optional<OutboundBundle> OutboundFlow::take_bundle() {
  if (document_) {
    EncodedBundle bundle = encode_document_bundle(allocate_address(), *std::exchange(document_, {}));
    return OutboundBundle{.bundle = std::move(bundle), .token = last_token_, .is_document = true};
  }
  if (processed_work_count_ && work_count_ - *processed_work_count_ >= kWorkWindow) return std::nullopt;
  if (const std::vector<Manifest> manifests = queue_.take_manifests(); !manifests.empty()) {
    count_work(manifests.size());
    EncodedBundle bundle = encode_document_bundle(
        allocate_address(), {DocumentType::kManifest, Buffer::copy_from(encode_tagged(manifests))});
    for (const Manifest& manifest : manifests) {
      outstanding_manifests_[last_token_].push_back(manifest.id);
      sent_ids_.insert(manifest.id);
    }
    return OutboundBundle{.bundle = std::move(bundle), .token = last_token_, .is_document = true};
  }
  const std::optional<Fragment> fragment = queue_.take_fragment(credit_bytes_);
  if (fragment) credit_bytes_ -= fragment->data.size();
  queue_.start_reads(credit_bytes_);
  if (fragment) return send_fragment(*fragment);
  if (credit_bytes_ < kMaximumSegmentBytes && queue_.has_payload_candidates()) {
    credit_timer_.arm_after(kCreditRequestInterval);
  }
  return std::nullopt;
}

OutboundBundle OutboundFlow::send_fragment(const Fragment& fragment) {
  EncodedBundle bundle =
      encode_fragment_bundle(allocate_address(), fragment, is_ltp_link_ ? CrcType::kCrc32c : CrcType::kNone);
  CustodyEntry& entry = *ledger_.find_entry(fragment.descriptor.id);
  const Range range = fragment.get_range();
  const bool is_blind = state_ == ContactState::kBlind;
  outstanding_fragments_[last_token_] = {entry.id, entry.payload_generation, range, is_blind,
                                         bundle.head.size()};
  outstanding_bytes_ += range.size();
  if (context_.is_orbital(context_.self)) lag_timer_.arm_after(kLagCheckInterval);
  count_work(1);
  sent_ids_.insert(entry.id);
  entry.activity_time = context_.loop.get_time();
  sent_observers_.notify_observers(entry, range);
  if (is_blind) entry.peers[peer_].sent_in_blind_window.add_range(range);

  const IntervalSet repair = entry.revoked.empty() ? IntervalSet() : entry.revoked & range;
  context_.counters.repair_bytes += repair.count_bytes();
  ledger_.record_trace(TraceEventType::kSentRepair, entry, peer_, repair);
  ledger_.record_trace(is_blind ? TraceEventType::kSentBlind : TraceEventType::kSent, entry, peer_,
                       range - repair);
  return {std::move(bundle), last_token_, queue_.find_backlog_bytes()};
}

CustodyEntry* OutboundFlow::find_entry(const SentFragment& sent) const {
  CustodyEntry* entry = ledger_.find_entry(sent.id);
  return entry != nullptr && entry->payload_generation == sent.payload_generation ? entry : nullptr;
}

void OutboundFlow::handle_partial_delivery(std::uint64_t token, const IntervalSet& bundle_ranges) {
  const auto outstanding = outstanding_fragments_.find(token);
  if (outstanding == outstanding_fragments_.end()) return;
  SentFragment& sent = outstanding->second;
  if (const CustodyEntry* entry = find_entry(sent); entry != nullptr && entry->descriptor) {
    sent.delivered =
        find_complete_segments(bundle_ranges, sent.head_bytes, sent.range, entry->descriptor->segment_bytes);
  }
}

void OutboundFlow::handle_outcome(std::uint64_t token, BundleOutcome outcome) {
  if (const auto manifests = outstanding_manifests_.extract(token)) {
    if (outcome == BundleOutcome::kDelivered || state_ == ContactState::kBlind) return;
    for (const TransferId& id : manifests.mapped()) {
      CustodyEntry* entry = ledger_.find_entry(id);
      if (entry == nullptr) continue;
      entry->peers[peer_].sent_manifest_revision = 0;
      ledger_.raise_event(*entry, EntryEvent::kSendAborted);
    }
  }
  const auto outstanding = outstanding_fragments_.extract(token);
  if (!outstanding) return;
  const SentFragment& sent = outstanding.mapped();
  OBT_CHECK(outstanding_bytes_ >= sent.range.size());
  outstanding_bytes_ -= sent.range.size();
  delivered_bytes_ += outcome == BundleOutcome::kDelivered ? sent.range.size() : sent.delivered.count_bytes();
  CustodyEntry* entry = find_entry(sent);
  if (entry == nullptr) return;
  PeerProgress& progress = entry->peers[peer_];
  // The signal can overtake the link report, and a signal covers a fragment whole.
  const IntervalSet unsignalled =
      progress.in_flight.contains_range(sent.range) ? sent.range : progress.in_flight & sent.range;
  progress.in_flight.remove_range(sent.range);
  sent_ids_.insert(sent.id);
  if (outcome != BundleOutcome::kLost) {
    progress.resolve_ranges(unsignalled);
    progress.unconfirmed |= unsignalled;
  }
  if (outcome == BundleOutcome::kUnknown || outcome == BundleOutcome::kProbablyLost) {
    (sent.is_blind || outcome == BundleOutcome::kProbablyLost ? progress.blind : progress.cut_off) |=
        unsignalled - sent.delivered;
    progress.is_audit_due = true;
    ledger_.raise_event(*entry, EntryEvent::kAuditDue);
    if (state_ == ContactState::kBlind) remember_blind_fragment(token, sent);
  }
  if (outcome != BundleOutcome::kDelivered) ledger_.raise_event(*entry, EntryEvent::kSendAborted);
}

// Merges adjacent fragments, so that a whole blind pass takes little memory.
void OutboundFlow::remember_blind_fragment(std::uint64_t token, SentFragment sent) {
  const auto previous = blind_fragments_.find(token - 1);
  if (previous != blind_fragments_.end() && previous->second.id == sent.id &&
      previous->second.payload_generation == sent.payload_generation &&
      previous->second.range.end == sent.range.begin && previous->second.range.size() < kBlindRecordBytes) {
    sent.range.begin = previous->second.range.begin;
    blind_fragments_.erase(previous);
  }
  blind_fragments_[token] = sent;
}

void OutboundFlow::handle_blind_loss(std::uint64_t end_token) {
  while (!blind_fragments_.empty() && blind_fragments_.begin()->first < end_token) {
    const SentFragment sent = blind_fragments_.extract(blind_fragments_.begin()).mapped();
    if (find_entry(sent) != nullptr) requeue_ranges(sent.id, sent.range);
  }
}

void OutboundFlow::handle_rejection(const Rejection& rejection) {
  CustodyEntry* entry = ledger_.find_entry(rejection.id);
  if (entry == nullptr || !entry->descriptor ||
      !are_tags_compatible(entry->payload_tag, rejection.payload_tag))
    return;
  const IntervalSet ranges = convert_to_ranges(rejection.segments, *entry->descriptor);
  entry->peers[peer_].in_flight -= ranges;
  queue_.defer_entry(rejection.id);
  requeue_ranges(rejection.id, ranges);
}

void OutboundFlow::requeue_ranges(const TransferId& id, const IntervalSet& ranges) {
  CustodyEntry* entry = ledger_.find_entry(id);
  if (entry == nullptr) return;
  entry->peers[peer_].resolve_ranges(ranges);
  ledger_.raise_event(*entry, EntryEvent::kSendAborted);
}

}  // namespace obt
