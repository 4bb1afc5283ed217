// Requests and replies of any size between gateways. A request to this gateway itself is a plain call.
#pragma once

#include <any>

#include "custody/messaging/message_router.h"

namespace obt {

// Each request type names one as kMethod, and has a type Reply.
enum class GatewayMethod {
  kTransferLookup,
  kStatusPage,
  kOverview,
  kPullUsage,
  kPullEvents,
  kGroundRequests,
  kPendingPushes,
  kFollowedNodes,
  kMaximum = kFollowedNodes
};

struct EncodedError {
  std::uint32_t code = 0;
  std::string text;

  static EncodedError from_error(const Error& error) {
    return {static_cast<std::uint32_t>(error.get_code()), error.what()};
  }
  Error to_error() const { return {static_cast<ErrorCode>(code), "{}", text}; }
  OBT_FIELDS(code, text)
};

// One part of an encoded request or reply. A contact delivers the parts in order, or closes.
struct GatewayCall {
  static constexpr MessageType kType = MessageType::kGatewayCall;
  std::uint64_t nonce = 0;
  std::optional<GatewayMethod> method;  // Absent in a reply.
  Bytes data;
  bool has_next_part = false;
  std::optional<EncodedError> error;  // It replaces a reply.

  OBT_FIELDS(nonce, method, data, has_next_part, error)
};

// In each case but kError, the request may have been executed.
enum class RpcFailure { kNone, kError, kContactChange, kTimeout };

template <typename Reply>
struct RpcResult {
  Reply reply;
  std::optional<Error> error;
  RpcFailure failure = error ? RpcFailure::kError : RpcFailure::kNone;
};

template <typename Request>
using ReplyHandler = std::function<void(RpcResult<typename Request::Reply>)>;

// Runs complete_reply on a worker thread, and passes its result or its error on.
template <typename Request>
void reply_from_worker(EventLoop& loop, WorkLane lane,
                       std::function<typename Request::Reply()> complete_reply,
                       ReplyHandler<Request> send_reply) {
  const auto reply = std::make_shared<typename Request::Reply>();
  loop.submit_work(
      lane, [reply, complete_reply = std::move(complete_reply)] { *reply = complete_reply(); },
      [reply, send_reply = std::move(send_reply)](const std::optional<Error>& error) {
        send_reply({std::move(*reply), error});
      });
}

class GatewayRpc {
 public:
  template <typename Request>
  using RequestHandler = std::function<void(const Request&, const ReplyHandler<Request>&)>;

  GatewayRpc(const NodeContext& context, MessageRouter& router) : context_(context), router_(router) {}

  template <typename Request>
  void add_handler(const RequestHandler<Request>& handler) {
    handlers_[Request::kMethod] = {handler, [handler](ByteView data, const EncodedReplyHandler& send_reply) {
                                     handler(decode_tagged<Request>(data), [send_reply](const auto& result) {
                                       send_reply({encode_tagged(result.reply), result.error});
                                     });
                                   }};
  }

  // The contact with another gateway must be open. Only such a request has a timeout.
  template <typename Request>
  void send_request(NodeId gateway, const Request& request, Duration timeout,
                    const ReplyHandler<Request>& handle_reply) {
    if (gateway == context_.self)
      return std::any_cast<const RequestHandler<Request>&>(handlers_.at(Request::kMethod).typed_handler)(
          request, handle_reply);
    send_encoded_request(gateway, Request::kMethod, encode_tagged(request), timeout,
                         [handle_reply](const RpcResult<Bytes>& encoded) {
                           RpcResult<typename Request::Reply> result{{}, encoded.error, encoded.failure};
                           try {
                             if (!result.error)
                               result = {decode_tagged<typename Request::Reply>(encoded.reply)};
                           } catch (const Error& error) {
                             result = {{}, error};
                           }
                           handle_reply(std::move(result));
                         });
  }

  void handle_call(const MessageOrigin& origin, const GatewayCall& call);
  void handle_contact_change(NodeId gateway);

 private:
  using EncodedReplyHandler = std::function<void(const RpcResult<Bytes>&)>;
  using CallKey = std::pair<NodeId, std::uint64_t>;  // The peer and the nonce.
  struct Handler {
    std::any typed_handler;
    std::function<void(ByteView, const EncodedReplyHandler&)> encoded_handler;
  };

  void send_encoded_request(NodeId gateway, GatewayMethod method, const Bytes& data, Duration timeout,
                            EncodedReplyHandler handle_reply);
  void send_parts(NodeId gateway, GatewayCall call, ByteView data);
  void finish_request(const CallKey& key, const RpcResult<Bytes>& result);

  const NodeContext& context_;
  MessageRouter& router_;
  std::map<GatewayMethod, Handler> handlers_;
  std::uint64_t last_nonce_ = context_.random.draw_value<std::uint32_t>();
  std::map<CallKey, EncodedReplyHandler> open_requests_;
  std::map<NodeId, Bytes> received_parts_;  // Of each gateway's current call.
};

}  // namespace obt
