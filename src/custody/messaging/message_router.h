// Best-effort delivery of control messages to any node: directly, through a station, or through its mailbox.
#pragma once

#include "custody/messaging/peer_table.h"

namespace obt {

enum class MessagePath { kDirect, kRelayed, kPosted, kBeacon };

struct MessageOrigin {
  NodeId node = kNoNode;  // Authenticated end to end.
  BootId boot_id{};
  MessagePath path = MessagePath::kDirect;
};

class MessageRouter {
 public:
  MessageRouter(NodeContext& context, LinkLayer& link, PeerTable& peers);

  template <typename Message>
  void add_handler(std::function<void(const MessageOrigin&, const Message&)> handler) {
    handlers_[Message::kType] = [handler = std::move(handler)](const MessageOrigin& origin, ByteView body) {
      handler(origin, decode_tagged<Message>(body));
    };
  }

  // Opens a ground contact if necessary. Drops the message if there is no path.
  template <typename Message>
  void send_message(NodeId destination, const Message& message, Duration maximum_delay = 0s) {
    send_encoded(destination, encode_message(message), maximum_delay);
  }
  // Ground nodes only: leaves the message at the stations of the orbital node's next contacts, where it
  // replaces this node's earlier message of the same type.
  template <typename Message>
  void post_message(NodeId orbital_node, const Message& message) {
    post_encoded(orbital_node, encode_message(message));
  }
  // False if send_message() would drop the message at once.
  bool has_path(NodeId destination) const;
  std::set<NodeId> list_next_stations(NodeId orbital_node) const;

  // `messages` is a concatenation of encoded messages. Unknown types are skipped. A message that fails
  // is counted and listed as a problem, and does not affect the next.
  void dispatch_messages(const MessageOrigin& origin, ByteView messages);

 private:
  struct Relay {
    NodeId station = kNoNode;
    MonotonicTime expiry;
  };
  struct Backlog {
    std::vector<Bytes> messages;
    MonotonicTime expiry;
  };
  using MailboxKey = std::tuple<NodeId, NodeId, std::uint8_t>;  // Destination, origin and message type.

  void dispatch_message(const MessageOrigin& origin, std::uint64_t type, ByteView body);
  void reject_message(NodeId sender, std::string_view cause);
  void expire_rejections();
  bool is_ground_path(NodeId destination) const;
  void send_encoded(NodeId destination, Bytes message, Duration maximum_delay);
  void post_encoded(NodeId orbital_node, Bytes message);
  void enqueue_until_open(NodeId destination, Bytes message);
  void expire_backlogs();
  void flush_envelopes();
  NodeId find_relay(NodeId destination) const;
  Envelope seal_envelope(NodeId destination, Bytes message, bool is_posted) const;
  void handle_envelope(const MessageOrigin& sender, const Envelope& envelope);
  void open_envelope(NodeId station, Envelope envelope);
  void relay_envelope(const Envelope& envelope);
  bool book_uplink_time(const Envelope& envelope);
  void handle_contact_open(NodeId peer);

  NodeContext& context_;
  LinkLayer& link_;
  PeerTable& peers_;
  std::map<MessageType, std::function<void(const MessageOrigin&, ByteView)>> handlers_;
  std::map<NodeId, Relay> relays_;  // The station through which each orbital node was last heard.
  std::map<NodeId, MonotonicTime>
      relay_end_times_;  // When the envelopes relayed to each orbital node will have left.
  std::map<NodeId, Backlog> backlogs_;
  std::map<NodeId, Bytes> unsealed_messages_;  // Those of one loop iteration share an envelope.
  std::map<MailboxKey, Bytes> mailbox_;
  std::size_t mailbox_bytes_ = 0;
  std::map<NodeId, MonotonicTime> rejection_expiries_;  // When the problem of each sender clears.
  Timer rejection_timer_{context_.loop, [this] { expire_rejections(); }};
  Timer envelope_timer_{context_.loop, [this] { flush_envelopes(); }};
  Timer expiry_timer_{context_.loop, [this] { expire_backlogs(); }};
};

}  // namespace obt
