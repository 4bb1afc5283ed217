// Submits many small transfers in order, so that they share disk syncs instead of waiting for one each.
#include <deque>

#include "api/submission_steps.h"
#include "base/core/parallel_jobs.h"
#include "format/content/containers/input_stream.h"
#include "format/content/tar_unpacker.h"
#include "format/manifest/push_names.h"
#include "roles/common/idempotency_keys.h"

namespace obt {
namespace {

constexpr std::uint64_t kMaximumBatchBodyBytes = 8 * kMebibyte;
constexpr std::size_t kMaximumItemCount = 20'000;
constexpr int kMaximumKeysPerItem = 32;
constexpr int kLookupThreadCount = 32;  // A lookup's time is the latency of the store.
// Consecutive small pushes share their calls of the engine. See journal/small-pushes.md.
constexpr std::size_t kMaximumGroupedPushCount = 64;
constexpr std::uint64_t kMaximumGroupedPushBytes = 16 * kKibibyte;

struct BatchItem {
  Submission submission;
  std::optional<Bytes> content;  // Absent for a pull.
  NodeId destination = kNoNode;
};

using Reply = std::variant<TransferStatus, Error>;

bool is_acceptance(const Reply& reply) {
  const auto* status = std::get_if<TransferStatus>(&reply);
  return status != nullptr && status->state != TransferState::kRefused;
}

// The engine's replies. Only the loop's thread uses it, until it is complete.
struct ReplyList : std::enable_shared_from_this<ReplyList> {
  std::function<void(Reply)> append_slot() {
    replies.emplace_back();
    ++pending_count;
    return [list = shared_from_this(), index = replies.size() - 1](Reply reply) {
      if (!is_acceptance(reply)) *list->has_failed = true;
      list->replies[index] = std::move(reply);
      if (--list->pending_count == 0 && list->completion_callback)
        std::exchange(list->completion_callback, nullptr)(*list->has_failed);
    };
  }

  using Operation = std::function<void(Engine&, const std::function<void(Reply)>&)>;

  // Appends the operation's reply, unless the batch has failed already.
  void apply_operation(Engine& engine, const Operation& operation) {
    if (*has_failed) return;
    const auto callback = append_slot();
    try {
      operation(engine, callback);
    } catch (const Error& error) {
      callback(error);
    }
  }

  // Each call of the engine starts with this, so that a commit takes no call of its own.
  void commit_written_pushes(Engine& engine) {
    for (const std::shared_ptr<PushWriter>& writer : std::exchange(written_pushes, {})) {
      apply_operation(engine, [&](Engine&, const auto& callback) { engine.commit_push(writer, callback); });
      if (*has_failed) engine.cancel_push(writer);
    }
  }

  // Returns nullopt if the batch has failed.
  std::optional<PushStart> begin_push(NodeRuntime& node, const Submission& submission) {
    node.get_catalog().load_idempotency_key(submission.idempotency_key);
    return node.call_engine<std::optional<PushStart>>([&](Engine& engine, const auto& callback) {
      commit_written_pushes(engine);
      *has_failed ? callback(std::nullopt) : engine.begin_push(submission, callback);
    });
  }

  // Begins as many of `items` as have storage at once. It stops at an error, which begin_push() then reports.
  void begin_further_pushes(NodeRuntime& node, std::span<const BatchItem> items) {
    if (items.empty()) return;
    node.run_on_engine([&](Engine& engine) {
      try {
        for (const BatchItem& item : items) {
          std::shared_ptr<PushWriter> writer = engine.try_begin_push(item.submission);
          if (!writer) return;
          begun_pushes.push_back(std::move(writer));
        }
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
      }
    });
  }

  void cancel_begun_pushes(NodeRuntime& node) {
    if (begun_pushes.empty()) return;
    node.run_on_engine([this](Engine& engine) {
      for (const std::shared_ptr<PushWriter>& writer : std::exchange(begun_pushes, {}))
        engine.cancel_push(writer);
    });
  }

  // These two return has_failed.
  bool run_operation(NodeRuntime& node, const Operation& operation) {
    return node.call_engine<bool>([&](Engine& engine, const auto& return_result) {
      commit_written_pushes(engine);
      apply_operation(engine, operation);
      return_result(*has_failed);
    });
  }
  bool wait_until_complete(NodeRuntime& node) {
    return node.call_engine<bool>([this](Engine& engine, const auto& callback) {
      commit_written_pushes(engine);
      if (pending_count == 0) return callback(*has_failed);
      completion_callback = callback;
    });
  }

  // The request's thread changes these two between calls of the engine.
  std::deque<std::shared_ptr<PushWriter>> begun_pushes;  // Of the next items.
  std::vector<std::shared_ptr<PushWriter>> written_pushes;
  std::vector<Reply> replies;
  std::shared_ptr<bool> has_failed = std::make_shared<bool>();
  std::size_t pending_count = 0;
  std::function<void(bool)> completion_callback;
};

BatchItem parse_item(const ApiCall& call, QueryParameters parameters) {
  std::erase_if(parameters, [](const auto& parameter) { return parameter.second.empty(); });
  check_parameter_names(parameters,
                        list_push_parameters({"direction", "content", "node", "prefix", "prefetch"}));
  const auto direction = parse_parameter(parameters, "direction", parse_enum<Direction, kDirectionNames>);
  BatchItem item{.submission = read_submission(call, parameters, direction)};
  validate_stream_name(item.submission.stream);
  if (direction == Direction::kPush) {
    validate_file_name(item.submission.name);
    validate_key_component(item.submission.stream);
    validate_key_component(item.submission.name);
    item.content = parse_hex(get_parameter(parameters, "content"));
    item.submission.size_bytes = item.content->size();
  } else {
    validate_object_name(item.submission.name);
    item.destination = get_pull_destination({call.node, call.request, parameters});
  }
  return item;
}

// Each item is converted as soon as it ends, because a whole document can take 70 times the size of its text.
std::vector<BatchItem> parse_items(const ApiCall& call, const std::string& text) {
  using Event = Json::parse_event_t;
  const auto make_format_error = [](std::string_view cause) {
    return Error(ErrorCode::kInvalidArgument, "a batch must be an array of objects with string values: {}",
                 cause);
  };
  std::vector<BatchItem> items;
  int key_count = 0;
  const auto handle_event = [&](int depth, Event event, Json& value) {
    constexpr std::array kStartEvents = {Event::array_start, Event::object_start, Event::value};  // By depth.
    if (std::ranges::count(kStartEvents, event) > 0 && event != kStartEvents.at(depth))
      throw make_format_error(fmt::format("a value at depth {} has another type", depth));
    if (event == Event::key && ++key_count > kMaximumKeysPerItem)
      throw make_format_error(fmt::format("item {} has over {} keys", items.size(), kMaximumKeysPerItem));
    if (event != Event::object_end) return true;
    if (items.size() == kMaximumItemCount)
      throw Error(ErrorCode::kInvalidArgument, "the batch exceeds the limit of {} items", kMaximumItemCount);
    items.push_back(parse_item(call, value.get<QueryParameters>()));
    key_count = 0;
    return false;
  };
  try {
    std::ignore = Json::parse(text, handle_event);
  } catch (const Json::exception& error) {
    throw make_format_error(error.what());
  }
  return items;
}

void check_reply(const BatchItem& item, const TransferStatus& status) {
  item.content ? check_push_reply(status, item.submission, compute_sha256(*item.content))
               : check_pull_reply(status, item.submission);
}

bool may_miss_deadline(const Submission& submission) {
  return submission.deadline && submission.if_infeasible == InfeasiblePolicy::kRefuse;
}

// The leading pushes of `items` whose admission does not depend on the commits of their predecessors.
std::span<const BatchItem> select_grouped_pushes(const Catalog& catalog, std::span<const BatchItem> items) {
  items = items.first(std::min(items.size(), kMaximumGroupedPushCount - 1));
  const auto can_join_group = [&](const BatchItem& item) {
    const Submission& submission = item.submission;
    return item.content && item.content->size() <= kMaximumGroupedPushBytes &&
           !may_miss_deadline(submission) && submission.keep_latest == 0 &&
           (submission.idempotency_key.empty() || !read_key_holder(catalog, submission.idempotency_key));
  };
  return {items.begin(), std::ranges::find_if_not(items, can_join_group)};
}

// Submits the first of `items`, without waiting for the reply. Returns whether it may have been refused.
bool submit_first_item(const ApiCall& call, std::span<const BatchItem> items, ReplyList& replies) {
  const BatchItem& item = items.front();
  if (!item.content) {
    // The catalog's memory may not hold the transfers of all items at once.
    if (call.node.get_self().role == Role::kOrbital) {
      if (const auto holder = read_key_holder(call.node.get_catalog(), item.submission.idempotency_key))
        check_reply(item, *holder);
    }
    return replies.run_operation(call.node, [&](Engine& engine, const auto& callback) {
      engine.submit_pull(item.destination, item.submission, callback, callback);
    }) || may_miss_deadline(item.submission);
  }
  if (replies.begun_pushes.empty()) {
    const std::optional<PushStart> start = replies.begin_push(call.node, item.submission);
    if (!start) return true;
    if (const auto* status = std::get_if<TransferStatus>(&*start)) {
      check_reply(item, *status);
      return replies.run_operation(call.node, [&](Engine&, const auto& callback) { callback(*status); });
    }
    replies.begun_pushes.push_back(std::get<std::shared_ptr<PushWriter>>(*start));
    replies.begin_further_pushes(call.node, select_grouped_pushes(call.node.get_catalog(), items.subspan(1)));
  }
  const std::shared_ptr<PushWriter> writer = replies.begun_pushes.front();
  replies.begun_pushes.pop_front();
  cancel_push_on_error(call, writer, [&] {
    const ByteSource source = create_memory_source(*item.content);
    writer->write_file(item.submission.is_directory ? validate_tar_stream(source) : source);
  });
  replies.written_pushes.push_back(writer);
  return may_miss_deadline(item.submission) || !writer->get_storage_error().empty();
}

// An item that is not accepted ends the batch. Otherwise a retry could accept it after its successors.
std::vector<Reply> submit_items(const ApiCall& call, std::vector<BatchItem>& items) {
  const auto list = std::make_shared<ReplyList>();
  const auto get_queue = [&](std::size_t index) {
    return std::tie(items[index].destination, items[index].submission.stream);
  };
  const bool is_gateway = call.node.get_self().role == Role::kArchive;
  std::set<std::string> keys;
  std::optional<Error> last_error;
  try {
    for (std::size_t index = 0; index < items.size(); ++index) {
      Submission& submission = items[index].submission;
      submission.has_batch_failed = list->has_failed;
      const std::string key = is_gateway ? format_ground_request_key(submission, items[index].destination)
                                         : submission.idempotency_key;
      const bool repeats_key = !submission.idempotency_key.empty() && !keys.insert(key).second;
      // A gateway rejects a ground request together with its successors only for the same node and stream.
      const bool ends_queue =
          is_gateway && index + 1 < items.size() && get_queue(index) != get_queue(index + 1);
      if ((submit_first_item(call, std::span(items).subspan(index), *list) || repeats_key || ends_queue) &&
          list->wait_until_complete(call.node))
        break;
      if (repeats_key) check_reply(items[index], std::get<TransferStatus>(list->replies.back()));
    }
  } catch (const Error& error) {
    last_error = error;
  }
  list->cancel_begun_pushes(call.node);
  list->wait_until_complete(call.node);
  std::vector<Reply> replies = std::move(list->replies);
  for (std::size_t index = 0; index < replies.size(); ++index) {
    try {  // A concurrent request with the same key may have won.
      if (is_acceptance(replies[index])) check_reply(items[index], std::get<TransferStatus>(replies[index]));
    } catch (const Error& error) {
      replies[index] = error;
    }
  }
  if (last_error) replies.emplace_back(*last_error);
  return replies;
}

}  // namespace

HttpResponse submit_batch(const ApiCall& call) {
  const BodyText body = read_body_text(call.request, kMaximumBatchBodyBytes);
  std::vector<BatchItem> items = parse_items(call, body.text);
  require_record_space(call,
                       std::ranges::count_if(items, [](const BatchItem& item) { return !item.content; }));
  const auto prepare_item = [&](std::size_t index) {
    if (!items[index].content) prepare_pull(call, items[index].submission, items[index].destination);
  };
  run_parallel_jobs(items.size(), prepare_item,
                    call.node.get_self().role == Role::kArchive ? kLookupThreadCount : 1);
  JsonWriter document;
  unsigned http_status = 200;
  std::vector<TransferStatus> statuses;
  bool has_failed = false;
  for (Reply& reply : submit_items(call, items)) {
    if (!is_acceptance(reply) && std::exchange(has_failed, true)) continue;
    if (const Error* error = std::get_if<Error>(&reply)) {
      document.add_field("error", std::string(error->what()));
      document.add_field("failed_index", statuses.size());
      http_status = to_http_status(error->get_code());
    } else {
      statuses.push_back(std::get<TransferStatus>(std::move(reply)));
      mark_vanished_file(call, statuses.back());
    }
  }
  HttpResponse response = make_listing_response(
      std::move(document), "transfers", std::move(statuses),
      [get_name = call.get_name_lookup(), token = call.token](const TransferStatus& status) {
        return describe_transfer(status, get_name, token);
      });
  response.status = http_status;
  return response;
}

}  // namespace obt
