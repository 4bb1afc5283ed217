// Submits many small transfers in order, so that they share disk syncs instead of waiting for one each.
#include "api/submission_steps.h"
#include "content/containers/input_stream.h"
#include "core/parallel_jobs.h"

namespace obt {
namespace {

constexpr std::uint64_t kMaximumBatchBodyBytes = 8 * kMebibyte;
constexpr int kLookupThreadCount = 32;  // A lookup's time is the latency of the store.

struct BatchItem {
  Submission submission;
  std::optional<Bytes> content;  // Absent for a pull.
  NodeId destination = kNoNode;
};

// The engine's replies. Only the loop's thread uses it.
class ReplyList {
 public:
  static StatusCallback append_slot(const std::shared_ptr<ReplyList>& list) {
    list->statuses_.emplace_back();
    ++list->pending_count_;
    return [list, index = list->statuses_.size() - 1](const TransferStatus& status) {
      list->statuses_[index] = status;
      if (--list->pending_count_ == 0 && list->callback_)
        std::exchange(list->callback_, nullptr)(list->statuses_);
    };
  }

  void call_when_complete(const std::function<void(std::vector<TransferStatus>)>& callback) {
    if (pending_count_ == 0) return callback(statuses_);
    callback_ = callback;
  }

  std::optional<Error> error;  // The request's thread reads it once the list is complete.

 private:
  std::vector<TransferStatus> statuses_;
  std::size_t pending_count_ = 0;
  std::function<void(std::vector<TransferStatus>)> callback_;
};

BatchItem parse_item(const ApiCall& call, QueryParameters parameters) {
  std::erase_if(parameters, [](const auto& parameter) { return parameter.second.empty(); });
  check_parameter_names(parameters, list_submission_parameters({"direction", "directory", "content",
                                                                "keep_latest", "node", "prefix"}));
  const auto direction = parse_parameter(parameters, "direction", parse_enum<Direction, kDirectionNames>);
  BatchItem item{.submission = read_submission(call, parameters, direction)};
  validate_stream_name(item.submission.stream);
  if (direction == Direction::kPush) {
    validate_file_name(item.submission.name);
    item.content = parse_hex(get_parameter(parameters, "content"));
    item.submission.size_bytes = item.content->size();
  } else {
    validate_object_name(item.submission.name);
    item.destination = get_pull_destination({call.node, call.request, parameters});
  }
  return item;
}

std::vector<BatchItem> parse_items(const ApiCall& call) {
  const std::string body = read_body_text(call.request, kMaximumBatchBodyBytes);
  std::vector<BatchItem> items;
  try {
    for (QueryParameters& parameters : Json::parse(body).get<std::vector<QueryParameters>>()) {
      items.push_back(parse_item(call, std::move(parameters)));
    }
  } catch (const Json::exception& error) {
    throw Error(ErrorCode::kInvalidArgument, "a batch must be an array of objects with string values: {}",
                error.what());
  }
  return items;
}

// Returns without waiting for the reply. Returns whether the item may have been refused.
bool submit_item(const ApiCall& call, const BatchItem& item, const std::shared_ptr<ReplyList>& replies) {
  const bool may_miss_deadline =
      item.submission.deadline && item.submission.if_infeasible == InfeasiblePolicy::kRefuse;
  if (!item.content) {
    call.node.get_catalog().load_idempotency_key(item.submission.idempotency_key);
    call.node.run_on_engine([&](Engine& engine) {
      const StatusCallback callback = ReplyList::append_slot(replies);
      engine.submit_pull(item.destination, item.submission, callback,
                         [replies, callback](const Error& error) {
                           replies->error = error;
                           callback({});
                         });
    });
    return may_miss_deadline;
  }
  const PushStart start = begin_push(call, item.submission);
  if (const auto* status = std::get_if<TransferStatus>(&start)) {
    call.node.run_on_engine([&](Engine&) { ReplyList::append_slot(replies)(*status); });
    return status->state == TransferState::kRefused;
  }
  const auto& writer = std::get<std::shared_ptr<PushWriter>>(start);
  cancel_push_on_error(call, writer, [&] { writer->write_file(create_memory_source(*item.content)); });
  call.node.run_on_engine(
      [&](Engine& engine) { engine.commit_push(writer, ReplyList::append_slot(replies)); });
  return may_miss_deadline;
}

}  // namespace

HttpResponse submit_batch(const ApiCall& call) {
  std::vector<BatchItem> items = parse_items(call);
  const auto prepare_item = [&](std::size_t index) {
    if (!items[index].content) prepare_pull(call, items[index].submission);
  };
  run_parallel_jobs(items.size(), prepare_item,
                    call.node.get_self().role == Role::kArchive ? kLookupThreadCount : 1);
  const auto replies = std::make_shared<ReplyList>();
  const auto wait_for_replies = [&] {
    auto statuses = call.node.call_engine<std::vector<TransferStatus>>(
        [&](Engine&, const auto& callback) { replies->call_when_complete(callback); });
    if (replies->error) throw Error(*replies->error);
    return statuses;
  };
  for (const BatchItem& item : items) {
    // A refusal ends the batch. Otherwise a retry could accept that item after its successors.
    if (submit_item(call, item, replies) && wait_for_replies().back().state == TransferState::kRefused) break;
  }
  const std::vector<TransferStatus> statuses = wait_for_replies();
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    const BatchItem& item = items[index];
    if (item.content) {
      check_push_reply(statuses[index], item.submission, compute_sha256(*item.content));
    } else {
      check_pull_reply(statuses[index], item.submission, item.destination);
    }
  }
  return make_listing_response({}, "transfers", statuses,
                               [get_name = call.get_name_lookup()](const TransferStatus& status) {
                                 return describe_transfer(status, get_name);
                               });
}

}  // namespace obt
