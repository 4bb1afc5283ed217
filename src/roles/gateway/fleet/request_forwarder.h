// Passes each ground request to the owner of its orbital node, which may be this gateway.
//
// The requests of one stream are under way at one gateway at a time, so they keep their order. If that
// gateway does not reply, the next owner gets them with the same ids, which the log takes only once.
#pragma once

#include "archive/status/messages.h"
#include "roles/common/transfer_factory.h"
#include "roles/gateway/fleet/gateway_rpc.h"
#include "roles/gateway/pull/ground_requests.h"

namespace obt {

struct ForwardedRequest {
  Manifest manifest;
  Submission submission;
  std::optional<DataSet> data_set;
  bool may_be_logged = false;
  bool is_batch_item = false;

  OBT_FIELDS(manifest, submission, data_set, may_be_logged, is_batch_item)
};

struct ForwardedResult {
  std::variant<TransferStatus, EncodedError> result;
  // These three are as in DataSetRequest.
  DataSet data_set;
  std::map<std::uint64_t, TransferId> repeated_ids;
  std::optional<EncodedError> key_conflict;

  OBT_FIELDS(result, data_set, repeated_ids, key_conflict)
};

struct ForwardedRequestList {
  static constexpr GatewayMethod kMethod = GatewayMethod::kGroundRequests;
  struct Reply {
    std::vector<ForwardedResult> results;  // One for each request.

    OBT_FIELDS(results)
  };
  std::vector<ForwardedRequest> requests;

  OBT_FIELDS(requests)
};

class RequestForwarder {
 public:
  struct Handlers {
    std::function<void(GroundRequest)> execute_request;  // On this gateway. It may throw Error.
    // The log certainly lacks the request, which is therefore refused.
    std::function<void(const TransferStatus&, StatusCallback)> record_refusal;
  };

  RequestForwarder(const NodeContext& context, const PeerTable& peers, GatewayRpc& rpc,
                   TransferFactory& factory, Handlers handlers)
      : context_(context), peers_(peers), rpc_(rpc), factory_(factory), handlers_(std::move(handlers)) {}

  void submit_request(GroundRequest request);
  void handle_request_list(const ForwardedRequestList& list,
                           const ReplyHandler<ForwardedRequestList>& send_reply) const;

 private:
  using StreamKey = std::pair<NodeId, std::string>;
  struct StreamQueue {
    std::deque<GroundRequest> waiting_requests;
    std::vector<GroundRequest> forwarded_requests;
    std::size_t local_count = 0;   // This gateway is executing them.
    int failed_attempt_count = 0;  // Since the last reply.
  };

  void dispatch_requests(const StreamKey& key);
  void execute_locally(const StreamKey& key, GroundRequest request);
  void forward_requests(const StreamKey& key, NodeId owner);
  void handle_reply(const StreamKey& key, RpcResult<ForwardedRequestList::Reply> result);
  void prepare_repetition(GroundRequest& request);
  void finish_request(const GroundRequest& request, const std::variant<TransferStatus, Error>& result) const;

  const NodeContext& context_;
  const PeerTable& peers_;
  GatewayRpc& rpc_;
  TransferFactory& factory_;
  const Handlers handlers_;
  std::map<StreamKey, StreamQueue> queues_;
};

}  // namespace obt
