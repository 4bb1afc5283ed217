#include "roles/gateway/fleet/gateway_rpc.h"

namespace obt {
namespace {

constexpr std::size_t kCallPartBytes = kMaximumControlMessageBytes / 2;
constexpr std::size_t kMaximumCallBytes = 256 * kMebibyte;

}  // namespace

void GatewayRpc::send_encoded_request(NodeId gateway, GatewayMethod method, const Bytes& data,
                                      Duration timeout, EncodedReplyHandler handle_reply) {
  const CallKey key(gateway, ++last_nonce_);
  open_requests_[key] = std::move(handle_reply);
  send_parts(gateway, {key.second, method}, data);
  context_.loop.schedule_callback(context_.get_time() + timeout, [this, key, timeout] {
    if (!open_requests_.contains(key)) return;
    const Error error(ErrorCode::kUnavailable, "{} has not replied within {} s", context_.get_name(key.first),
                      to_seconds(timeout));
    finish_request(key, {{}, error, RpcFailure::kTimeout});
  });
}

void GatewayRpc::send_parts(NodeId gateway, GatewayCall call, ByteView data) {
  do {
    const ByteView part = data.first(std::min(data.size(), kCallPartBytes));
    data = data.subspan(part.size());
    call.data.assign(part.begin(), part.end());
    call.has_next_part = !data.empty();
    router_.send_message(gateway, call);
  } while (call.has_next_part);
}

void GatewayRpc::handle_call(const MessageOrigin& origin, const GatewayCall& call) {
  if (!context_.is_gateway(origin.node) || origin.path != MessagePath::kDirect) return;
  Bytes data = std::exchange(received_parts_[origin.node], {});
  data.insert(data.end(), call.data.begin(), call.data.end());
  if (data.size() > kMaximumCallBytes)
    throw Error(ErrorCode::kMalformedData, "the call exceeds the limit of {} bytes", kMaximumCallBytes);
  if (call.has_next_part) {
    received_parts_[origin.node] = std::move(data);
  } else if (!call.method) {
    finish_request({origin.node, call.nonce},
                   {std::move(data), call.error ? std::optional(call.error->to_error()) : std::nullopt});
  } else {
    handlers_.at(*call.method)
        .encoded_handler(data,
                         [this, gateway = origin.node, nonce = call.nonce](const RpcResult<Bytes>& result) {
                           GatewayCall reply{nonce};
                           if (result.error) reply.error = EncodedError::from_error(*result.error);
                           send_parts(gateway, std::move(reply), result.reply);
                         });
  }
}

void GatewayRpc::handle_contact_change(NodeId gateway) {
  received_parts_.erase(gateway);
  std::vector<CallKey> keys;  // A reply handler may send further requests.
  for (const auto& [key, handler] : open_requests_) {
    if (key.first == gateway) keys.push_back(key);
  }
  const Error error(ErrorCode::kUnavailable, "the contact with {} has closed", context_.get_name(gateway));
  for (const CallKey& key : keys) finish_request(key, {{}, error, RpcFailure::kContactChange});
}

void GatewayRpc::finish_request(const CallKey& key, const RpcResult<Bytes>& result) {
  if (const auto request = open_requests_.extract(key)) request.mapped()(result);
}

}  // namespace obt
