#include "roles/gateway/fleet/request_forwarder.h"

#include <ranges>

#include "roles/common/command_log.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumForwardedCount = 1024;
constexpr int kForwardingAttemptCount = 3;
constexpr Duration kForwardingTimeout = 3 * kStoreTimeout;
constexpr Duration kKeyedForwardingTimeout = 2min;  // A new owner first reads the node's whole pull log.

}  // namespace

void RequestForwarder::submit_request(GroundRequest request) {
  const StreamKey key(request.manifest.orbital_node, request.manifest.stream);
  queues_[key].waiting_requests.push_back(std::move(request));
  dispatch_requests(key);
}

// A callback may submit another request, so the queue is looked up again after each.
void RequestForwarder::dispatch_requests(const StreamKey& key) {
  for (auto item = queues_.find(key); item != queues_.end(); item = queues_.find(key)) {
    StreamQueue& queue = item->second;
    if (!queue.forwarded_requests.empty()) return;
    if (queue.waiting_requests.empty()) {
      if (queue.local_count == 0) queues_.erase(item);
      return;
    }
    const NodeId gateway = queue.local_count > 0 ? context_.self : peers_.select_gateway(key.first);
    const GroundRequest& next = queue.waiting_requests.front();
    const bool has_batch_failed =
        next.submission.has_batch_failed && *next.submission.has_batch_failed && !next.may_be_logged;
    if (!has_batch_failed && gateway != context_.self) return forward_requests(key, gateway);
    GroundRequest request = std::move(queue.waiting_requests.front());
    queue.waiting_requests.pop_front();
    has_batch_failed ? request.error_callback(make_batch_error()) : execute_locally(key, std::move(request));
  }
}

void RequestForwarder::execute_locally(const StreamKey& key, GroundRequest request) {
  ++queues_.at(key).local_count;
  const auto handle_result = [this, key, request](const auto& result) {
    if (StreamQueue& queue = queues_.at(key); --queue.local_count == 0 && queue.waiting_requests.empty())
      queues_.erase(key);
    finish_request(request, result);
  };
  request.callback = handle_result;
  request.error_callback = handle_result;
  try {
    handlers_.execute_request(std::move(request));
  } catch (const Error& error) {
    handle_result(error);
  }
}

void RequestForwarder::forward_requests(const StreamKey& key, NodeId owner) {
  StreamQueue& queue = queues_.at(key);
  ForwardedRequestList list;
  for (; !queue.waiting_requests.empty() && list.requests.size() < kMaximumForwardedCount;
       queue.waiting_requests.pop_front()) {
    const std::shared_ptr<bool>& has_batch_failed =
        queue.waiting_requests.front().submission.has_batch_failed;
    if (has_batch_failed && *has_batch_failed && !list.requests.empty()) break;
    const GroundRequest& request =
        queue.forwarded_requests.emplace_back(std::move(queue.waiting_requests.front()));
    list.requests.push_back({request.manifest, request.submission,
                             request.data_set ? std::optional(request.data_set->data_set) : std::nullopt,
                             request.may_be_logged, request.submission.has_batch_failed != nullptr});
  }
  const bool has_key = std::ranges::any_of(list.requests, [](const ForwardedRequest& request) {
    return !request.submission.idempotency_key.empty();
  });
  rpc_.send_request<ForwardedRequestList>(owner, list, has_key ? kKeyedForwardingTimeout : kForwardingTimeout,
                                          std::bind_front(&RequestForwarder::handle_reply, this, key));
}

void RequestForwarder::handle_reply(const StreamKey& key, RpcResult<ForwardedRequestList::Reply> result) {
  StreamQueue& queue = queues_.at(key);
  std::vector<GroundRequest> requests =
      queue.forwarded_requests;  // They block the queue during the callbacks.
  if (!result.error && result.reply.results.size() != requests.size())
    result.error = Error(ErrorCode::kMalformedData, "the reply does not have {} results", requests.size());
  queue.failed_attempt_count = result.error ? queue.failed_attempt_count + 1 : 0;
  if (result.error && queue.failed_attempt_count < kForwardingAttemptCount) {
    for (GroundRequest& request : std::views::reverse(requests)) {
      prepare_repetition(request);
      queue.waiting_requests.push_front(std::move(request));
    }
  } else if (result.error) {
    queue.failed_attempt_count = 0;
    for (const GroundRequest& request : requests)
      request.error_callback(make_unconfirmed_error(request, result.error->what()));
  } else {
    for (std::size_t index = 0; index < requests.size(); ++index) {
      ForwardedResult& forwarded = result.reply.results[index];
      if (const auto* error = std::get_if<EncodedError>(&forwarded.result)) {
        finish_request(requests[index], error->to_error());
        continue;
      }
      if (DataSetRequest* data_set = requests[index].data_set.get()) {
        data_set->data_set = std::move(forwarded.data_set);
        data_set->repeated_ids = std::move(forwarded.repeated_ids);
        if (forwarded.key_conflict) data_set->key_conflict = forwarded.key_conflict->to_error();
      }
      finish_request(requests[index], std::get<TransferStatus>(forwarded.result));
    }
  }
  queue.forwarded_requests.clear();
  dispatch_requests(key);
}

// The keys of a data set decide which of its pulls exist, and only a new record can report that again.
void RequestForwarder::prepare_repetition(GroundRequest& request) {
  request.may_be_logged = true;
  if (!request.data_set || request.submission.idempotency_key.empty()) return;
  request.manifest = factory_.create_data_set_manifest(request.manifest.orbital_node, request.submission,
                                                       request.data_set->data_set.indices.count_bytes());
}

void RequestForwarder::finish_request(const GroundRequest& request,
                                      const std::variant<TransferStatus, Error>& result) const {
  const auto* status = std::get_if<TransferStatus>(&result);
  if (status == nullptr) return request.error_callback(std::get<Error>(result));
  if (status->state != TransferState::kRefused || status->final_time) return request.callback(*status);
  if (request.submission.has_batch_failed) *request.submission.has_batch_failed = true;
  handlers_.record_refusal(*status, request.callback);
}

void RequestForwarder::handle_request_list(const ForwardedRequestList& list,
                                           const ReplyHandler<ForwardedRequestList>& send_reply) const {
  const auto reply = std::make_shared<ForwardedRequestList::Reply>();
  reply->results.resize(list.requests.size());
  const auto open_count = std::make_shared<std::size_t>(list.requests.size());
  const auto has_batch_failed = std::make_shared<bool>();
  std::optional<Error> first_error;  // The later requests must not overtake one that was not taken.
  for (std::size_t index = 0; index < list.requests.size(); ++index) {
    const ForwardedRequest& forwarded = list.requests[index];
    GroundRequest request{.manifest = forwarded.manifest,
                          .submission = forwarded.submission,
                          .may_be_logged = forwarded.may_be_logged};
    if (forwarded.is_batch_item) request.submission.has_batch_failed = has_batch_failed;
    if (forwarded.data_set)
      request.data_set =
          std::make_shared<DataSetRequest>(DataSetRequest{forwarded.submission, *forwarded.data_set});
    const auto set_result = [=,
                             data_set = request.data_set](std::variant<TransferStatus, EncodedError> value) {
      ForwardedResult& result = reply->results[index] = {std::move(value)};
      if (data_set) {
        result.data_set = data_set->data_set;
        result.repeated_ids = data_set->repeated_ids;
        if (data_set->key_conflict) result.key_conflict = EncodedError::from_error(*data_set->key_conflict);
      }
      if (--*open_count == 0) send_reply({std::move(*reply)});
    };
    request.callback = set_result;
    request.error_callback = [set_result](const Error& error) {
      set_result(EncodedError::from_error(error));
    };
    try {
      if (!first_error) handlers_.execute_request(request);
    } catch (const Error& error) {
      first_error = error;
    }
    if (first_error) request.error_callback(*first_error);
  }
}

}  // namespace obt
