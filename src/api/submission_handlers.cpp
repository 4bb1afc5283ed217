// Requests that bring data into the system: push, pull and put.
#include "api/submission_steps.h"
#include "content/containers/input_stream.h"
#include "content/payload/byte_codecs.h"

namespace obt {
namespace {

// Whether the file's start compresses. An incompressible file that does not fit is refused without reading
// it.
bool has_compressible_start(InputStream& body, std::uint64_t size_bytes) {
  constexpr std::size_t kSampleBytes = 16 * kKibibyte;
  return size_bytes >= kSampleBytes && size_bytes <= kMaximumPayloadBytes &&
         is_compressible(body.peek_bytes(kSampleBytes));
}

// A retry succeeds only with the original content, because its caller may delete the source afterwards.
void check_retried_push(InputStream& body, const TransferStatus& existing, const Submission& submission) {
  check_push_reply(existing, submission, /*sha256=*/std::nullopt);
  Sha256Hasher hasher;
  for (Bytes chunk(kMebibyte); !body.is_at_end();)
    hasher.append_bytes({chunk.data(), body.read_bytes(chunk)});
  check_push_reply(existing, submission, hasher.get_digest());
}

TransferStatus ingest_body(const ApiCall& call, InputStream& body, const std::shared_ptr<PushWriter>& writer,
                           const Submission& submission) {
  std::optional<TransferStatus> refusal;
  const auto request_storage = [&](std::uint64_t total_bytes) {
    refusal = call.node.call_engine<std::optional<TransferStatus>>(
        [&](Engine& engine, const auto& callback) { engine.extend_push(writer, total_bytes, callback); });
    return !refusal;
  };
  cancel_push_on_error(call, writer, [&] {
    writer->write_file(std::bind_front(&InputStream::read_bytes, &body), request_storage);
  });
  if (refusal) return *std::move(refusal);
  auto status = call.node.call_engine<TransferStatus>(
      [&](Engine& engine, const auto& callback) { engine.commit_push(writer, callback); });
  // A concurrent push with the same key may have won.
  check_push_reply(status, submission, writer->get_content().sha256);
  return status;
}

HttpResponse make_submission_response(const ApiCall& call, const TransferStatus& status) {
  return make_json_response(describe_transfer(status, call.get_name_lookup()),
                            status.state == TransferState::kRefused ? kRefusedHttpStatus : 200);
}

Json describe_shard(const ShardEntry& shard) {
  return {{"object", shard.object},
          {"size_bytes", shard.content.size_bytes},
          {"sha256", format_hex(shard.content.sha256)},
          {"is_directory", shard.content.is_directory},
          {"payload_bytes", shard.content.payload_bytes}};
}

}  // namespace

HttpResponse push_file(const ApiCall& call) {
  Submission submission = parse_submission(call.query);
  submission.size_bytes = call.request.body_bytes;
  InputStream body(call.request.read_body);
  submission.is_compressible = has_compressible_start(body, submission.size_bytes.value_or(0));
  const PushStart start = begin_push(call, submission);
  if (const auto* writer = std::get_if<std::shared_ptr<PushWriter>>(&start)) {
    return make_submission_response(call, ingest_body(call, body, *writer, submission));
  }
  const auto& status = std::get<TransferStatus>(start);
  if (status.state != TransferState::kRefused) check_retried_push(body, status, submission);
  return make_submission_response(call, status);
}

HttpResponse pull_shard(const ApiCall& call) {
  Submission submission = parse_submission(call.query);
  const NodeId destination = get_pull_destination(call);
  prepare_pull(call, submission);
  call.node.get_catalog().load_idempotency_key(submission.idempotency_key);
  const auto status = call.request_status([&](Engine& engine, const auto&... callbacks) {
    engine.submit_pull(destination, submission, callbacks...);
  });
  check_pull_reply(status, submission, destination);
  return make_submission_response(call, status);
}

HttpResponse put_shard(const ApiCall& call) {
  const std::string object = get_required_parameter(call.query, "name");
  validate_object_name(object);
  if (object.starts_with(kRestorePrefix))
    throw Error(ErrorCode::kInvalidArgument, "name='{}' is invalid: names below {} are reserved for restores",
                object, kRestorePrefix);
  const Content content =
      call.node.get_archive().put_shard({object, get_boolean_parameter(call.query, "directory"),
                                         call.request.read_body, count_encoder_threads()});
  return make_json_response(describe_shard({object, content}));
}

HttpResponse show_shards(const ApiCall& call) {
  Json shards = Json::array();
  for (const ShardEntry& shard :
       list_shards(*call.node.get_archive().get_object_store(), get_parameter(call.query, "prefix")))
    shards.push_back(describe_shard(shard));
  return make_json_response({{"shards", std::move(shards)}});
}

}  // namespace obt
