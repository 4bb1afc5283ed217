#include "archive/shards/encoding_queue.h"

#include <spdlog/spdlog.h>

#include "archive/shards/checkpoint_reader.h"
#include "archive/shards/shard_deletion.h"
#include "archive/shards/shard_payload.h"
#include "format/content/payload/file_index.h"
#include "format/manifest/restore_path.h"

namespace obt {
namespace {

// One job is limited by its file's SHA-256, and so uses at most 8 cores.
constexpr std::size_t kMaximumRunningEncodings = 4;

std::string format_task_key(const EncodingTask& task) {
  return task.base ? format_delta_key(task.file, task.base->file) : format_checkpoint_key(task.file.sha256);
}

// An encoded copy has its index already, and outlives the visible file while a node uses it as a base.
std::optional<EncodingBase> open_held_base(ObjectStore& store, const HeldBase& base, int thread_count) {
  const BaseFile& file = base.file;
  try {
    if (find_checkpoint(store, file.sha256) || !parse_restore_path(base.origin))
      return open_checkpoint(store, load_checkpoint(store, file.sha256));
    const RangeReader reader = store.open_range_reader({base.origin, file.sha256, file.is_directory});
    return EncodingBase{index_file(create_range_source(reader, file.size_bytes, thread_count), file.sha256),
                        reader};
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::kUnavailable) throw;
    spdlog::info("event=delta_skipped base={} error=\"{}\"", base.origin, error.what());
    return std::nullopt;
  }
}

// A damaged record is replaced. An intact one stays, because pulls may have its content.
void create_delta_record(ObjectStore& store, const std::string& key, const Content& delta) {
  const Bytes bytes = encode_record(delta);
  if (!store.create_record(key, bytes) && !load_intact_record<Content>(store, key))
    store.replace_record(key, bytes);
}

void store_restore_payload(ObjectStore& store, const EncodingTask& task, std::optional<EncodingBase> base,
                           int thread_count) {
  const Content& file = task.file;
  const RangeReader reader = store.open_range_reader({file.origin, file.sha256, file.is_directory});
  Content content{.is_directory = file.is_directory};
  if (task.base) content.base = task.base->file;
  EncoderOptions options{.thread_count = thread_count, .base = std::move(base)};
  options.copy = FileCopy{[](std::uint64_t, ByteView) {}, reader};
  ShardWriteGuard guard(store);
  EncodedFile encoded = store_shard_payload(store, create_range_source(reader, file.size_bytes, thread_count),
                                            std::move(options), content, guard);
  if (content.sha256 != file.sha256)
    throw Error(ErrorCode::kMalformedData, "{} was changed after its publication",
                store.format_location(file.origin));
  content.can_be_base = !encoded.index.empty();
  request_collection(store, {{file.origin, content}});  // No name refers to the payload.
  if (task.base) {
    create_delta_record(store, format_task_key(task), content);
  } else if (const auto stored = find_checkpoint(store, file.sha256);
             !stored || stored->content.payload_sha256 == content.payload_sha256) {
    // A sweep may have condemned the equal record. One with another payload stays, because pulls may have it.
    store_checkpoint(store, {content, std::move(encoded.index)});
  }
  spdlog::info("event=restore_encoded origin={} size_bytes={} payload_bytes={} is_delta={}", file.origin,
               content.size_bytes, content.payload_bytes, content.base.has_value());
}

void run_encoding_task(ObjectStore& store, const EncodingTask& task, int thread_count) {
  if (task.file.origin.empty()) {
    select_delta(store, task.file, task.base->file, thread_count);
    return;
  }
  if (!task.is_repair && find_encoded_content(store, task)) return;
  std::optional<EncodingBase> base =
      task.base ? open_held_base(store, *task.base, thread_count) : std::nullopt;
  if (base || !task.base) return store_restore_payload(store, task, std::move(base), thread_count);
  if (task.is_repair) return;
  run_encoding_task(store, {task.file}, thread_count);
  create_delta_record(store, format_task_key(task), load_checkpoint(store, task.file.sha256).content);
}

}  // namespace

std::optional<Content> find_encoded_content(ObjectStore& store, const EncodingTask& task) {
  const std::string key = format_task_key(task);
  if (task.file.origin.empty()) {
    if (!store.read_record(key)) return std::nullopt;
    return select_delta(store, task.file, task.base->file, /*thread_count=*/0);
  }
  std::optional<Content> content;
  if (task.base) {
    content = load_intact_record<Content>(store, key);
  } else if (const auto checkpoint = find_checkpoint(store, task.file.sha256)) {
    content = checkpoint->content;
  }
  if (!content) return std::nullopt;
  // The record may come from another file with the same bytes.
  content->is_directory = task.file.is_directory;
  content->encoded_origin = task.file.origin;
  if (content->base && task.base) {
    content->base = task.base->file;
    content->base_origin = task.base->origin;
  }
  return content;
}

void EncodingQueue::submit_task(const EncodingTask& task, EventLoop::Completion completion) {
  const std::string key = format_task_key(task);
  auto job = std::ranges::find(jobs_, key, &Job::record_key);
  if (job == jobs_.end()) job = jobs_.insert(job, {task, key});
  job->completions.push_back(std::move(completion));
  start_jobs();
}

void EncodingQueue::start_jobs() {
  std::size_t count = 0;
  for (auto job = jobs_.begin(); job != jobs_.end() && count < kMaximumRunningEncodings; ++job, ++count) {
    if (std::exchange(job->is_running, true)) continue;
    loop_.submit_work(
        WorkLane::kRequest, [this, task = job->task] { run_encoding_task(store_, task, thread_count_); },
        [this, job](const std::optional<Error>& error) {
          if (error)
            spdlog::warn("event=encoding_failed key={} error=\"{}\"", job->record_key, error->what());
          const std::vector<EventLoop::Completion> completions = std::move(job->completions);
          jobs_.erase(job);
          start_jobs();
          for (const EventLoop::Completion& completion : completions) completion(error);
        });
  }
}

}  // namespace obt
