#include "roles/orbital/push/push_intake.h"

#include "format/manifest/push_names.h"

namespace obt {
namespace {

constexpr Duration kStoragePollInterval = 20ms;
// How long a push waits for storage: for a recount of the inbox, and during a pass for releases.
constexpr Duration kStorageTimeout = 200ms;
constexpr Duration kStorageTimeoutInContact = 3s;
constexpr Duration kReleaseTimeout = 30s;     // While the node is freeing disk space.
constexpr Duration kDeletionTimeout = 3s;     // For the files of a preempted upload.
constexpr Duration kPreemptionTimeout = 10s;  // For its next request. Its client may have paused.
// An upload starts only with this much disk space, so that a small one needs no further request.
constexpr std::uint64_t kInitialDiskBytes = kMebibyte;
// The disk's free space does not show the uploads that try_begin_push() has started.
constexpr std::uint64_t kMinimumDiskBytesToBeginAhead = 16 * kMebibyte;
// Storage for this many further pushes takes precedence over stale ones that were sent blind.
constexpr std::uint64_t kReservedPushCount = 2;

std::uint64_t compute_required_bytes(const Content& content) {
  if (content.size_bytes > kMaximumPayloadBytes)
    return content.size_bytes;  // The limit applies to the file too.
  return std::max(content.payload_bytes, content.size_bytes / kMaximumAssumedRatio);
}

}  // namespace

PushIntake::PushIntake(NodeContext& context, const PeerTable& peers, StorageBudget& storage,
                       ChainWriter& chain, StatusPublisher& statuses, TransferSchedule& schedule,
                       TransferRegistry& registry, BaseCache& bases, StalePushes& stale_pushes)
    : context_(context),
      peers_(peers),
      storage_(storage),
      chain_(chain),
      statuses_(statuses),
      schedule_(schedule),
      registry_(registry),
      bases_(bases),
      stale_pushes_(stale_pushes) {}

Manifest PushIntake::create_manifest(const Submission& submission) {
  Manifest manifest = registry_.create_manifest(Direction::kPush, submission);
  validate_key_component(submission.stream);
  validate_key_component(submission.name);
  return manifest;
}

Content PushIntake::describe_upload(const Submission& submission, const Manifest& manifest) {
  const std::uint64_t size_bytes = submission.size_bytes.value_or(0);
  Content content{.size_bytes = size_bytes,
                  .is_directory = submission.is_directory,
                  .payload_bytes = is_admitted_by_payload(submission, manifest) ? 0 : size_bytes,
                  .segment_bytes = select_segment_bytes(context_, context_.self, Direction::kPush)};
  content.group_member = submission.group_member;
  return content;
}

void PushIntake::begin_push(const Submission& submission, const std::function<void(PushStart)>& callback) {
  Manifest manifest = create_manifest(submission);
  if (statuses_.reply_if_repeated(submission, callback)) return;
  manifest.content = describe_upload(submission, manifest);
  if (refuse_if_infeasible(manifest, callback)) return;
  const auto grant_callback = [=, this] { callback(start_upload(submission, manifest)); };
  request_storage({manifest, context_.get_time(), grant_callback, callback, submission,
                   std::min(manifest.content->payload_bytes, kInitialDiskBytes)});
}

PushIntake::Writer PushIntake::try_begin_push(const Submission& submission) {
  if (!storage_requests_.empty()) return nullptr;
  Manifest manifest = create_manifest(submission);
  manifest.content = describe_upload(submission, manifest);
  const std::uint64_t size_bytes = compute_required_bytes(*manifest.content);
  if (context_.store.get_available_disk_bytes() < kMinimumDiskBytesToBeginAhead ||
      !storage_.evict_until_free(size_bytes))
    return nullptr;
  storage_.set_upload_bytes(manifest.id, size_bytes);
  return start_upload(submission, std::move(manifest));
}

bool PushIntake::is_admitted_by_payload(const Submission& submission, const Manifest& manifest) {
  if (!context_.cluster.get_node(context_.self).uses_compression) return false;
  const std::uint64_t size_bytes = submission.size_bytes.value_or(0);
  if (submission.is_compressible) return true;
  if (!submission.may_compress || size_bytes > kMaximumPayloadBytes) return false;
  const std::uint64_t missing_bytes = subtract_saturating(size_bytes, storage_.get_obtainable_bytes());
  return (missing_bytes > 0 && missing_bytes > stale_pushes_.count_stale_bytes(submission)) ||
         schedule_.find_refusal_reason(manifest, size_bytes);
}

PushIntake::Writer PushIntake::start_upload(const Submission& submission, Manifest manifest) {
  std::optional<std::uint64_t> unreserved_bytes = submission.size_bytes;
  if (unreserved_bytes) *unreserved_bytes -= manifest.content->payload_bytes;
  std::optional<EncodingPlan> plan =
      bases_.begin_upload(manifest, {.stream_prefixes = submission.stream_prefixes}, unreserved_bytes);
  auto writer =
      std::make_shared<PushWriter>(context_.store.begin_ingest(manifest.get_descriptor()), *manifest.content,
                                   std::move(plan), /*is_reserved=*/unreserved_bytes == 0);
  uploads_[writer] = {submission, manifest};
  return writer;
}

void PushIntake::extend_push(const Writer& writer, std::uint64_t total_bytes,
                             const std::function<void(std::optional<TransferStatus>)>& callback) {
  Upload& upload = uploads_.at(writer);
  Manifest& manifest = upload.manifest;
  manifest.content->payload_bytes = total_bytes;
  manifest.content->size_bytes = upload.submission.size_bytes.value_or(writer->get_file_bytes());
  upload.projected_bytes = writer->project_payload_bytes(upload.submission.size_bytes.value_or(0));
  request_storage({manifest, context_.get_time(), [callback] { callback(std::nullopt); },
                   [this, writer, callback](const TransferStatus& status) {
                     cancel_push(writer);
                     callback(status);
                   },
                   upload.submission, writer->get_required_disk_bytes()});
}

void PushIntake::commit_push(const Writer& writer, const StatusCallback& callback) {
  for (const std::string& cause : {uploads_.at(writer).preemption_cause, writer->get_storage_error()}) {
    if (cause.empty()) continue;
    refuse_for_storage(uploads_.at(writer).manifest, cause, callback);
    return cancel_push(writer);
  }
  Upload upload = std::move(uploads_.extract(writer).mapped());
  const Submission& submission = upload.submission;
  Manifest& manifest = upload.manifest;
  const std::uint64_t required_bytes =
      subtract_saturating(storage_.get_used_bytes() - storage_.get_evictable_bytes() +
                              kReservedPushCount * writer->get_content().payload_bytes,
                          storage_.get_capacity_bytes());
  storage_.set_upload_bytes(manifest.id, 0);
  const std::optional<BaseFile> offered_base = std::exchange(*manifest.content, writer->get_content()).base;
  std::vector<IndexedBlock> index = writer->take_index();
  Manifest candidate = manifest;  // The archive needs longer for a checkpoint that becomes a base.
  candidate.content->can_be_base = !index.empty();
  if (statuses_.reply_if_repeated(submission, callback) || refuse_if_infeasible(candidate, callback))
    return bases_.release_transfer(manifest.id);

  stale_pushes_.abandon_stale_pushes(submission, required_bytes);  // In the same commit as the new push.
  bases_.commit_upload(manifest, std::move(index), offered_base, writer->get_saved_bytes());
  context_.counters.pushed_file_bytes += manifest.content->size_bytes;
  context_.counters.pushed_payload_bytes += manifest.content->payload_bytes;
  context_.store.adopt_payload(writer->get_payload());
  chain_.assign_position(manifest);
  CustodyEntry& entry = registry_.register_transfer(manifest, submission.idempotency_key);
  statuses_.reply_when_durable(entry.id, callback);
}

void PushIntake::cancel_push(const Writer& writer) {
  const auto upload = uploads_.extract(writer);
  if (!upload) return;
  if (!upload.mapped().preemption_cause.empty())
    preemption_end_time_ = context_.get_time() + kDeletionTimeout;
  storage_.set_upload_bytes(upload.mapped().manifest.id, 0);
  bases_.release_transfer(upload.mapped().manifest.id);
}

bool PushIntake::refuse_if_infeasible(const Manifest& manifest, const StatusCallback& callback) {
  // Before its upload, a file that may compress is known only to need one byte.
  const std::optional<std::string> reason = schedule_.find_refusal_reason(
      manifest, std::max<std::uint64_t>(manifest.content->payload_bytes, manifest.content->size_bytes > 0));
  if (!reason) return false;
  const TransferId id = registry_.record_refusal(manifest, {ReasonCode::kDeadlineInfeasible, *reason},
                                                 DeadlineStatus::kInfeasible);
  statuses_.reply_when_durable(id, callback);
  return true;
}

void PushIntake::refuse_for_storage(const Manifest& manifest, std::string cause,
                                    const StatusCallback& callback) {
  const TransferId id = registry_.record_refusal(manifest, {ReasonCode::kStorageExhausted, std::move(cause)},
                                                 DeadlineStatus::kNone);
  statuses_.reply_when_durable(id, callback);
}

void PushIntake::request_storage(StorageRequest request) {
  if (serve_storage_request(request)) return;
  request.awaits_removal = stale_pushes_.abandon_superseded_pushes(request.submission);
  storage_requests_.push_back(std::move(request));
  shortage_observers.notify_observers();
  storage_timer_.arm_after(kStoragePollInterval);
}

void PushIntake::serve_storage_requests() {
  for (StorageRequest& request : std::exchange(storage_requests_, {})) {
    if (!serve_storage_request(request)) storage_requests_.push_back(std::move(request));
  }
  if (!is_preemption_running()) storage_.set_preempted_bytes(0);
  if (!storage_requests_.empty() || is_preemption_running()) storage_timer_.arm_after(kStoragePollInterval);
}

// Stale pushes stay until the commit, so that a failed upload costs none of them. The upload may therefore
// exceed storage_bytes by their size. It is refused if the disk lacks that space.
bool PushIntake::reserve_stale_storage(const StorageRequest& request, std::uint64_t additional_bytes) {
  const std::uint64_t stale_bytes = stale_pushes_.count_stale_bytes(request.submission);
  const std::uint64_t total_bytes =
      storage_.get_used_bytes() - storage_.get_evictable_bytes() + additional_bytes;
  if (stale_bytes == 0 || total_bytes > storage_.get_capacity_bytes() + stale_bytes) return false;
  return total_bytes <= storage_.get_disk_capacity_bytes() &&
         storage_.evict_until_free(storage_.get_obtainable_bytes());
}

// Whether the projected payload would be refused even if it were the only upload.
bool PushIntake::is_likely_refused(const Upload& upload) {
  std::uint64_t limit_bytes =
      storage_.get_obtainable_bytes() + stale_pushes_.count_stale_bytes(upload.submission);
  for (const auto& [writer, other] : uploads_) limit_bytes += storage_.get_upload_bytes(other.manifest.id);
  return upload.projected_bytes > limit_bytes ||
         schedule_.find_refusal_reason(upload.manifest, upload.projected_bytes);
}

// No sample shows that the rest of a file will not compress, so an upload continues beyond a projection that
// does not fit, but only in storage that no other push needs.
void PushIntake::preempt_uploads(const StorageRequest& request, std::uint64_t additional_bytes) {
  std::vector<Upload*> candidates;
  std::uint64_t obtainable_bytes = storage_.get_obtainable_bytes();
  for (auto& [writer, upload] : uploads_) {
    if (!upload.preemption_cause.empty() || !is_likely_refused(upload)) continue;
    if (upload.manifest.id == request.manifest.id) return;
    candidates.push_back(&upload);
    obtainable_bytes += storage_.get_upload_bytes(upload.manifest.id);
  }
  if (additional_bytes > obtainable_bytes + stale_pushes_.count_stale_bytes(request.submission)) return;
  for (Upload* upload : candidates) {
    upload->preemption_cause = fmt::format(
        "not enough storage: another push needs it, and at its ratio so far this file takes "
        "payload_bytes={}, "
        "too many for storage_bytes={} or for its deadline",
        upload->projected_bytes, storage_.get_capacity_bytes());
    storage_.set_preempted_bytes(storage_.get_preempted_bytes() +
                                 storage_.get_upload_bytes(upload->manifest.id));
    storage_.set_upload_bytes(upload->manifest.id, 0);
  }
}

// A preempted upload frees its disk space only when its next request is refused.
bool PushIntake::is_preemption_running() const {
  return context_.get_time() < preemption_end_time_ || std::ranges::any_of(uploads_, [](const auto& item) {
           return !item.second.preemption_cause.empty();
         });
}

// Returns false if the request is to wait.
bool PushIntake::serve_storage_request(const StorageRequest& request) {
  const Manifest& manifest = request.manifest;
  for (const auto& [writer, upload] : uploads_) {
    if (upload.manifest.id != manifest.id || upload.preemption_cause.empty()) continue;
    refuse_for_storage(manifest, upload.preemption_cause, request.refusal_callback);
    return true;
  }
  const std::uint64_t size_bytes = compute_required_bytes(*manifest.content);
  const std::uint64_t reserved_bytes = storage_.get_upload_bytes(manifest.id);
  const std::uint64_t additional_bytes = subtract_saturating(size_bytes, reserved_bytes);
  const bool has_storage =
      size_bytes <= kMaximumPayloadBytes &&
      (storage_.evict_until_free(additional_bytes) || reserve_stale_storage(request, additional_bytes));
  if (has_storage && storage_.reclaim_disk_space(request.disk_bytes)) {
    storage_.set_upload_bytes(manifest.id, size_bytes);
    request.grant_callback();
    return true;
  }
  if (size_bytes <= kMaximumPayloadBytes) {
    preempt_uploads(request, additional_bytes);
    for (const auto& [writer, upload] : uploads_) {
      if (!upload.preemption_cause.empty() && context_.get_time() - request.start_time > kPreemptionTimeout)
        writer->interrupt_writing();
    }
    if (is_preemption_running() && context_.get_time() - request.start_time < kReleaseTimeout) return false;
  }
  const bool is_in_pass = !peers_.get_open_peers().empty() || !peers_.get_blind_peers().empty();
  const bool can_fit =
      has_storage || size_bytes <= std::min(storage_.get_capacity_bytes(), kMaximumPayloadBytes);
  Duration timeout = is_in_pass || request.awaits_removal ? kStorageTimeoutInContact : kStorageTimeout;
  if ((has_storage || request.awaits_removal) && storage_.get_releasing_bytes() > 0)
    timeout = kReleaseTimeout;
  if (can_fit && context_.get_time() - request.start_time < timeout) return false;
  refuse_for_storage(
      manifest,
      has_storage
          ? fmt::format("not enough storage: the disk of {} is full",
                        context_.cluster.get_node(context_.self).data_directory.string())
          : fmt::format("not enough storage: {}={} exceeds the {} bytes available of storage_bytes={}",
                        size_bytes == manifest.content->size_bytes ? "size_bytes" : "at least payload_bytes",
                        size_bytes,
                        std::min(storage_.get_obtainable_bytes() + reserved_bytes, kMaximumPayloadBytes),
                        storage_.get_capacity_bytes()),
      request.refusal_callback);
  return true;
}

}  // namespace obt
