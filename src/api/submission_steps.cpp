#include "api/submission_steps.h"

#include <thread>

#include "api/authorization.h"
#include "base/config/text_values.h"
#include "format/manifest/restore_path.h"
#include "roles/common/command_log.h"
#include "roles/common/transfer_factory.h"

namespace obt {
namespace {

constexpr Duration kRestoreLookupTimeout = 2s;
constexpr Duration kPullLogPollInterval = 20ms;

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
                       [files = call.get_published_files(), path] { return !files.find_push(path); });
  return std::holds_alternative<bool>(reply) && std::get<bool>(reply);
}

[[noreturn]] void throw_key_conflict(const TransferStatus& existing, std::string_view field) {
  throw Error(ErrorCode::kAlreadyExists,
              "idempotency_key '{}' belongs to transfer {}, which has a different {}",
              existing.idempotency_key, to_string(existing.id), field);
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
  if (status.direction != direction) throw_key_conflict(status, "direction");
  if (status.stream != submission.stream) throw_key_conflict(status, "stream");
  if (status.name == submission.name || status.requested_name == submission.name) return;
  const std::optional<RestorePath> path = parse_restore_path(submission.name);
  if (!path || !is_same_restore(status, *path)) throw_key_conflict(status, "name");
}

// The new keys of a token with prefixes belong to their stream, so that it neither sees nor takes those of
// other streams. A retry with another token finds the first transfer in either scope.
std::string select_key_scope(const ApiCall& call, const Submission& submission) {
  std::string stream_key = fmt::format("@{}/{}", submission.stream, submission.idempotency_key);
  if (find_by_key(call.node.get_catalog(), stream_key)) return stream_key;
  if (!call.token.is_restricted()) return submission.idempotency_key;
  const std::optional<TransferStatus> holder =
      find_by_key(call.node.get_catalog(), submission.idempotency_key);
  return holder && holder->stream == submission.stream ? submission.idempotency_key : stream_key;
}

std::string wait_for_pull_log_name(const ApiCall& call, NodeId orbital_node) {
  for (const auto deadline = std::chrono::steady_clock::now() + kStoreTimeout;;) {
    std::optional<std::string> name;
    call.node.run_on_engine([&](Engine& engine) { name = engine.find_pull_log_name(orbital_node); });
    if (name) return *std::move(name);
    if (std::chrono::steady_clock::now() >= deadline) {
      throw Error(ErrorCode::kUnavailable,
                  "the archive's store has not confirmed the request (the pull log was not read within {} "
                  "s), but may have it; repeat it with the same idempotency key",
                  to_seconds(kStoreTimeout));
    }
    std::this_thread::sleep_for(kPullLogPollInterval);
  }
}

// `obt pull --to` sends KEY/NODE_NAME, or KEY/NODE_NAME/SHA256 for each shard of a data set. NODE_NAME stands
// for the destination's id, so the returned key has the name of its pull log instead, or @ID if that key
// belongs to a node that the destination has replaced. Both differ from `key` only after such a change.
std::string resolve_node_key(const ApiCall& call, const std::string& key, NodeId destination) {
  const std::string node_name = call.node.read_cluster([&](const ClusterConfig& cluster) {
    const NodeConfig* node = cluster.find_node(destination);
    return node != nullptr && node->role == Role::kOrbital ? node->name : "";
  });
  constexpr std::size_t kDigestSuffixBytes = 1 + 2 * sizeof(Sha256Digest);
  std::string_view prefix = key;
  if (!prefix.ends_with('/' + node_name) && key.size() > kDigestSuffixBytes &&
      key[key.size() - kDigestSuffixBytes] == '/')
    prefix.remove_suffix(kDigestSuffixBytes);
  if (node_name.empty() || !prefix.ends_with('/' + node_name)) return key;
  const std::string suffix = key.substr(prefix.size());
  prefix.remove_suffix(node_name.size());

  const Catalog& catalog = call.node.get_catalog();
  const auto is_held_by_destination = [&](const std::string& candidate) {
    const std::optional<TransferStatus> holder = find_by_key(catalog, candidate);
    return holder && holder->orbital_node == destination;
  };
  std::string id_key = fmt::format("{}@{}{}", prefix, destination, suffix);
  // A gateway with a new disk attributes the former id's pulls to the destination, so id_key has precedence.
  if (is_held_by_destination(key)) return is_held_by_destination(id_key) ? id_key : key;
  std::string log_key = fmt::format("{}{}{}", prefix, wait_for_pull_log_name(call, destination), suffix);
  if (is_held_by_destination(id_key)) return id_key;
  if (log_key != key && is_held_by_destination(key)) return key;  // The log may have been read only now.
  const std::optional<TransferStatus> holder = find_by_key(catalog, log_key);
  return holder && holder->orbital_node != destination ? id_key : log_key;
}

// Loads the list of the key's pulls into memory, and gives the submission the key of the last one. The engine
// continues from there with the current log. Returns whether the key has a pull.
bool select_pull_key(const ApiCall& call, Submission& submission) {
  bool has_pull = false;
  std::string next_key = submission.idempotency_key;
  while (const auto pull = find_by_key(call.node.get_catalog(), next_key)) {
    check_same_submission(*pull, Direction::kPull, submission);
    submission.idempotency_key = std::exchange(next_key, format_successor_key(pull->id));
    has_pull = true;
  }
  return has_pull;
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
  const bool has_key = !submission.idempotency_key.empty();
  if (is_gateway && has_key)
    submission.idempotency_key = resolve_node_key(call, submission.idempotency_key, destination);
  const bool is_repeated = has_key && select_pull_key(call, submission);
  if (!submission.name.starts_with(kRestorePrefix)) {
    if (is_gateway && has_key) submission.shard_sha256 = find_shard_digest(call, submission.name);
    return;
  }
  if (is_repeated) return;
  const std::optional<RestorePath> path = parse_restore_path(submission.name);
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
  submission.token_name = call.token.name;
  submission.stream_prefixes = call.token.stream_prefixes;
  if (!submission.idempotency_key.empty()) submission.idempotency_key = select_key_scope(call, submission);
  return submission;
}

std::optional<TransferStatus> find_by_key(const Catalog& catalog, const std::string& key) {
  catalog.load_idempotency_key(key);
  return catalog.find_by_idempotency_key(key);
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
  if (submission.size_bytes && submission.size_bytes != status.content->size_bytes)
    throw_key_conflict(status, "content size");
  if (sha256 && sha256 != status.content->sha256) throw_key_conflict(status, "content");
}

void check_pull_reply(const TransferStatus& status, const Submission& submission, NodeId destination) {
  check_same_submission(status, Direction::kPull, submission);
  if (status.orbital_node != destination) throw_key_conflict(status, "node");
}

}  // namespace obt
