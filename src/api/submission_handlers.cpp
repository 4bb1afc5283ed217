// Requests that bring data into the system: push, pull and put.
#include "api/submission_steps.h"

namespace obt {
namespace {

// A retry succeeds only with the original content, because its caller may delete the source afterwards.
void check_retried_push(const ApiCall& call, const TransferStatus& existing, const Submission& submission) {
  check_push_reply(existing, submission, /*sha256=*/std::nullopt);
  check_push_reply(existing, submission, compute_streamed_sha256([&](const ByteSink& sink) {
                     read_body_to_end(call.request, sink);
                   }));
}

// Returns the refusal of a body of unknown size that outgrew the storage.
std::optional<TransferStatus> write_body(const ApiCall& call, const std::shared_ptr<IngestWriter>& writer) {
  std::optional<TransferStatus> refusal;
  std::uint64_t total_bytes = 0;
  writer->append_source([&](MutableByteView buffer) {
    const std::size_t count = call.request.read_body(buffer);
    total_bytes += count;
    if (count > 0 && !call.request.body_bytes) {
      refusal = call.node.call_engine<std::optional<TransferStatus>>(
          [&](Engine& engine, const auto& callback) { engine.extend_push(writer, total_bytes, callback); });
    }
    return refusal ? 0 : count;
  });
  if (!refusal) writer->finish_writing();
  return refusal;
}

TransferStatus ingest_body(const ApiCall& call, const std::shared_ptr<IngestWriter>& writer,
                           const Submission& submission) {
  std::optional<TransferStatus> refusal;
  cancel_push_on_error(call, writer, [&] { refusal = write_body(call, writer); });
  if (refusal) return *std::move(refusal);
  auto status = call.node.call_engine<TransferStatus>(
      [&](Engine& engine, const auto& callback) { engine.commit_push(writer, callback); });
  // A concurrent push with the same key may have won.
  check_push_reply(status, submission, writer->get_sha256());
  return status;
}

HttpResponse make_submission_response(const ApiCall& call, const TransferStatus& status) {
  return make_json_response(describe_transfer(status, call.get_name_lookup()),
                            status.state == TransferState::kRefused ? kRefusedHttpStatus : 200);
}

}  // namespace

HttpResponse push_file(const ApiCall& call) {
  Submission submission = parse_submission(call.query);
  check_body_declared(call.request);
  submission.size_bytes = call.request.body_bytes;
  const PushStart start = begin_push(call, submission);
  if (const auto* writer = std::get_if<std::shared_ptr<IngestWriter>>(&start)) {
    return make_submission_response(call, ingest_body(call, *writer, submission));
  }
  const auto& status = std::get<TransferStatus>(start);
  if (status.state != TransferState::kRefused) check_retried_push(call, status, submission);
  return make_submission_response(call, status);
}

HttpResponse pull_shard(const ApiCall& call) {
  const Submission submission = parse_submission(call.query);
  const NodeId destination = get_pull_destination(call);
  call.node.get_catalog().load_idempotency_key(submission.idempotency_key);
  const auto status = call.node.call_engine<TransferStatus>(
      [&](Engine& engine, const auto& callback) { engine.submit_pull(destination, submission, callback); });
  check_pull_reply(status, submission, destination);
  return make_submission_response(call, status);
}

HttpResponse put_shard(const ApiCall& call) {
  const std::string object = get_required_parameter(call.query, "name");
  validate_object_name(object);
  const auto writer =
      call.node.get_archive().begin_shard(object, get_boolean_parameter(call.query, "directory"));
  read_body_to_end(call.request, [&](ByteView bytes) { writer->append_bytes(bytes); });
  const Content content = writer->commit_shard();
  return make_json_response({{"object", object},
                             {"size_bytes", content.size_bytes},
                             {"sha256", format_hex(content.sha256)},
                             {"is_directory", content.is_directory},
                             {"payload_bytes", content.payload_bytes}});
}

}  // namespace obt
