// Admits pushes by storage and deadline, and appends them to their streams. See Engine for the methods.
#pragma once

#include <list>

#include "roles/common/transfer_registry.h"
#include "roles/orbital/bases/base_cache.h"
#include "roles/orbital/push/chain_writer.h"
#include "roles/orbital/push/stale_pushes.h"

namespace obt {

class PushIntake {
 public:
  using Writer = std::shared_ptr<PushWriter>;

  PushIntake(NodeContext& context, const PeerTable& peers, StorageBudget& storage, ChainWriter& chain,
             StatusPublisher& statuses, TransferSchedule& schedule, TransferRegistry& registry,
             BaseCache& bases, StalePushes& stale_pushes);

  void begin_push(const Submission& submission, const std::function<void(PushStart)>& callback);
  Writer try_begin_push(const Submission& submission);
  void extend_push(const Writer& writer, std::uint64_t total_bytes,
                   const std::function<void(std::optional<TransferStatus>)>& callback);
  void commit_push(const Writer& writer, const StatusCallback& callback);
  void cancel_push(const Writer& writer);

  ObserverList<> shortage_observers;  // A push has begun to wait for storage.

 private:
  struct Upload {
    Submission submission;
    Manifest manifest;
    std::uint64_t projected_bytes = 0;  // Of the payload, at the last request for storage.
    std::string preemption_cause;       // Unless it is empty, another push has taken the reservation.
  };

  struct StorageRequest {
    Manifest manifest;  // Its payload_bytes are to be reserved.
    MonotonicTime start_time;
    std::function<void()> grant_callback;
    StatusCallback refusal_callback;
    Submission submission;
    std::uint64_t disk_bytes = 0;  // They must be free on the disk itself.
    bool awaits_removal = false;   // Of the payloads of superseded pushes.
  };

  Manifest create_manifest(const Submission& submission);
  Content describe_upload(const Submission& submission, const Manifest& manifest);
  bool is_admitted_by_payload(const Submission& submission, const Manifest& manifest);
  void refuse_for_storage(const Manifest& manifest, std::string cause, const StatusCallback& callback);
  Writer start_upload(const Submission& submission, Manifest manifest);
  bool refuse_if_infeasible(const Manifest& manifest, const StatusCallback& callback);
  void request_storage(StorageRequest request);
  void serve_storage_requests();
  bool serve_storage_request(const StorageRequest& request);
  bool is_likely_refused(const Upload& upload);
  void preempt_uploads(const StorageRequest& request, std::uint64_t additional_bytes);
  bool is_preemption_running() const;
  bool reserve_stale_storage(const StorageRequest& request, std::uint64_t additional_bytes);

  NodeContext& context_;
  const PeerTable& peers_;
  StorageBudget& storage_;
  ChainWriter& chain_;
  StatusPublisher& statuses_;
  TransferSchedule& schedule_;
  TransferRegistry& registry_;
  BaseCache& bases_;
  StalePushes& stale_pushes_;
  std::map<Writer, Upload> uploads_;
  std::list<StorageRequest> storage_requests_;
  MonotonicTime preemption_end_time_;  // By then the files of the ended preempted uploads are deleted.
  Timer storage_timer_{context_.loop, [this] { serve_storage_requests(); }};
};

}  // namespace obt
