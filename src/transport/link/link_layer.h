// The service that the link layer gives to custody: contacts, bundles and control messages, for all peers.
#pragma once

#include "base/core/random.h"
#include "base/security/key_ring.h"
#include "format/bundle/transfer_bundle.h"
#include "format/plan/contact_plan.h"
#include "format/plan/crosslink_plan.h"
#include "transport/link/link_threads.h"
#include "transport/link/neighborhood.h"
#include "transport/link/pass_sharing.h"
#include "transport/link/peer_mismatch.h"

namespace obt {

inline constexpr std::size_t kMaximumControlMessageBytes = 256 * kKibibyte;
inline constexpr std::size_t kMaximumBundleBytes = 32 * kMebibyte;
inline constexpr std::size_t kMaximumBeaconPayloadBytes = 400;

enum class ContactState {
  kClosed,
  kBlind,  // Orbital nodes only: a planned window in which the station is not heard. Carries only bundles.
  kOpen,   // The peer is heard, and its boot id is known.
};

enum class BundleOutcome {
  kDelivered,     // The peer's link layer received all of it. This is not custody.
  kLost,          // The link layer gave it up, or the contact closed before it was sent.
  kUnknown,       // It was sent blind, or the contact closed before its report arrived.
  kProbablyLost,  // It was taken after the peer fell silent. Only the reverse direction may have ended.
};

struct OutboundBundle {
  EncodedBundle bundle;
  std::uint64_t token = 0;                       // Increases with each bundle that is taken for one peer.
  std::optional<std::uint64_t> following_bytes;  // Of the backlog after it. Known shortly before its end.
  bool is_document = false;                      // No later bundle overtakes it.
};

// Of one direction of a link.
struct PacketCounts {
  std::uint64_t sent = 0;
  std::uint64_t received = 0;

  OBT_FIELDS(sent, received)
};

struct LinkStatus {
  NodeId peer = kNoNode;
  ContactState state = ContactState::kClosed;
  std::uint64_t contact_number = 0;  // Increases whenever the state becomes kClosed.
  BootId peer_boot_id{};             // Valid in kOpen.
  std::optional<PeerMismatch> mismatch;
  std::uint32_t unknown_key_count = 0;  // Increases at most twice a second while the peer's key is unknown.
  NodeId pass_holder = kNoNode;         // Of a relayed contact: the orbital node whose pass it uses.
  std::optional<MonotonicTime> last_heard_time;
  BitRate send_rate;           // The pacing rate.
  BitRate expected_send_rate;  // From the plan or the configuration.
  BitRate receive_rate;        // Measured recently; 0 while the peer sends no data.
  Duration round_trip_time{};
  double loss_fraction = 0;  // Of sent packets.
  // The fragment size that suits the convergence layer at this rate. Custody rounds it to whole segments.
  std::uint64_t preferred_fragment_bytes = 0;
  // Totals of IP packet bytes since the process started.
  std::uint64_t sent_bytes = 0;
  std::uint64_t sent_feedback_bytes = 0;  // Beacons, reports and control messages, with their headers.
  std::uint64_t received_bytes = 0;
  // Totals since the process started, from the first to the last packet that arrived in each contact.
  PacketCounts inbound_packets;
  PacketCounts outbound_packets;
  // Totals of the bundle bytes that used the passes of other nodes.
  std::uint64_t relayed_sent_bytes = 0;
  std::uint64_t relayed_received_bytes = 0;
};

struct RejectedPacketCounts {
  std::uint64_t malformed = 0;
  std::uint64_t unauthenticated = 0;
  std::uint64_t replayed = 0;

  void operator+=(const RejectedPacketCounts& other) {
    malformed += other.malformed;
    unauthenticated += other.unauthenticated;
    replayed += other.replayed;
  }
};

struct RelayReport;

// Callbacks run on the engine's thread, never from within a LinkLayer method, and may call any such method.
class LinkClient {
 public:
  virtual ~LinkClient() = default;
  // Leaving kOpen discards queued control messages, after every outstanding bundle has had its outcome.
  // When one end closes a contact or restarts, the other end also leaves kOpen before it delivers anything
  // of the next contact.
  virtual void handle_contact_state(NodeId peer, ContactState state) = 0;
  // Called about 50 ms before the bundle's first packet is due. After nullopt, the link layer asks again only
  // after notify_bundle_ready() or a change of contact state.
  virtual std::optional<OutboundBundle> take_bundle(NodeId peer) = 0;
  // Compares the next bundle's rank with that of the last one taken. With `less`, it is taken at once and
  // overtakes the bundles that have not started.
  virtual std::weak_ordering compare_next_rank(NodeId /*peer*/) { return std::weak_ordering::equivalent; }
  virtual void handle_bundle_outcome(NodeId peer, std::uint64_t token, BundleOutcome outcome) = 0;  // Once.
  // May precede kUnknown: the peer has reported these ranges of the encoded bundle.
  virtual void handle_partial_delivery(NodeId peer, std::uint64_t token, const IntervalSet& ranges) = 0;
  // Called just before kBlind ends, if the pass began late or only the stations' clocks had the window: the
  // bundles of this blind period whose tokens are below end_token count as not sent.
  virtual void handle_blind_loss(NodeId peer, std::uint64_t end_token) = 0;
  // Bundles arrive in any order and in any contact state. One that was sent blind can be a replay from
  // before this node's restart.
  virtual void handle_bundle(NodeId peer, const Buffer& bundle) = 0;
  // A bundle that will not be completed, because the contact is closing or its sender has given it up.
  virtual void handle_partial_bundle(NodeId peer, const PartialBundle& bundle) = 0;
  // In kOpen only: in order, exactly once, and bound to this node's boot id.
  virtual void handle_control_message(NodeId peer, ByteView message) = 0;
  virtual void handle_beacon_payload(NodeId peer, ByteView payload) = 0;
  virtual void handle_mismatch(NodeId /*peer*/, const std::optional<PeerMismatch>& /*mismatch*/) {}
  // The peer has used a key that this node lacks. Neither this nor an introduction is authenticated.
  virtual void handle_unknown_key(NodeId /*peer*/) {}
  virtual void handle_introduction(ByteView /*introduction*/) {}
  // These three are called only in a fleet with crosslinks.
  virtual NeighborClient* get_neighbor_client() { return nullptr; }
  virtual void handle_pass_grants(const PassGrants& /*grants*/) {}
  virtual void handle_relay_report(const RelayReport& /*report*/) {}
  // While it is true, an orbital node of a large fleet searches faster for contacts that the plan lacks.
  virtual bool has_transfers() const { return false; }
};

// What a LinkLayer offers for all peers, and a LinkSet for those of its thread.
class ContactControl {
 public:
  virtual ~ContactControl() = default;
  // Ground peers only: beacons to `peer` until end_time. A ground contact stays open while either end
  // requests it or has traffic, and closes within 1.5 s of silence. Space contacts open by themselves.
  virtual void request_contact(NodeId peer, MonotonicTime end_time) = 0;
  // Ground peers only: keeps a contact open permanently. While neither end requests it or has traffic, it is
  // dormant: it costs almost nothing, and closes within 9 s of silence or 1.5 s of the next use.
  virtual void maintain_contact(NodeId peer) = 0;
  virtual void notify_bundle_ready(NodeId peer) = 0;
  // Requires kOpen. Goes before bundles, and is delivered unless the contact closes. It may wait up to
  // maximum_delay to share a packet with a report or with data.
  virtual void send_control_message(NodeId peer, Bytes message, Duration maximum_delay) = 0;
  // Up to 400 bytes that beacons to `peer` carry until the next contact is open at both ends. Unreliable.
  virtual void set_beacon_payload(NodeId peer, Bytes payload) = 0;
  virtual LinkStatus get_status(NodeId peer) const = 0;  // Constant time.
  virtual std::vector<LinkStatus> list_statuses() const = 0;
  virtual RejectedPacketCounts get_rejected_packet_counts() const = 0;
};

class LinkLayer : public ContactControl {
 public:
  virtual void set_plan(SharedPlan plan) = 0;
  // These four have an effect only on an orbital node of a fleet with crosslinks.
  virtual void set_announcement(Bytes announcement) = 0;  // See Neighbor.
  // `hops` ends with the destination. Messages may be lost or reordered.
  virtual void send_neighbor_message(std::vector<NodeId> hops, Buffer message) = 0;
  virtual void set_crosslink_plan(std::span<const Crosslink> crosslinks) = 0;
  virtual void set_pass_demand(const PassDemand& demand) = 0;
  // One datagram, without encryption, to a node of the cluster. It needs no contact, and may arrive twice.
  virtual void send_introduction(NodeId peer, Bytes introduction) = 0;
  // Takes effect at once: no further datagram is sent on a space link. The node still receives.
  virtual void set_inhibited(bool is_inhibited) = 0;
  // What the fastest link of the plan needs to have under way to this node.
  virtual std::uint64_t get_receive_window_bytes() const = 0;
};

struct LinkEnvironment {
  const ClusterConfig& cluster;
  NodeId self;
  BootId boot_id;
  const KeyRing& keys;
  EventLoop& loop;  // The engine's.
  RandomSource& random;
  LinkThreads& link_threads;
  ProblemRegistry& problems;
};

std::unique_ptr<LinkLayer> create_link_layer(const LinkEnvironment& environment, LinkClient& client);

}  // namespace obt
