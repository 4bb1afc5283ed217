// Measures the link to another ground node, or the commit latency of its disk.
#pragma once

#include "custody/messaging/message_router.h"

namespace obt {

struct GroundProbe {
  static constexpr MessageType kType = MessageType::kGroundProbe;
  std::uint64_t nonce = 0;  // 0: more padding follows, so this message needs no reply.
  Bytes padding;
  bool requests_commit = false;

  OBT_FIELDS(nonce, padding, requests_commit)
};

struct GroundProbeReply {
  static constexpr MessageType kType = MessageType::kGroundProbeReply;
  std::uint64_t nonce = 0;

  OBT_FIELDS(nonce)
};

class GroundProber {
 public:
  GroundProber(NodeContext& context, const LinkLayer& link, MessageRouter& router);

  // Neither calls back unless `peer` replies.
  void measure_rate(NodeId peer, std::uint64_t size_bytes, std::function<void(BitRate)> callback);
  void measure_commit_latency(NodeId peer, std::function<void(Duration)> callback);

 private:
  struct PendingProbe {
    NodeId peer = kNoNode;
    MonotonicTime send_time;
    std::function<void(Duration)> callback;  // Receives the time to the reply, less the round trip.
  };

  void send_probe(NodeId peer, bool requests_commit, std::function<void(Duration)> callback);
  void handle_probe(const MessageOrigin& origin, const GroundProbe& probe);
  void handle_reply(const MessageOrigin& origin, const GroundProbeReply& reply);

  NodeContext& context_;
  const LinkLayer& link_;
  MessageRouter& router_;
  std::uint64_t last_nonce_ = 0;
  std::map<std::uint64_t, PendingProbe> pending_probes_;  // By nonce.
};

}  // namespace obt
