#include "roles/common/transfer_registry.h"

#include "custody/ledger/bundle_receiver.h"
#include "custody/store/node_records.h"

namespace obt {
namespace {

// Replaces every other revision, also one issued before a rollback and a clock step.
constexpr std::uint64_t kFinalRevision = std::uint64_t{1} << 48;
constexpr std::string_view kFingerprintRecord = "signing_key_fingerprint";

}  // namespace

TransferRegistry::TransferRegistry(NodeContext& context, PeerTable& peers, Ledger& ledger,
                                   ClaimTracker& claims, StatusPublisher& statuses,
                                   TransferSchedule& schedule)
    : context_(context),
      ledger_(ledger),
      statuses_(statuses),
      schedule_(schedule),
      key_fingerprint_(read_node_record<Signature>(context.store, kFingerprintRecord)) {
  // A payload whose record was lost belongs to no transfer.
  for (CustodyEntry* entry : ledger_.list_entries(context_.self)) {
    if (!entry->manifest) ledger_.release_entry(*entry);
  }
  renew_signatures();
  peers.contact_observers.add_observer([this](NodeId, ContactState) { renew_signatures(); });
  claims.signal_observers.add_observer([this](NodeId, const CustodySignal& signal) {
    renew_signatures();
    for (const Holding& holding : signal.holdings) supersede_lost_revision(holding);
  });
}

// After a rollback, the ground may hold a higher revision of a pull's request, which names another payload or
// priority.
void TransferRegistry::supersede_lost_revision(const Holding& holding) {
  CustodyEntry* entry = ledger_.find_entry(holding.id);
  if (entry != nullptr && entry->direction == Direction::kPull && entry->manifest &&
      holding.manifest_revision > entry->manifest->revision && holding.manifest_revision < kFinalRevision - 1)
    revise_manifest(*entry, [&](Manifest& manifest) { manifest.revision = holding.manifest_revision; });
}

// The ground rejects a manifest whose key was retired or replaced, and the user may have deleted the source.
void TransferRegistry::renew_signatures() {
  const std::uint64_t generation = context_.keys.get_generation();
  if (std::exchange(key_generation_, generation) == generation) return;
  // Ed25519 signatures are deterministic.
  const Signature fingerprint = context_.keys.sign_message(as_bytes(kFingerprintRecord));
  const bool has_new_key = std::exchange(key_fingerprint_, fingerprint) != fingerprint;
  for (CustodyEntry* entry : ledger_.list_entries(context_.self)) {
    if (entry->payload_secret && sealer_.is_outdated(*entry->manifest)) {
      revise_manifest(*entry, [&](Manifest& push) { sealer_.reseal_push(push, *entry->payload_secret); });
    } else if (has_new_key) {
      revise_manifest(*entry, [](Manifest&) {});
    }
  }
  if (has_new_key) put_node_record(context_.store, kFingerprintRecord, fingerprint);
}

Manifest TransferRegistry::create_manifest(Direction direction, const Submission& submission) {
  if (ledger_.get_entries().size() >= kMaximumEntryCount) {
    throw Error(ErrorCode::kUnavailable, "this node has reached its limit of {} pending transfers",
                kMaximumEntryCount);
  }
  if (direction == Direction::kPush && !context_.keys.find_payload_public_key()) {
    throw Error(
        ErrorCode::kUnavailable,
        "this node does not know the archive's payload key, and sends no plaintext. It gets that key with "
        "the fleet document in its next contact; if there is none, run `obt keygen` and `obt fleet apply`");
  }
  return factory_.create_manifest(context_.self, direction, submission);
}

Manifest TransferRegistry::create_prefix_manifest(const Submission& submission,
                                                  std::uint64_t maximum_pull_count) {
  Manifest manifest = factory_.create_data_set_manifest(context_.self, submission, maximum_pull_count);
  manifest.id.nonce += maximum_pull_count;
  manifest.name += '*';
  return manifest;
}

CustodyEntry& TransferRegistry::register_transfer(Manifest manifest, const std::string& idempotency_key) {
  CustodyEntry& entry = *ledger_.ensure_entry(manifest.id, manifest.orbital_node, manifest.direction);
  if (manifest.direction == Direction::kPush) entry.payload_secret = sealer_.seal_push(manifest);
  sign_manifest(manifest, context_.self, context_.keys);
  entry.idempotency_key = idempotency_key;
  entry.submission_index = factory_.allocate_submission_index();

  ledger_.merge_manifest(entry, manifest);
  schedule_.add_entry(entry);
  registration_observers.notify_observers(entry);
  ledger_.commit_manifest(entry);
  return entry;
}

void TransferRegistry::record_abandoning_token(CustodyEntry& entry, const std::string& token_name) {
  if (!token_name.empty() && entry.manifest->outcome.abandoned_by.empty())
    revise_manifest(entry, [&](Manifest& manifest) { manifest.outcome.abandoned_by = token_name; });
}

void TransferRegistry::revise_manifest(CustodyEntry& entry, const std::function<void(Manifest&)>& change) {
  Manifest manifest = *entry.manifest;
  change(manifest);
  // The transfer's age keeps revisions ascending after a rollback.
  const std::uint64_t age_ms =
      subtract_saturating(to_dtn_time_ms(context_.get_wall_time()), entry.id.creation_ms);
  manifest.revision =
      std::max(manifest.revision + 1, is_final(manifest.outcome.state) ? kFinalRevision : age_ms);
  sign_manifest(manifest, context_.self, context_.keys);
  ledger_.merge_manifest(entry, manifest);
  // A final manifest must share a commit with the final status and the removal of the payload, and no other
  // node may learn of it before that commit.
  if (is_final(manifest.outcome.state)) return ledger_.commit_manifest(entry);
  ledger_.commit_changes([] {});
}

void TransferRegistry::move_to_end(CustodyEntry& entry) {
  entry.submission_index = factory_.allocate_submission_index();
  ledger_.save_entry(entry);
}

TransferId TransferRegistry::record_refusal(const Manifest& manifest, Reason reason,
                                            DeadlineStatus deadline_status) {
  TransferStatus status = describe_manifest(manifest);
  if (status.content) {  // A refusal passes through a station without encryption.
    status.content->slice_states.clear();
    status.content->member_checksums.clear();
  }
  status.state = TransferState::kRefused;
  status.reason = std::move(reason);
  status.deadline_status = deadline_status;
  return statuses_.publish_refusal(std::move(status));
}

}  // namespace obt
