// The part of StreamPublisher that turns payloads into staged objects.
#include <spdlog/spdlog.h>

#include "archive/publication/stream_publisher.h"
#include "base/config/removed_node.h"

namespace obt {
namespace {

// Small files are staged concurrently to overlap their syncs. A large file has the disk to itself.
constexpr std::size_t kMaximumStagingTasks = 12;
constexpr std::uint64_t kMaximumStagingBytes = 32 * kMebibyte;
// Decoding a block of a text shard takes one core for seconds, so more compressed files run at once.
constexpr std::uint64_t kDecodedBytesDivisor = 8;

// What occupies a path may be the only copy of a published file whose record is lost.
Error append_remedy(const Error& error, bool is_inbox) {
  if (error.get_code() != ErrorCode::kAlreadyExists) return error;
  return {error.get_code(), "{}: move it elsewhere{}", error.what(),
          is_inbox ? "" : ", or if it is a published file, keep it and run `obt archive accept`"};
}

}  // namespace

std::uint64_t estimate_staging_bytes(const Content& content, bool can_link) {
  if (content.can_be_base) return 2 * content.size_bytes;
  return can_link && content.compression == Compression::kNone && !content.is_directory ? 0
                                                                                        : content.size_bytes;
}

std::optional<TransferId> StreamPublisher::find_head(const TransferId& id) const {
  const StreamEntry* first = order_.find_first();
  if (first == nullptr || transfers_.at(id).is_superseded || is_to_be_abandoned(first->id))
    return std::nullopt;
  return transfers_.at(first->id).manifest.content ? std::optional(first->id) : std::nullopt;
}

void StreamPublisher::notify_progress(const TransferId& id) {
  Transfer& transfer = transfers_.at(id);
  if (!can_stage(transfer)) {
    if (!transfer.task || transfer.object) return;
    reset_staging(transfer);  // Ranges were dropped, and the task's hard link would prevent their repair.
  }
  if (transfer.is_superseded) recoverable_ids_.insert(id);
  request_update_();
}

void StreamPublisher::set_source(const TransferId& id, StagingSource source) {
  Transfer& transfer = transfers_.at(id);
  if (transfer.task && is_source_complete(transfer)) return;
  reset_staging(transfer);
  transfer.source = std::move(source);
  transfer.is_failed = false;
  notify_progress(id);
}

bool StreamPublisher::is_source_complete(const Transfer& transfer) const {
  return !std::holds_alternative<TransferId>(transfer.source) ||
         context_.environment.store.has_whole_payload(transfer.manifest.get_descriptor());
}

bool StreamPublisher::can_stage(const Transfer& transfer) const {
  if (!transfer.manifest.content || transfer.is_failed) return false;
  if (is_source_complete(transfer)) return true;
  // Any other payload becomes its file by a hard link, once it is complete.
  return (context_.object_store.is_remote() || transfer.manifest.encryption ||
          transfer.manifest.content->compression == Compression::kBlocks) &&
         context_.environment.store.get_durable_ranges(transfer.manifest.id).count_bytes() >=
             kMinimumPartBytes;
}

// Returns whether the transfer's successor may be staged too.
bool StreamPublisher::advance_staging(Transfer& transfer, std::uint64_t sequence, StagingLoad& load) {
  if (transfer.staged_sequence != sequence) reset_staging(transfer);
  if (transfer.object) return true;
  // No retry can succeed before the payload is whole, so the error would outlive its cause.
  if (transfer.staging_error && !transfer.task && !is_source_complete(transfer) &&
      transfer.retry_time <= context_.environment.loop.get_time())
    set_staging_error(transfer, std::nullopt);
  if (!can_stage(transfer)) return false;
  if (transfer.retry_time > context_.environment.loop.get_time()) {
    retry_timer_.arm_at(*transfer.retry_time);
    return false;
  }
  const Manifest& manifest = transfer.manifest;
  if (!transfer.task) {
    transfer.staged_sequence = sequence;
    const StagingTarget target{
        format_decided_key(node_.name, manifest, sequence),
        context_.is_inbox ? "inbox"
                          : "objects/" + get_configured_name(context_.environment.cluster.get_node(node_.id)),
        sequence, load.unreserved_bytes};
    transfer.task = std::make_shared<StagingTask>(
        context_, target, manifest, transfer.source,
        std::bind_front(&StreamPublisher::handle_staging_result, this, manifest.id),
        [this, id = manifest.id](const std::optional<Error>& error) {
          if (!error || !blocking_id_ || !order_.is_before(*blocking_id_, id))
            set_staging_error(transfers_.at(id), error);
        });
  }
  if (!load.has_unwritten_file || transfer.is_superseded) transfer.task->allow_base_retention();
  transfer.task->start_jobs();
  load.has_unwritten_file |= !transfer.task->has_written_all_bytes();
  ++load.task_count;
  if (!transfer.task->is_batched()) ++load.unbatched_task_count;
  // An inbox has reserved the space of its pulls.
  if (!context_.is_inbox && !transfer.task->has_reserved_space())
    load.unreserved_bytes += estimate_staging_bytes(*manifest.content, /*can_link=*/false);
  load.has_complete_file |= is_source_complete(transfer);
  load.size_bytes += manifest.content->size_bytes /
                     (manifest.content->compression == Compression::kBlocks ? kDecodedBytesDivisor : 1);
  return is_source_complete(transfer) && load.unbatched_task_count < kMaximumStagingTasks &&
         load.size_bytes < kMaximumStagingBytes;
}

// Returns nullopt until the comparison ends. Its callback may outlive this stream.
std::optional<bool> StreamPublisher::compare_with_reserved_file(Transfer& transfer, std::uint64_t sequence) {
  if (transfer.compared_sequence == sequence) return transfer.is_reserved_file;
  // The backoff after a failed upload can last minutes, and must not delay an abandonment.
  if (transfer.comparison_retry_time > context_.environment.loop.get_time()) {
    retry_timer_.arm_at(*transfer.comparison_retry_time);
    return std::nullopt;
  }
  transfer.compared_sequence = sequence;
  transfer.is_reserved_file.reset();
  const Manifest& manifest = transfer.manifest;
  const ObjectDescriptor descriptor{format_decided_key(node_.name, manifest, sequence),
                                    manifest.content->sha256, manifest.content->is_directory};
  const auto is_same_file = std::make_shared<bool>();
  context_.environment.loop.submit_work(
      WorkLane::kArchive,
      [&context = context_, descriptor, is_same_file, is_superseded = transfer.is_superseded,
       node_name = node_.name, stream = manifest.stream, sequence] {
        // The file of another push can have the same name and content.
        *is_same_file = has_object(context.object_store, descriptor) &&
                        !(is_superseded && context.client.is_sequence_used(node_name, stream, sequence));
      },
      [&context = context_, id = manifest.id, sequence, is_same_file](const std::optional<Error>& error) {
        if (!context.pending_streams.contains(id)) return;
        StreamPublisher& stream = *context.pending_streams.at(id);
        Transfer& compared = stream.transfers_.at(id);
        if (compared.compared_sequence != sequence) return;
        // After any other error the file is unreadable, so the push is published again.
        if (error && error->get_code() == ErrorCode::kUnavailable) {
          compared.compared_sequence = 0;
          stream.retry_staging(compared);
          compared.comparison_retry_time = compared.retry_time;
        } else {
          compared.is_reserved_file = *is_same_file;
        }
        stream.request_update_();
      });
  return std::nullopt;
}

void StreamPublisher::set_staging_error(Transfer& transfer, const std::optional<Error>& error) {
  context_.record_error(transfer.staging_error, error, node_.id, transfer.manifest.id);
  ids_with_errors_.erase(transfer.manifest.id);
  if (error) ids_with_errors_.insert(transfer.manifest.id);
}

// No staging is retried behind a blocked transfer, so those errors would outlive their cause.
void StreamPublisher::block_staging(const TransferId& id) {
  blocking_id_ = id;
  while (!ids_with_errors_.empty()) set_staging_error(transfers_.at(*ids_with_errors_.begin()), std::nullopt);
}

void StreamPublisher::handle_staging_result(TransferId id, const StagingResult& result) {
  Transfer& transfer = transfers_.at(id);
  request_update_();
  if (blocking_id_ == id) blocking_id_.reset();
  if (const auto* object = std::get_if<StagedObject>(&result)) {
    transfer.object = *object;
    set_staging_error(transfer, std::nullopt);
    return;
  }
  const std::uint64_t written_bytes = transfer.task->get_written_bytes();
  retry_staging(transfer);
  const auto* error = std::get_if<Error>(&result);
  if (error && error->get_code() == ErrorCode::kStorageExhausted && !context_.is_inbox)
    discard_successor_staging(id);
  // Another file occupies the path of the missing one, so the push goes to recovered/.
  if (error && error->get_code() == ErrorCode::kAlreadyExists) transfer.missing_sequence = 0;
  const bool is_inbox_copy = std::holds_alternative<Path>(transfer.source);  // It may have a bad sector.
  if (error && error->get_code() != ErrorCode::kInvalidArgument && !is_inbox_copy) {
    spdlog::warn("staging of transfer {} will be retried: {}", to_string(id), error->what());
    if (!blocking_id_ || !order_.is_before(*blocking_id_, id))
      set_staging_error(transfer, append_remedy(*error, context_.is_inbox));
    if (written_bytes > 0 && std::exchange(transfer.has_wasted_writes, true)) {
      *transfer.retry_time +=
          std::min(*compute_transmission_time(written_bytes, kMaximumWastedRate), kMaximumStagingRetryDelay);
    }
  } else if (transfer.fallback_path) {
    transfer.source = *std::exchange(transfer.fallback_path, std::nullopt);
  } else if (!std::holds_alternative<TransferId>(transfer.source)) {
    transfer.source = id;
    context_.client.handle_local_copy_mismatch(id);
  } else if (std::holds_alternative<MissingBase>(result)) {
    block_staging(id);
    context_.client.handle_missing_base(id);
  } else if (error) {
    transfer.is_failed = true;
    block_staging(id);
    context_.client.handle_failure(id, error->what());
  } else {
    context_.client.handle_corrupt_ranges(id, std::get<IntervalSet>(result));
  }
}

// No successor can become visible and be deleted first, so nothing else would free their space.
void StreamPublisher::discard_successor_staging(const TransferId& id) {
  bool is_successor = false;
  std::size_t visited_count = 0;
  order_.visit_in_order([&](const OrderedTransfer& ordered) {
    Transfer& transfer = transfers_.at(ordered.id);
    // Without its own payload, the object may be the file's only copy.
    if (is_successor && std::holds_alternative<TransferId>(transfer.source) &&
        (!transfer.object || is_source_complete(transfer)))
      reset_staging(transfer);
    is_successor |= ordered.id == id;
    return ++visited_count < 2 * get_batch_size();  // As far as list_ordered_candidates() stages.
  });
}

void StreamPublisher::reset_staging(Transfer& transfer) {
  if (transfer.task) std::exchange(transfer.task, nullptr)->cancel_task();
  transfer.object.reset();
}

void StreamPublisher::retry_staging(Transfer& transfer) {
  reset_staging(transfer);
  transfer.retry_time = context_.environment.loop.get_time() + transfer.retry_delay.take_delay();
}

void StreamPublisher::handle_lost_object(const TransferId& id) {
  retry_staging(transfers_.at(id));
  request_update_();
}

// The client removes the payload of a decided transfer, although other transfers may still have to copy it.
void StreamPublisher::record_fallback_paths(const PublicationOutcome& outcome) {
  const auto entry = context_.supplied_transfers.extract(outcome.manifest.id);
  if (!entry || outcome.path.empty()) return;
  for (const TransferId& id : entry.mapped()) {
    if (!context_.pending_streams.contains(id)) continue;
    context_.pending_streams.at(id)->transfers_.at(id).fallback_path = outcome.path;
  }
}

}  // namespace obt
