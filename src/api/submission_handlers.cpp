// Requests that bring data into the system: push and pull.
#include "api/submission_steps.h"
#include "api/upload_permit.h"
#include "format/content/containers/input_stream.h"
#include "format/content/payload/byte_codecs.h"
#include "format/content/tar_unpacker.h"

namespace obt {
namespace {

constexpr std::size_t kSampleBytes = 16 * kKibibyte;

// Reading the sample sends "100 Continue", so a refusal that holds for any content must precede it.
PushStart begin_sampled_push(const ApiCall& call, InputStream& body, Submission submission) {
  submission.is_compressible =
      submission.size_bytes >= kSampleBytes && submission.size_bytes <= kMaximumPayloadBytes;
  if (!submission.is_compressible) return begin_push(call, submission);
  submission.may_compress = true;
  const auto read_sample = [&] {
    submission.is_compressible = is_compressible(body.peek_bytes(kSampleBytes));
  };
  if (!call.request.expects_continue) {
    read_sample();
    return begin_push(call, submission);
  }
  PushStart start = begin_push(call, submission);
  const auto* writer = std::get_if<std::shared_ptr<PushWriter>>(&start);
  if (writer != nullptr) cancel_push_on_error(call, *writer, read_sample);
  if (writer == nullptr || submission.is_compressible) return start;
  call.node.run_on_engine([&](Engine& engine) { engine.cancel_push(*writer); });
  return begin_push(call, submission);
}

// A retry succeeds only with the original content, because its caller may delete the source afterwards.
void check_retried_push(InputStream& body, const TransferStatus& existing, const Submission& submission) {
  check_push_reply(existing, submission, /*sha256=*/std::nullopt);
  Sha256Hasher hasher;
  for (Bytes chunk(kSmallUploadBytes / 4); !body.is_at_end();)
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
    ByteSource source = std::bind_front(&InputStream::read_bytes, &body);
    std::optional<UploadPermit> permit;
    if (call.request.body_bytes.value_or(UINT64_MAX) > kSmallUploadBytes)
      source = std::bind_front(&UploadPermit::read_body, &permit.emplace(call.request), source);
    if (submission.is_directory) source = validate_tar_stream(std::move(source));
    writer->write_file(source, request_storage, call.request.close_input);
  });
  if (refusal) return *std::move(refusal);
  auto status = call.node.call_engine<TransferStatus>(
      [&](Engine& engine, const auto& callback) { engine.commit_push(writer, callback); });
  // A concurrent push with the same key may have won.
  check_push_reply(status, submission, writer->get_content().sha256);
  return status;
}

HttpResponse make_submission_response(const ApiCall& call, const TransferStatus& status,
                                      const std::string& notice = "") {
  JsonWriter transfer = describe_transfer(status, call.get_name_lookup(), call.token);
  if (!notice.empty()) transfer.add_field("notice", notice);
  return make_json_response(transfer, status.state == TransferState::kRefused ? kRefusedHttpStatus : 200);
}

}  // namespace

HttpResponse push_file(const ApiCall& call) {
  Submission submission = read_submission(call, call.query, Direction::kPush);
  submission.size_bytes = call.request.body_bytes;
  InputStream body(call.request.read_body);
  const PushStart start = begin_sampled_push(call, body, submission);
  if (const auto* writer = std::get_if<std::shared_ptr<PushWriter>>(&start)) {
    const MonotonicTime start_time = std::chrono::steady_clock::now();
    const TransferStatus status = ingest_body(call, body, *writer, submission);
    if (status.state != TransferState::kRefused)
      call.node.get_ingest_meter().record_push(body.get_offset(),
                                               std::chrono::steady_clock::now() - start_time);
    return make_submission_response(call, status, (*writer)->get_notice());
  }
  const auto& status = std::get<TransferStatus>(start);
  if (status.state != TransferState::kRefused) check_retried_push(body, status, submission);
  return make_submission_response(call, status);
}

HttpResponse pull_shard(const ApiCall& call) {
  Submission submission = read_submission(call, call.query, Direction::kPull);
  const NodeId destination = get_pull_destination(call);
  require_record_space(call, /*pull_count=*/1);
  prepare_pull(call, submission, destination);
  auto status = call.request_status([&](Engine& engine, const auto&... callbacks) {
    engine.submit_pull(destination, submission, callbacks...);
  });
  check_pull_reply(status, submission);
  mark_vanished_file(call, status);
  return make_submission_response(call, status);
}

}  // namespace obt
