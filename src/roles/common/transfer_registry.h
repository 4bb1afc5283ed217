// Creates and revises the manifests that an orbital node signs.
#pragma once

#include "custody/ledger/claim_tracker.h"
#include "format/manifest/payload_secrets.h"
#include "roles/common/transfer_factory.h"
#include "roles/common/transfer_schedule.h"

namespace obt {

class TransferRegistry {
 public:
  TransferRegistry(NodeContext& context, PeerTable& peers, Ledger& ledger, ClaimTracker& claims,
                   StatusPublisher& statuses, TransferSchedule& schedule);

  Manifest create_manifest(Direction direction, const Submission& submission);
  // For PREFIX/*. No other transfer gets one of the maximum_pull_count ids that precede its own.
  Manifest create_prefix_manifest(const Submission& submission, std::uint64_t maximum_pull_count);
  // Signs the manifest and books the transfer. Other nodes learn of it only once it is durable.
  CustodyEntry& register_transfer(Manifest manifest, const std::string& idempotency_key);
  void revise_manifest(CustodyEntry& entry, const std::function<void(Manifest&)>& change);
  std::optional<PayloadSecret> unwrap_secret(const Manifest& request, const Content& content,
                                             const PayloadEncryption& encryption) const {
    return unwrap_pull_secret(request, content, encryption, context_.keys);
  }
  void move_to_end(CustodyEntry& entry);  // Gives it the next submission index.
  // Records a transfer that is refused, and so is in no stream.
  // Returns the id under which it is listed: see StatusPublisher::publish_refusal().
  TransferId record_refusal(const Manifest& manifest, Reason reason, DeadlineStatus deadline_status);
  void record_abandoning_token(CustodyEntry& entry, const std::string& token_name);  // The first one stays.

  ObserverList<const CustodyEntry&> registration_observers;

 private:
  void renew_signatures();
  void supersede_lost_revision(const Holding& holding);

  NodeContext& context_;
  Ledger& ledger_;
  StatusPublisher& statuses_;
  TransferSchedule& schedule_;
  TransferFactory factory_{context_};
  PushSealer sealer_{context_.keys, context_.random};
  std::optional<std::uint64_t> key_generation_;
  Signature key_fingerprint_;  // Of the key that signed the stored manifests.
};

}  // namespace obt
