#include "custody/messaging/message_router.h"

#include "format/plan/pass.h"

namespace obt {
namespace {

constexpr ProblemKind kMessageRejected{"message_rejected", Severity::kWarning};
constexpr Duration kRejectionLifetime = 10min;
constexpr Duration kPathTimeout = 3s;
constexpr std::size_t kMaximumBacklogMessages = 64;
constexpr std::size_t kMaximumMailboxBytes = 32 * kMebibyte;
constexpr std::size_t kEnvelopeBatchBytes = 16 * kKibibyte;
constexpr Duration kMaximumRelayDelay = 2s;
constexpr std::size_t kLinkBytesPerRelayedByte = 2;  // Relayed messages may take half of an uplink.
constexpr std::size_t kNextPassCount = 8;
constexpr std::size_t kNextStationCount = 4;

}  // namespace

MessageRouter::MessageRouter(NodeContext& context, LinkLayer& link, PeerTable& peers)
    : context_(context), link_(link), peers_(peers) {
  add_handler<Envelope>(std::bind_front(&MessageRouter::handle_envelope, this));
  peers_.contact_observers.add_observer([this](NodeId peer, ContactState state) {
    if (state == ContactState::kOpen) handle_contact_open(peer);
  });
}

void MessageRouter::dispatch_messages(const MessageOrigin& origin, ByteView messages) {
  try {
    for (Decoder decoder(messages); !decoder.get_remaining().empty();) {
      const std::uint64_t type = decoder.read_varint();
      dispatch_message(origin, type, decoder.read_raw(decoder.read_varint()));
    }
  } catch (const Error& error) {
    reject_message(origin.node, error.what());
  }
}

void MessageRouter::dispatch_message(const MessageOrigin& origin, std::uint64_t type, ByteView body) {
  if (type > convert_to_varint(MessageType::kMaximum) ||
      type == convert_to_varint(MessageType::kRetiredShardCheck))
    return;
  const auto handler = handlers_.find(static_cast<MessageType>(type));
  // A beacon can be replayed, so it may only ask for data or carry a signed plan.
  if (handler == handlers_.end() ||
      (origin.path == MessagePath::kBeacon && handler->first != MessageType::kDemand &&
       handler->first != MessageType::kPlanChunk))
    return reject_message(origin.node, fmt::format("type={} is unexpected", type));
  try {
    handler->second(origin, body);
  } catch (const Error& error) {
    reject_message(origin.node, fmt::format("type={}: {}", type, error.what()));
  }
}

void MessageRouter::reject_message(NodeId sender, std::string_view cause) {
  ++context_.counters.invalid_messages;
  const std::string name = context_.get_name(sender);
  context_.problems.report_problem(
      kMessageRejected, {name, sender, fmt::format("a control message from {} was rejected: {}", name, cause),
                         "check that both nodes have the same cluster.toml and current keys"});
  rejection_expiries_[sender] = context_.get_time() + kRejectionLifetime;
  rejection_timer_.arm_after(kRejectionLifetime);
}

void MessageRouter::expire_rejections() {
  std::erase_if(rejection_expiries_, [this](const auto& item) {
    const auto& [sender, expiry] = item;
    const bool is_expired = expiry <= context_.get_time();
    is_expired ? context_.problems.clear_problem(kMessageRejected, context_.get_name(sender))
               : rejection_timer_.arm_at(expiry);
    return is_expired;
  });
}

bool MessageRouter::has_path(NodeId destination) const {
  return peers_.is_open(destination) || is_ground_path(destination) || find_relay(destination) != kNoNode;
}

bool MessageRouter::is_ground_path(NodeId destination) const {
  return !context_.is_orbital(context_.self) && !context_.is_orbital(destination);
}

std::set<NodeId> MessageRouter::list_next_stations(NodeId orbital_node) const {
  std::set<NodeId> stations;
  const WallTime now = context_.loop.get_wall_time();
  for (const Pass& pass : list_upcoming_passes(*context_.plan, orbital_node, now, kNextPassCount)) {
    if (stations.size() < kNextStationCount) stations.insert(pass.station);
  }
  return stations;
}

void MessageRouter::send_encoded(NodeId destination, Bytes message, Duration maximum_delay) {
  if (message.size() > kMaximumControlMessageBytes || context_.cluster.find_node(destination) == nullptr ||
      destination == context_.self) {
    return;
  }
  if (peers_.is_open(destination)) {
    link_.send_control_message(destination, std::move(message), maximum_delay);
  } else if (is_ground_path(destination)) {
    enqueue_until_open(destination, std::move(message));
  } else {
    if (unsealed_messages_[destination].size() + message.size() > kEnvelopeBatchBytes) flush_envelopes();
    Bytes& batch = unsealed_messages_[destination];
    batch.insert(batch.end(), message.begin(), message.end());
    envelope_timer_.arm_after(maximum_delay);
  }
}

void MessageRouter::post_encoded(NodeId orbital_node, Bytes message) {
  const Envelope envelope = seal_envelope(orbital_node, std::move(message), /*is_posted=*/true);
  if (context_.is_station(context_.self)) relay_envelope(envelope);
  for (const NodeId station : list_next_stations(orbital_node)) send_message(station, envelope);
}

void MessageRouter::enqueue_until_open(NodeId destination, Bytes message) {
  Backlog& backlog = backlogs_[destination];
  if (backlog.messages.size() == kMaximumBacklogMessages) backlog.messages.erase(backlog.messages.begin());
  backlog.messages.push_back(std::move(message));
  backlog.expiry = context_.loop.get_time() + kPathTimeout;
  expiry_timer_.arm_at(backlog.expiry);
  link_.request_contact(destination, backlog.expiry);
}

void MessageRouter::expire_backlogs() {
  std::erase_if(backlogs_, [&](const auto& item) { return item.second.expiry <= context_.loop.get_time(); });
  if (!backlogs_.empty()) expiry_timer_.arm_after(kPathTimeout);
}

void MessageRouter::flush_envelopes() {
  for (auto& [destination, messages] : std::exchange(unsealed_messages_, {})) {
    const NodeId relay = find_relay(destination);
    if (relay == kNoNode || messages.empty()) continue;
    send_message(relay, seal_envelope(destination, std::move(messages), /*is_posted=*/false));
  }
}

NodeId MessageRouter::find_relay(NodeId destination) const {
  if (context_.is_orbital(context_.self)) return peers_.select_relay_station();
  const auto relay = relays_.find(destination);
  return relay != relays_.end() && relay->second.expiry > context_.loop.get_time() ? relay->second.station
                                                                                   : kNoNode;
}

Envelope MessageRouter::seal_envelope(NodeId destination, Bytes message, bool is_posted) const {
  Envelope envelope{context_.self, destination, context_.boot_id, is_posted, std::move(message)};
  envelope.tag = compute_message_tag(context_.keys, destination, encode_value(envelope));
  return envelope;
}

void MessageRouter::handle_envelope(const MessageOrigin& sender, const Envelope& envelope) {
  const bool is_valid = sender.path == MessagePath::kDirect && !envelope.message.empty() &&
                        context_.is_orbital(envelope.origin) != context_.is_orbital(envelope.destination);
  if (is_valid && envelope.destination == context_.self && context_.is_station(sender.node)) {
    open_envelope(sender.node, envelope);
  } else if (is_valid && envelope.origin == sender.node && context_.is_station(context_.self)) {
    relay_envelope(envelope);
  } else {
    reject_message(sender.node, "its envelope has an invalid origin or destination");
  }
}

void MessageRouter::open_envelope(NodeId station, Envelope envelope) {
  const MessageTag tag = std::exchange(envelope.tag, {});
  if (!verify_message_tag(context_.keys, envelope.origin, encode_value(envelope), tag)) {
    if (!envelope.is_posted)
      return reject_message(station, fmt::format("its envelope is not authenticated by {}",
                                                 context_.get_name(envelope.origin)));
    ++context_.counters
          .invalid_messages;  // No problem: the station may have kept it since before a key change.
    return;
  }
  if (context_.is_orbital(envelope.origin)) {
    relays_[envelope.origin] = {station, context_.loop.get_time() + kPathTimeout};
  }
  const MessagePath path = envelope.is_posted ? MessagePath::kPosted : MessagePath::kRelayed;
  dispatch_messages({envelope.origin, envelope.origin_boot_id, path}, envelope.message);
}

void MessageRouter::relay_envelope(const Envelope& envelope) {
  if (peers_.is_open(envelope.destination) || !context_.is_orbital(envelope.destination)) {
    if (!context_.is_orbital(envelope.destination) || book_uplink_time(envelope))
      send_message(envelope.destination, envelope);
  } else if (envelope.is_posted && mailbox_bytes_ < kMaximumMailboxBytes) {
    Bytes& slot = mailbox_[{envelope.destination, envelope.origin, envelope.message.front()}];
    mailbox_bytes_ -= slot.size();
    slot = encode_message(envelope);
    mailbox_bytes_ += slot.size();
  }
}

// Ground nodes can produce messages faster than an uplink carries them. The excess is dropped here.
bool MessageRouter::book_uplink_time(const Envelope& envelope) {
  MonotonicTime& end_time = relay_end_times_[envelope.destination];
  const MonotonicTime now = context_.get_time();
  if (end_time > now + kMaximumRelayDelay) return false;
  const BitRate rate = link_.get_status(envelope.destination).send_rate;
  end_time = std::max(end_time, now) +
             compute_transmission_time(envelope.message.size() * kLinkBytesPerRelayedByte, rate)
                 .value_or(kMaximumRelayDelay);
  return true;
}

void MessageRouter::handle_contact_open(NodeId peer) {
  relay_end_times_.erase(peer);
  if (auto backlog = backlogs_.extract(peer)) {
    for (Bytes& message : backlog.mapped().messages) send_encoded(peer, std::move(message), 0s);
  }
  for (auto slot = mailbox_.lower_bound({peer, kNoNode, 0});
       slot != mailbox_.end() && std::get<0>(slot->first) == peer; slot = mailbox_.erase(slot)) {
    mailbox_bytes_ -= slot->second.size();
    send_encoded(peer, std::move(slot->second), 0s);
  }
}

}  // namespace obt
