#include "transfer/orbital/transfer_registry.h"

#include "store/node_records.h"

namespace obt {
namespace {

// Replaces every other revision, also one issued before a rollback and a clock step.
constexpr std::uint64_t kFinalRevision = std::uint64_t{1} << 48;
constexpr std::string_view kFingerprintRecord = "signing_key_fingerprint";

}  // namespace

TransferRegistry::TransferRegistry(CustodyAgent& agent, StatusPublisher& statuses, TransferSchedule& schedule)
    : agent_(agent),
      statuses_(statuses),
      schedule_(schedule),
      key_fingerprint_(read_node_record<Signature>(agent.context.store, kFingerprintRecord)) {
  // A payload whose record was lost belongs to no transfer.
  for (CustodyEntry* entry : agent_.ledger.list_entries(agent_.context.self)) {
    if (!entry->manifest) agent_.ledger.release_entry(*entry);
  }
  renew_signatures();
  agent_.peers.contact_observers.add_observer([this](NodeId, ContactState) { renew_signatures(); });
  agent_.claims.signal_observers.add_observer([this](NodeId, const CustodySignal&) { renew_signatures(); });
}

// The ground rejects a manifest whose key was retired or replaced, and the user may have deleted the source.
void TransferRegistry::renew_signatures() {
  const std::uint64_t generation = agent_.context.keys.get_generation();
  if (std::exchange(key_generation_, generation) == generation) return;
  // Ed25519 signatures are deterministic.
  const Signature fingerprint = agent_.context.keys.sign_message(as_bytes(kFingerprintRecord));
  if (std::exchange(key_fingerprint_, fingerprint) == fingerprint) return;
  for (CustodyEntry* entry : agent_.ledger.list_entries(agent_.context.self))
    revise_manifest(*entry, [](Manifest&) {});
  put_node_record(agent_.context.store, kFingerprintRecord, fingerprint);
}

Manifest TransferRegistry::create_manifest(Direction direction, const Submission& submission,
                                           const std::optional<TransferId>& earlier_id) {
  if (agent_.ledger.get_entries().size() >= kMaximumEntryCount) {
    throw Error(ErrorCode::kUnavailable, "this node has reached its limit of {} pending transfers",
                kMaximumEntryCount);
  }
  return factory_.create_manifest(agent_.context.self, direction, submission, earlier_id);
}

CustodyEntry& TransferRegistry::register_transfer(Manifest manifest, const std::string& idempotency_key) {
  sign_manifest(manifest, agent_.context.self, agent_.context.keys);
  CustodyEntry& entry = *agent_.ledger.ensure_entry(manifest.id, manifest.orbital_node, manifest.direction);
  entry.idempotency_key = idempotency_key;
  entry.is_submitted_since_boot = true;
  entry.submission_index = factory_.allocate_submission_index();

  agent_.ledger.merge_manifest(entry, manifest);
  schedule_.add_entry(entry);
  agent_.ledger.commit_manifest(entry);
  return entry;
}

void TransferRegistry::revise_manifest(CustodyEntry& entry, const std::function<void(Manifest&)>& change) {
  Manifest manifest = *entry.manifest;
  change(manifest);
  // The transfer's age keeps revisions ascending after a rollback.
  const std::uint64_t age_ms =
      subtract_saturating(to_dtn_time_ms(agent_.get_wall_time()), entry.id.creation_ms);
  manifest.revision = std::max(manifest.revision + 1, is_final(manifest.state) ? kFinalRevision : age_ms);
  sign_manifest(manifest, agent_.context.self, agent_.context.keys);
  agent_.ledger.merge_manifest(entry, manifest);
  // A final manifest must share a commit with the final status and the removal of the payload, and no other
  // node may learn of it before that commit.
  if (is_final(manifest.state)) return agent_.ledger.commit_manifest(entry);
  agent_.ledger.commit_changes([] {});
}

void TransferRegistry::record_refusal(const Manifest& manifest, Reason reason,
                                      DeadlineStatus deadline_status) {
  TransferStatus status = describe_manifest(manifest);
  status.state = TransferState::kRefused;
  status.reason = std::move(reason);
  status.deadline_status = deadline_status;
  statuses_.publish_final_status(std::move(status), agent_.get_wall_time());
}

}  // namespace obt
