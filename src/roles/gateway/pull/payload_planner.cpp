#include "roles/gateway/pull/payload_planner.h"

#include "archive/shards/checkpoint_reader.h"
#include "archive/status/status_text.h"
#include "roles/common/pull/base_selection.h"

namespace obt {
namespace {

constexpr std::uint64_t kMinimumSavedBytes = 4 * kKibibyte;
constexpr std::size_t kSearchedFileCount = 16;  // Of each stream, for a checkpoint.
// After that the file is sent as it is stored, which needs no write to the store.
constexpr std::uint32_t kMaximumEncodingFailures = 3;
// No task starts while the store cannot be read, so an outage fails each task once, however long it lasts.
// Only a store that is readable and keeps refusing writes reaches this count.
constexpr std::uint32_t kMaximumEncodingOutageCount = 32;
constexpr Duration kRepairInterval = 60s;

// The payload without a base is first. A shard has that one already.
std::vector<EncodingTask> list_encoding_tasks(const PlannedPull& pull) {
  std::vector<EncodingTask> tasks;
  if (!pull.file.origin.empty() && (!pull.plan.base || pull.plan.is_base_assumed))
    tasks.push_back({pull.file});
  if (pull.plan.base) tasks.push_back({pull.file, pull.plan.base});
  return tasks;
}

bool is_held_checkpoint(const TransferStatus& file) {
  return file.content && file.content->can_be_base && file.reason.code != ReasonCode::kLostWithDisk;
}

}  // namespace

void PayloadPlanner::plan_payload(IssuedTicket& ticket, const std::string& node_name) const {
  const Manifest& request = ticket.request;
  const Content& file = *ticket.content;
  const bool is_ground_request = request.signer != request.orbital_node;
  const std::optional<RestorePath> path = parse_restore_path(file.origin);
  if (path) {
    const std::optional<TransferStatus> push = PublishedFiles(catalog_, store_).find_push(*path);
    if (!push || !is_notably_smaller(push->content->payload_bytes + kMinimumSavedBytes, file.size_bytes))
      return;
  }
  PayloadPlan plan{.is_base_assumed = is_ground_request};
  if (is_ground_request && file.can_be_base) {
    plan.base = find_probable_base(ticket, node_name);
  } else if (request.pull.offered_base) {
    plan.base = {*request.pull.offered_base, request.pull.offered_base_origin};
  }
  if (plan.base &&
      (!may_use_delta(file, plan.base->file) || (!path && plan.base->file.sha256 == file.sha256)))
    plan.base.reset();
  if (path || plan.base) ticket.payload_plan = plan;
}

std::optional<HeldBase> PayloadPlanner::find_probable_base(const IssuedTicket& ticket,
                                                           const std::string& node_name) const {
  if (const std::optional<RestorePath> path = parse_restore_path(ticket.content->origin)) {
    const std::vector<HeldBase> bases =
        rank_series_bases(list_probable_series_bases(node_name, path->stream), *path);
    if (!bases.empty()) return bases.front();
  }
  for (const TransferStatus& pull : catalog_.list_files({node_name, Direction::kPull, ticket.request.stream},
                                                        UINT64_MAX, kSearchedFileCount)) {
    if (!is_held_checkpoint(pull)) continue;
    const Content& content = *pull.content;
    return HeldBase{
        {pull.sequence, Path(pull.name).filename(), content.size_bytes, content.sha256, content.is_directory},
        content.get_origin()};
  }
  return std::nullopt;
}

// The node's newest push in `stream`, and the newest restores in each stream of its inbox.
std::vector<HeldBase> PayloadPlanner::list_probable_series_bases(const std::string& node_name,
                                                                 const std::string& stream) const {
  std::vector<CatalogStream> streams =
      catalog_.list_streams({.node_name = node_name, .direction = Direction::kPull});
  streams.push_back({node_name, Direction::kPush, stream});
  std::vector<HeldBase> bases;
  for (const CatalogStream& listed_stream : streams) {
    const bool is_push = listed_stream.direction == Direction::kPush;
    for (const TransferStatus& file : catalog_.list_files(listed_stream, UINT64_MAX, kSearchedFileCount)) {
      if (!is_held_checkpoint(file)) continue;
      const Content& content = *file.content;
      bases.push_back(describe_series_base(is_push ? format_file_key(file) : content.get_origin(),
                                           content.size_bytes, content.sha256, content.is_directory));
      if (is_push) break;
    }
  }
  return bases;
}

std::optional<Content> PayloadPlanner::find_content(const PlannedPull& pull) const {
  Content content = pull.file;
  for (const EncodingTask& task : list_encoding_tasks(pull)) {
    std::optional<Content> encoded;
    try {
      encoded = find_encoded_content(*store_, task);
    } catch (const Error& error) {
      if (!is_data_lost(error)) throw;
    }
    if (!encoded)
      return pull.failure_count < kMaximumEncodingFailures ? std::nullopt : std::optional(content);
    if (!task.base || !pull.plan.is_base_assumed) {
      content = *encoded;
      content.group_member = pull.file.group_member;  // Equal files of several steps share an encoding.
    } else if (encoded->base && content.compression == Compression::kBlocks &&
               content.verbatim_bytes == encoded->verbatim_bytes &&
               is_notably_smaller(encoded->payload_bytes, content.payload_bytes)) {
      content.alternatives = {
          {encoded->payload_bytes, encoded->payload_sha256, encoded->base, encoded->base_origin}};
    }
  }
  return content;
}

std::optional<PlannedPull> PayloadPlanner::find_plan(const CustodyEntry& entry) const {
  if (entry.find_content() != nullptr || !plans_.contains(entry.id)) return std::nullopt;
  return plans_.get(entry.id);
}

void PayloadPlanner::start_encoding(const CustodyEntry& entry) {
  if (progress_.get(entry.id).task_count > 0 || entry.is_closed() || entry.is_abandonment_requested ||
      peers_.select_gateway(entry.orbital_node) != context_.self)
    return;
  for (const EncodingTask& task : list_encoding_tasks(plans_.get(entry.id))) {
    ++progress_.edit(entry).task_count;
    encoder_.submit_task(task, [this, id = entry.id](const std::optional<Error>& error) {
      const CustodyEntry* encoded_entry = ledger_.find_entry(id);
      if (encoded_entry == nullptr || progress_.get(id).task_count == 0) return;
      if (error && (error->get_code() != ErrorCode::kUnavailable ||
                    ++progress_.edit(*encoded_entry).outage_count > kMaximumEncodingOutageCount))
        ++plans_.edit(*encoded_entry).failure_count;
      if (--progress_.edit(*encoded_entry).task_count == 0) handle_encoding_end_(*encoded_entry);
    });
  }
}

// The encoder is deterministic. If the payload differs all the same, as after an upgrade, the read fails
// again and the node requests the visible file.
bool PayloadPlanner::repair_payload(const CustodyEntry& entry) {
  const Content& content = *entry.find_content();
  if (content.encoded_origin.empty()) return false;
  Progress& progress = progress_.edit(entry);
  if (progress.task_count > 0) return true;
  if (progress.repair_time && context_.get_time() - *progress.repair_time < kRepairInterval) return false;
  ++progress.task_count;
  EncodingTask task{.file = content, .is_repair = true};
  task.file.origin = content.encoded_origin;
  if (content.base) task.base = {*content.base, content.base_origin};
  encoder_.submit_task(task, [this, id = entry.id](const std::optional<Error>&) {
    const CustodyEntry* repaired_entry = ledger_.find_entry(id);
    if (repaired_entry != nullptr) progress_.edit(*repaired_entry) = {.repair_time = context_.get_time()};
  });
  return true;
}

}  // namespace obt
