#include "custody/ledger/bundle_receiver.h"

#include "custody/ledger/custody_policy.h"

namespace obt {
namespace {

// How far pending bytes may exceed the credit that the node grants. Only blind or misbehaving senders reach
// it.
constexpr std::uint64_t kPendingBytesMargin = 256 * kMebibyte;
constexpr std::size_t kMaximumUnverifiedManifests = 65'536;
constexpr std::size_t kTargetUnverifiedManifests = 1024;
// These bound what peers can make a ground node allocate, while no orbital node can exclude another.
constexpr std::size_t kSharedEntryCount = 2 * kMaximumEntryCount;
constexpr std::size_t kGuaranteedEntryCount = 4096;

}  // namespace

BundleReceiver::BundleReceiver(NodeContext& context, const LinkLayer& link, MessageRouter& router,
                               Ledger& ledger, SignalSender& signals)
    : context_(context), link_(link), router_(router), ledger_(ledger), signals_(signals) {
  router_.add_handler<StatusRequest>([this](const MessageOrigin& origin, const StatusRequest& request) {
    if (request.work_count == 0) return signals_.send_status(origin.node);
    unconfirmed_work_counts_[origin.node] = request.work_count;
    confirm_work(origin.node);
  });
  router_.add_handler<ManifestList>([this](const MessageOrigin& origin, const ManifestList& list) {
    receive_manifests(origin.node, list.manifests, [] {});
  });
}

void BundleReceiver::handle_bundle(NodeId peer, const Buffer& bundle) {
  try {
    std::variant<Fragment, Document> content = decode_transfer_bundle(bundle);
    if (Fragment* fragment = std::get_if<Fragment>(&content)) {
      handle_fragment(peer, std::move(*fragment));
    } else {
      handle_document(peer, std::get<Document>(content));
    }
  } catch (const Error&) {
    ++context_.counters.invalid_messages;
  }
}

void BundleReceiver::handle_partial_bundle(NodeId peer, const PartialBundle& bundle) {
  for (Fragment& fragment : decode_partial_bundle(bundle)) handle_fragment(peer, std::move(fragment));
}

std::size_t BundleReceiver::count_active_senders(NodeId peer) const {
  return push_senders_.count_senders(peer, context_.loop.get_time());
}

bool BundleReceiver::has_room_for_entry(NodeId orbital_node) const {
  return ledger_.get_entries().size() < kSharedEntryCount ||
         ledger_.count_entries(orbital_node) < kGuaranteedEntryCount;
}

// An orbital node sends only its own transfers, toward the archive, and receives only its own.
bool BundleReceiver::is_valid_hop(NodeId peer, NodeId orbital_node, bool is_toward_orbit) const {
  if (context_.is_orbital(peer)) return peer == orbital_node && !is_toward_orbit;
  if (context_.is_orbital(context_.self)) return context_.self == orbital_node && is_toward_orbit;
  return context_.is_orbital(orbital_node) &&
         (!is_toward_orbit || (context_.is_gateway(peer) && context_.is_station(context_.self)));
}

void BundleReceiver::handle_document(NodeId peer, const Document& document) {
  if (document.type == DocumentType::kPlan) {
    plan_observers.notify_observers(peer, document.data.get_view());
  } else if (document.type == DocumentType::kManifest) {
    receive_manifests(peer, decode_tagged<std::vector<Manifest>>(document.data.get_view()), [] {});
  }
}

void BundleReceiver::handle_fragment(NodeId peer, Fragment fragment) {
  const PayloadDescriptor descriptor = fragment.descriptor;
  const Range range = fragment.get_range();
  const PayloadTag tag = fragment.payload_tag;
  if (!is_valid_hop(peer, descriptor.orbital_node, descriptor.direction == Direction::kPull)) {
    ++context_.counters.invalid_messages;
    return;
  }
  if (descriptor.direction == Direction::kPush) push_senders_.record_activity(peer, context_.loop.get_time());
  CustodyEntry* entry = ledger_.find_entry(descriptor.id);
  if (entry == nullptr && context_.policy->is_released(descriptor.id)) {
    signals_.schedule_signal(peer, descriptor.id);
    return;
  }
  const bool is_acceptable = entry == nullptr ? has_room_for_entry(descriptor.orbital_node)
                                              : !entry->is_closed() &&
                                                    entry->descriptor.value_or(descriptor) == descriptor &&
                                                    are_tags_compatible(entry->payload_tag, tag);
  const bool is_admitted =
      is_acceptable &&
      context_.store.get_pending_bytes() < link_.get_receive_window_bytes() + kPendingBytesMargin &&
      context_.policy->admit_fragment(peer, descriptor, range);
  entry = is_admitted ? ledger_.ensure_entry(descriptor.id, descriptor.orbital_node, descriptor.direction)
                      : nullptr;
  if (entry == nullptr) {
    reject_fragment(peer, descriptor, tag, range);
    return;
  }
  if (ledger_.get_held_ranges(*entry).contains_range(range))
    context_.counters.duplicate_bytes += range.size();
  entry->descriptor = descriptor;
  if (entry->payload_tag == 0) entry->payload_tag = tag;
  entry->receiving.add_range(range);
  entry->peers.try_emplace(peer);
  context_.store.write_fragment(std::move(fragment), std::bind_front(&BundleReceiver::handle_write_outcome,
                                                                     this, peer, descriptor, tag, range));
}

void BundleReceiver::handle_write_outcome(NodeId peer, const PayloadDescriptor& descriptor, PayloadTag tag,
                                          Range range, WriteOutcome outcome) {
  signals_.schedule_signal(peer, descriptor.id);
  CustodyEntry* entry = ledger_.find_entry(descriptor.id);
  if (entry == nullptr) return;
  entry->receiving.remove_range(range);
  // A write that overlaps a failed one fails too, although the rest of it may be durable.
  ledger_.record_trace(TraceEventType::kStored, *entry, peer,
                       outcome == WriteOutcome::kDurable ? range : range & ledger_.get_held_ranges(*entry));
  ledger_.raise_event(*entry, EntryEvent::kRangesStored);
  if (outcome != WriteOutcome::kDurable) {
    ledger_.raise_event(*entry, EntryEvent::kRangesDropped);
    if (outcome == WriteOutcome::kCorrupt) context_.counters.corrupt_bytes += range.size();
    reject_fragment(peer, descriptor, tag, range);
    return;
  }
  entry->activity_time = context_.loop.get_time();
  context_.counters.stored_bytes += range.size();
  stored_observers.notify_observers(peer, *entry, range);
}

void BundleReceiver::reject_fragment(NodeId peer, const PayloadDescriptor& descriptor, PayloadTag tag,
                                     Range range) {
  ++context_.counters.rejected_fragments;
  router_.send_message(peer, Rejection{descriptor.id, convert_to_segments(range, descriptor), tag},
                       kPiggybackDelay);
}

bool BundleReceiver::is_authorized_manifest(const Manifest& manifest) const {
  try {
    validate_manifest(manifest);
  } catch (const Error&) {
    return false;
  }
  if (manifest.direction == Direction::kPush)
    return manifest.signer == manifest.orbital_node && manifest.content;
  return manifest.signer == manifest.orbital_node || context_.is_gateway(manifest.signer);
}

void BundleReceiver::receive_manifests(NodeId peer, std::vector<Manifest> manifests,
                                       std::function<void()> callback) {
  if (unverified_manifest_counts_[peer] + manifests.size() > kMaximumUnverifiedManifests) return;
  const std::size_t manifest_count = manifests.size();
  unverified_manifest_counts_[peer] += manifest_count;
  std::erase_if(manifests, [&](const Manifest& manifest) {
    return !is_authorized_manifest(manifest) ||
           !is_valid_hop(peer, manifest.orbital_node, is_pull_reply(manifest));
  });
  std::vector<PayloadDescriptor> transfers;
  transfers.reserve(manifests.size());
  for (const Manifest& manifest : manifests)
    transfers.push_back({manifest.id, manifest.orbital_node, manifest.direction});
  const auto valid = std::make_shared<std::vector<Manifest>>(std::move(manifests));
  context_.loop.submit_work(
      WorkLane::kWrite,
      [valid, &keys = context_.keys, is_relayed = !context_.is_orbital(peer)] {
        std::erase_if(*valid, [&](const Manifest& manifest) {
          // A node that has lost its disk cannot sign again what ground nodes took in before a key rotation.
          const bool may_be_old = is_relayed && manifest.signer == manifest.orbital_node;
          return !verify_manifest_signature(manifest, keys,
                                            may_be_old ? RetiredKeys::kAccepted : RetiredKeys::kRejected);
        });
      },
      [this, peer, valid, manifest_count, transfers = std::move(transfers),
       callback = std::move(callback)](const std::optional<Error>& error) {
        if (error) valid->clear();
        unverified_manifest_counts_[peer] -= manifest_count;
        context_.counters.invalid_messages += manifest_count - valid->size();
        for (const Manifest& manifest : *valid) accept_manifest(peer, manifest);
        for (const PayloadDescriptor& transfer : transfers) {
          if (valid->size() < transfers.size() && std::ranges::count(*valid, transfer.id, &Manifest::id) == 0)
            handle_invalid_signature(peer, transfer);
        }
        confirm_work(peer);
        callback();
      });
}

// Manifests can arrive faster than their signatures are verified, so the sender's window must cover that too.
void BundleReceiver::confirm_work(NodeId peer) {
  if (unverified_manifest_counts_[peer] > kTargetUnverifiedManifests) return;
  if (const auto count = unconfirmed_work_counts_.extract(peer)) signals_.send_status(peer, count.mapped());
}

// A gateway lists such a push even if none of its data has arrived, so that no later push overtakes it.
void BundleReceiver::handle_invalid_signature(NodeId peer, const PayloadDescriptor& transfer) {
  CustodyEntry* entry = ledger_.find_entry(transfer.id);
  if (entry == nullptr && transfer.direction == Direction::kPush && context_.is_gateway(context_.self) &&
      !context_.policy->is_released(transfer.id) && has_room_for_entry(transfer.orbital_node)) {
    entry = ledger_.ensure_entry(transfer.id, transfer.orbital_node, transfer.direction);
    if (entry != nullptr) entry->peers.try_emplace(peer);
  }
  if (entry != nullptr && !entry->manifest) context_.listener->handle_invalid_signature(peer, *entry);
}

void BundleReceiver::accept_manifest(NodeId peer, const Manifest& manifest) {
  if (context_.policy->defer_manifest(peer, manifest)) return;
  if (!is_pull_reply(manifest)) signals_.schedule_signal(peer, manifest.id);
  if (ledger_.find_entry(manifest.id) == nullptr) {
    if (context_.policy->is_released(manifest.id) || !has_room_for_entry(manifest.orbital_node)) return;
  }
  if (!context_.policy->admit_manifest(manifest)) return;
  CustodyEntry* entry = ledger_.ensure_entry(manifest.id, manifest.orbital_node, manifest.direction);
  if (entry == nullptr) return;
  entry->peers.try_emplace(peer);
  if (is_pull_reply(manifest)) {
    reply_observers.notify_observers(*entry, manifest);
  } else {
    ledger_.merge_manifest(*entry, manifest);
  }
}

}  // namespace obt
