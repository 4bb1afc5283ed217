#include "push/sink/base_tracker.h"

#include <spdlog/spdlog.h>

#include "publication/base_pins.h"

namespace obt {
namespace {

constexpr ProblemKind kBaseMissing{"base_missing", Severity::kCritical};
constexpr ProblemKind kPinReleaseFailed{"pin_release_failed", Severity::kWarning};
constexpr Duration kWaitLifetime = 5s;  // Longer than the publisher's retry interval.
constexpr Duration kReleaseRetryDelay = 5s;

std::string describe_base(const Manifest& manifest) {
  const BaseFile& base = *manifest.content->base;
  return fmt::format("its base, sequence {} (sha256={})", base.sequence, format_hex(base.sha256));
}

}  // namespace

BaseTracker::BaseTracker(NodeContext& context, const PeerTable& peers, MessageRouter& router, Ledger& ledger,
                         StatusPublisher& statuses, FailureDetector& failures,
                         DecommissionList& decommissions, std::shared_ptr<ObjectStore> store)
    : context_(context),
      peers_(peers),
      router_(router),
      ledger_(ledger),
      statuses_(statuses),
      failures_(failures),
      decommissions_(decommissions),
      store_(std::move(store)) {
  router_.add_handler<BaseLoss>(std::bind_front(&BaseTracker::handle_loss, this));
  ledger_.release_observers.add_observer([this](const CustodyEntry& entry) { end_wait(entry.id); });
}

void BaseTracker::handle_missing_base(CustodyEntry& entry) {
  wait_expiries_[entry.id] = context_.get_time() + kWaitLifetime;
  expiry_timer_.arm_after(kWaitLifetime);
  statuses_.schedule_update(entry.id);
  context_.problems.report_problem(
      kBaseMissing, {to_string(entry.id), entry.orbital_node,
                     fmt::format("the store has lost {}", describe_base(*entry.manifest)),
                     "wait for the node to send it again, or copy the file back to its path in objects/",
                     to_string(entry.id)});
  if (decommissions_.is_decommissioned(entry.orbital_node)) return fail_push(entry);
  send_requests(entry.orbital_node);
}

// They are not posted, because a stale one would make the node send a base that has arrived.
void BaseTracker::send_requests(NodeId orbital_node) {
  for (const auto& [id, expiry] : wait_expiries_) {
    const Manifest& manifest = *ledger_.find_entry(id)->manifest;
    if (manifest.orbital_node == orbital_node)
      router_.send_message(orbital_node,
                           BaseRequest{id, manifest.stream, *manifest.content->base, manifest.priority});
  }
}

std::optional<Reason> BaseTracker::find_wait_reason(const CustodyEntry& entry) const {
  if (!wait_expiries_.contains(entry.id)) return std::nullopt;
  return Reason{ReasonCode::kWaitingForBase,
                fmt::format("waiting for {} to resend {}", context_.get_name(entry.orbital_node),
                            describe_base(*entry.manifest))};
}

void BaseTracker::handle_loss(const MessageOrigin& origin, const BaseLoss& loss) {
  CustodyEntry* entry = ledger_.find_entry(loss.id);
  if (wait_expiries_.contains(loss.id) && entry->orbital_node == origin.node) fail_push(*entry);
}

// The publisher still looks for the base, so the push completes if that returns.
void BaseTracker::fail_push(CustodyEntry& entry) {
  if (failures_.find_failure(entry.id)) return;
  failures_.record_permanent_failure(
      entry, {ReasonCode::kBaseLost,
              fmt::format("both the store and {} have lost {}; copy that file back to its path in objects/, "
                          "or push this file again",
                          context_.get_name(entry.orbital_node), describe_base(*entry.manifest))});
}

void BaseTracker::end_wait(TransferId id) {
  if (wait_expiries_.erase(id) > 0) context_.problems.clear_problem(kBaseMissing, to_string(id));
}

void BaseTracker::expire_waits() {
  for (const auto& [id, expiry] : std::map(wait_expiries_)) {
    if (expiry > context_.get_time()) {
      expiry_timer_.arm_at(expiry);
    } else {
      end_wait(id);
      statuses_.schedule_update(id);
    }
  }
}

// Every earlier push of the stream is final, so only later ones can need a pin.
void BaseTracker::handle_outcome(const PublicationOutcome& outcome) {
  const std::optional<Content>& content = outcome.manifest.content;
  const std::uint64_t oldest_sequence =
      content ? std::min(content->oldest_base_sequence, outcome.sequence) : 0;
  const bool must_retain = may_follow_lost_pushes(outcome);
  if (oldest_sequence <= 1 && !must_retain) return;
  PinChange& change = pin_changes_[{outcome.node_name, outcome.manifest.stream}];
  change.oldest_base_sequence = oldest_sequence;
  if (must_retain) change.retained_end_sequence = outcome.sequence;
  release_timer_.arm_after(0s);
}

// A delta that its node has lost with its disk may still turn up at a silent ground node, and be recovered.
bool BaseTracker::may_follow_lost_pushes(const PublicationOutcome& outcome) const {
  if (outcome.sequence <= 1 || outcome.manifest.position.index != 1) return false;
  return !outcome.manifest.predecessor ||
         !std::ranges::all_of(peers_.list_other_ground_nodes(),
                              [this](NodeId node) { return peers_.is_open(node); });
}

// The streams take turns, so that one that fails delays no other for long.
void BaseTracker::release_pins() {
  if (pin_changes_.empty() || std::exchange(is_releasing_, true)) return;
  auto next = pin_changes_.upper_bound(last_released_stream_);
  if (next == pin_changes_.end()) next = pin_changes_.begin();
  last_released_stream_ = next->first;
  const PinChange change = next->second;
  const BasePins pins(*store_, "objects/" + next->first.first, next->first.second);
  const auto apply_change = [pins, change] {
    if (change.retained_end_sequence > 0) pins.retain_pins_before(change.retained_end_sequence);
    pins.remove_pins_before(change.oldest_base_sequence);
  };
  context_.loop.submit_work(WorkLane::kRequest, apply_change,
                            std::bind_front(&BaseTracker::finish_release, this, change));
}

void BaseTracker::finish_release(const PinChange& change, const std::optional<Error>& error) {
  const std::string subject = last_released_stream_.first + "/" + last_released_stream_.second;
  is_releasing_ = false;
  release_timer_.arm_after(error ? kReleaseRetryDelay : 0s);
  if (error) {
    return context_.problems.report_problem(
        kPinReleaseFailed,
        {.subject = subject, .message = error->what(), .remedy = "make bases/ in the store writable"});
  }
  context_.problems.clear_problem(kPinReleaseFailed, subject);
  if (pin_changes_.at(last_released_stream_) == change) pin_changes_.erase(last_released_stream_);
}

}  // namespace obt
