#include "api/submission_steps.h"

#include "api/authorization.h"
#include "base/config/text_values.h"
#include "format/manifest/restore_path.h"
#include "roles/common/command_log.h"
#include "roles/common/idempotency_keys.h"

namespace obt {
namespace {

constexpr Duration kRestoreLookupTimeout = 2s;

// Runs `lookup` on a worker thread, so that a stalled store holds the caller for `timeout` at most.
std::variant<bool, Error> run_store_lookup(NodeRuntime& node, Duration timeout,
                                           const std::function<bool()>& lookup) {
  return node.call_engine<std::variant<bool, Error>>([&](Engine&, const auto& callback) {
    const auto reply_once = [callback, has_replied = std::make_shared<bool>()](const auto& reply) {
      if (!std::exchange(*has_replied, true)) callback(reply);
    };
    const auto result = std::make_shared<bool>();
    EventLoop& loop = node.get_loop();
    loop.submit_work(
        WorkLane::kRequest, [lookup, result] { *result = lookup(); },
        [reply_once, result](const std::optional<Error>& error) {
          error ? reply_once(*error) : reply_once(*result);
        });
    loop.schedule_callback(loop.get_time() + timeout, [reply_once, timeout] {
      reply_once(Error(ErrorCode::kUnavailable,
                       "the archive's store has not replied within {} s; repeat the request",
                       to_seconds(timeout)));
    });
  });
}

// Returns false without the store's reply. The engine then waits for the store, or refuses the restore.
bool is_unknown_push(const ApiCall& call, const RestorePath& path) {
  if (!call.get_snapshot().store_error.empty()) return false;
  const auto reply =
      run_store_lookup(call.node, kRestoreLookupTimeout,
                       [files = call.get_published_files(), path] { return files.is_unknown_push(path); });
  return std::holds_alternative<bool>(reply) && std::get<bool>(reply);
}

// The archive checks the request's prefixes again when it selects the file.
void authorize_rank(const ApiCall& call, const RestorePath& path) {
  const auto file = std::make_shared<std::optional<TransferStatus>>();
  const auto reply =
      run_store_lookup(call.node, kRestoreLookupTimeout, [files = call.get_published_files(), path, file] {
        *file = files.find_push(path);
        return file->has_value();
      });
  if (std::holds_alternative<bool>(reply) && std::get<bool>(reply))
    authorize_transfer(call.token, **file, TransferAccess::kRead);
}

[[noreturn]] void throw_key_conflict(const Submission& submission, const TransferStatus& existing,
                                     std::string_view field) {
  throw Error(ErrorCode::kAlreadyExists,
              "idempotency_key '{}' belongs to transfer {}, which has a different {}",
              submission.idempotency_key, to_string(existing.id), field);
}

// Restores have several spellings. `latest` repeats only `latest`, because it may name a newer file by now.
bool is_same_restore(const TransferStatus& status, const RestorePath& path) {
  const std::optional<RestorePath> resolved = parse_restore_path(status.name);
  if (!resolved || to_lower_case(resolved->node_name) != to_lower_case(path.node_name) ||
      resolved->stream != path.stream)
    return false;
  if (!path.file_name.empty() && !resolved->file_name.empty() && path.file_name != resolved->file_name)
    return false;
  if (path.sequence) return path.sequence == resolved->sequence;
  const std::optional<RestorePath> requested = parse_restore_path(status.requested_name);
  return !requested || !requested->sequence;
}

void check_same_submission(const TransferStatus& status, Direction direction, const Submission& submission) {
  if (status.direction != direction) throw_key_conflict(submission, status, "direction");
  if (status.stream != submission.stream) throw_key_conflict(submission, status, "stream");
  if (status.name == submission.name || status.requested_name == submission.name) return;
  const std::optional<RestorePath> path = parse_restore_path(submission.name);
  if (!path || !is_same_restore(status, *path)) throw_key_conflict(submission, status, "name");
}

// A gateway resolves the key again when it appends to the pull log. This result only rejects a request early.
std::optional<TransferStatus> find_repeated_pull(const ApiCall& call, const Submission& submission,
                                                 NodeId destination) {
  if (submission.idempotency_key.empty()) return std::nullopt;
  if (call.node.get_self().role != Role::kArchive)
    return read_key_holder(call.node.get_catalog(), submission.idempotency_key);
  return resolve_idempotency_key(call.node.get_catalog(), submission,
                                 GroundDestination{destination, {call.get_name_lookup()(destination)}})
      .transfer;
}

std::optional<Sha256Digest> find_shard_digest(const ApiCall& call, const std::string& name) {
  const auto shard = std::make_shared<std::optional<Content>>();
  const auto exists =
      run_store_lookup(call.node, kStoreTimeout, [&archive = call.node.get_archive(), name, shard] {
        *shard = archive.find_shard(name);
        return shard->has_value();
      });
  if (const Error* error = std::get_if<Error>(&exists)) throw Error(*error);
  return std::get<bool>(exists) ? std::optional((*shard)->sha256) : std::nullopt;
}

}  // namespace

void prepare_pull(const ApiCall& call, Submission& submission, NodeId destination) {
  validate_object_name(submission.name);
  const bool is_gateway = call.node.get_self().role == Role::kArchive;
  const std::optional<TransferStatus> pull = find_repeated_pull(call, submission, destination);
  if (pull) check_same_submission(*pull, Direction::kPull, submission);
  const std::optional<RestorePath> path = parse_restore_request(submission.name);
  if (path && path->step_rank && is_gateway && !pull && call.token.is_restricted())
    authorize_rank(call, *path);
  // Release 0.4.0 stored shards with a rank's path.
  if (path && path->step_rank && is_gateway && !pull && is_unknown_push(call, *path) &&
      !find_shard_digest(call, submission.name))
    throw Error(ErrorCode::kNotFound, "{}", explain_unknown_push(submission.name));
  if (!submission.name.starts_with(kRestorePrefix)) {
    if (is_gateway && !submission.idempotency_key.empty())
      submission.shard_sha256 = find_shard_digest(call, submission.name);
    return;
  }
  if (pull) return;
  // Earlier releases stored shards below kRestorePrefix.
  if (path ? is_gateway && is_unknown_push(call, *path)
           : !is_gateway || !call.node.get_archive().find_shard(submission.name))
    throw Error(ErrorCode::kNotFound, "{}", explain_unknown_push(submission.name));
}

Submission read_submission(const ApiCall& call, const QueryParameters& parameters, Direction direction) {
  Submission submission = parse_submission(parameters);
  authorize_submission(call.token, direction, submission);
  if (direction == Direction::kPull && submission.keep_latest > 0)
    throw Error(ErrorCode::kInvalidArgument, "keep_latest applies only to pushes");
  if (direction == Direction::kPull && submission.group_member)
    throw Error(ErrorCode::kInvalidArgument, "group applies only to pushes: pull groups/GROUP/STEP/RANK");
  if (direction == Direction::kPush && submission.prefetch_bytes > 0)
    throw Error(ErrorCode::kInvalidArgument, "prefetch applies only to pulls");
  submission.token_name = call.token.name;
  submission.stream_prefixes = call.token.stream_prefixes;
  if (!submission.idempotency_key.empty() && call.node.get_self().role != Role::kArchive) {
    const KeyResolution resolution = resolve_idempotency_key(call.node.get_catalog(), submission);
    submission.idempotency_key =
        resolution.transfer ? resolution.transfer->idempotency_key : resolution.new_key;
  }
  return submission;
}

void require_record_space(const ApiCall& call, std::size_t pull_count) {
  constexpr std::uint64_t kRecordBytesPerPull = 2 * kKibibyte;
  const NodeConfig& self = call.node.get_self();
  if (self.role != Role::kOrbital || pull_count == 0) return;
  const std::uint64_t available_bytes = PosixFileSystem().get_available_bytes(self.data_directory);
  if (available_bytes >= kMebibyte + pull_count * kRecordBytesPerPull) return;
  throw Error(ErrorCode::kStorageExhausted,
              "the disk of {} is too full to record {} pulls: available_bytes={}",
              self.data_directory.string(), pull_count, available_bytes);
}

PushStart begin_push(const ApiCall& call, const Submission& submission) {
  call.node.get_catalog().load_idempotency_key(submission.idempotency_key);
  return call.node.call_engine<PushStart>(
      [&](Engine& engine, const auto& callback) { engine.begin_push(submission, callback); });
}

void cancel_push_on_error(const ApiCall& call, const std::shared_ptr<PushWriter>& writer,
                          const std::function<void()>& write_content) {
  try {
    write_content();
  } catch (...) {
    call.node.run_on_engine([&](Engine& engine) { engine.cancel_push(writer); });
    throw;
  }
}

NodeId get_pull_destination(const ApiCall& call) {
  return call.query.contains("node") ? call.get_node_parameter() : call.node.get_self().id;
}

void check_push_reply(const TransferStatus& status, const Submission& submission,
                      const std::optional<Sha256Digest>& sha256) {
  if (status.state == TransferState::kRefused) return;
  check_same_submission(status, Direction::kPush, submission);
  if (submission.group_member != status.content->group_member)
    throw_key_conflict(submission, status, "group, step or rank");
  if (submission.size_bytes && submission.size_bytes != status.content->size_bytes)
    throw_key_conflict(submission, status, "content size");
  if (sha256 && sha256 != status.content->sha256) throw_key_conflict(submission, status, "content");
}

void check_pull_reply(const TransferStatus& status, const Submission& submission) {
  check_same_submission(status, Direction::kPull, submission);
}

}  // namespace obt
