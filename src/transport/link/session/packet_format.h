// The wire format of link packets. docs/link.md describes it.
#pragma once

#include "base/config/cluster_config.h"
#include "base/core/datagram_socket.h"
#include "base/wire/tagged_encoding.h"
#include "transport/link/session/aes_gcm.h"

namespace obt {

inline constexpr int kWireVersion = 2;
inline constexpr std::uint8_t kBeaconNibble = 1;
inline constexpr std::uint8_t kBeaconFirstByte = kBeaconNibble << 4 | kWireVersion;
// A node without crosslinks discards both. It would take any orbital node that it understood for a station.
inline constexpr std::uint8_t kCrosslinkBeaconFirstByte = 2 << 4 | kWireVersion;
inline constexpr std::uint8_t kRelayedUplinkFirstByte = 3 << 4 | kWireVersion;
// Of every wire version. Noise that lacks it counts as an invalid packet.
inline constexpr std::array<std::uint8_t, 4> kIntroductionPrefix{3 << 4 | 0xF, 'o', 'b', 't'};
inline bool is_introduction(ByteView datagram) {
  return datagram.size() >= kIntroductionPrefix.size() &&
         std::ranges::equal(datagram.first(kIntroductionPrefix.size()), kIntroductionPrefix);
}
inline constexpr std::size_t kShortHeaderBytes = 4;
inline constexpr std::size_t kAuthenticationTagBytes = Aes256Gcm::kTagBytes;
inline constexpr std::size_t kPacketOverheadBytes = kShortHeaderBytes + kAuthenticationTagBytes;
inline constexpr int kPacketNumberBits = 24;
inline constexpr std::uint64_t kMaximumPacketNumber = std::uint64_t{1} << 48;
inline constexpr std::size_t kSenderHintCount = 64;
inline constexpr std::size_t kMinimumDatagramBytes = 256 - kIpv4UdpHeaderBytes;
inline constexpr std::size_t kStandardMtu = 1500;
inline constexpr std::size_t kJumboMtu = 9000;
inline constexpr std::size_t kMaximumDatagramBytes = kJumboMtu - kIpv4UdpHeaderBytes;

// The bits of a session's number from here on are the index of its subflow (relay/multipath_link_set.h).
inline constexpr int kSubflowIndexShift = 40;

// One direction of one contact. Each session has its own key and its own packet numbers.
struct SessionId {
  NodeId sender = kNoNode;
  BootId boot_id{};
  std::uint64_t number = 0;  // Increases with each session of this boot to one peer.

  bool operator==(const SessionId&) const = default;
  OBT_FIELDS(sender, boot_id, number)
};

// A digest of a SessionId under the pair key.
using SessionToken = std::array<std::uint8_t, 8>;

// Every packet shows these bits of its sender's id. They select the link thread, and the keys to try.
inline std::uint8_t get_sender_hint(NodeId sender) { return sender % kSenderHintCount; }
std::uint8_t read_sender_hint(ByteView datagram);

// The beacons of every wire version start with these, so that a node can name a peer that it cannot decrypt.
struct BeaconPrefix {
  int wire_version = 0;
  NodeId sender = kNoNode;
};

std::optional<BeaconPrefix> parse_beacon_prefix(ByteView datagram);  // Throws kMalformedData.

struct BeaconHeader {
  SessionId session;
  std::uint64_t packet_number = 0;
  NodeId receiver = kNoNode;

  OBT_FIELDS(session, packet_number, receiver)
};

// Names a relayed contact on each hop. It precedes the datagram of the source or of the station.
struct CircuitId {
  static constexpr bool kHasFixedLayout = true;
  NodeId source = kNoNode;
  NodeId station = kNoNode;
  std::uint8_t index = 0;  // Among the circuits of this pair.

  auto operator<=>(const CircuitId&) const = default;
  OBT_FIELDS(source, station, index)
};

// The most that a hop adds to a relayed datagram: a CircuitId, and a packet's overhead or a first byte and a
// tag.
inline constexpr std::size_t kRelayOverheadBytes = 27;

// What both ends of a relayed contact know of its path. The rates are the lowest planned ones of its hops.
struct RelayPath {
  NodeId pass_holder = kNoNode;
  BitRate downlink;
  BitRate uplink;
  WallTime planned_end;  // Of the pass. In the past if it is unknown.
  std::uint8_t circuit_index = 0;

  bool operator==(const RelayPath&) const = default;
  OBT_FIELDS(pass_holder, downlink, uplink, planned_end, circuit_index)
};

// In the tagged encoding. A later release announces a capability by a new field, and uses it only with a peer
// that announces it too.
struct Beacon {
  WallTime send_time;
  std::optional<SessionToken> echo;  // The receiver's session that the sender heard last.
  bool is_bound = false;             // The sender's session is paired with `echo` and accepts no other.
  bool is_blind = false;
  std::uint32_t receiving_milliseconds = 0;  // For how long the sender has accepted the receiver's packets.
  Bytes payload;
  LinkProtocol protocol = LinkProtocol::kLtp;
  bool accepts_relayed_contacts = false;     // Stations only.
  std::optional<RelayPath> relay_path;       // Of a relayed contact.
  std::uint16_t extra_window_mebibytes = 0;  // The sender's receive window beyond kDefaultWindowBytes.
  std::optional<BitRate> uplink_share;  // What a shared pass leaves for the station's packets to the sender.

  OBT_FIELDS(send_time, echo, is_bound, is_blind, receiving_milliseconds, payload, protocol,
             accepts_relayed_contacts, relay_path, extra_window_mebibytes, uplink_share)
};

// The top two bits of a short header. All kinds but kBlindSegment authenticate the receiver's session token.
enum class PacketKind : std::uint8_t { kBlindSegment = 1, kSegment = 2, kFrames = 3 };

struct ShortHeader {
  PacketKind kind = PacketKind::kSegment;
  std::uint8_t sender_hint = 0;
  std::uint32_t truncated_packet_number = 0;
};

inline void write_short_header(const ShortHeader& header, MutableByteView datagram) {
  datagram[0] = static_cast<unsigned>(header.kind) * kSenderHintCount + header.sender_hint;
  datagram[1] = header.truncated_packet_number >> 16;
  datagram[2] = header.truncated_packet_number >> 8;
  datagram[3] = header.truncated_packet_number;
}

// nullopt for any other datagram.
inline std::optional<ShortHeader> parse_short_header(ByteView datagram) {
  if (datagram.size() <= kPacketOverheadBytes || datagram[0] < kSenderHintCount) return std::nullopt;
  return ShortHeader{static_cast<PacketKind>(datagram[0] / kSenderHintCount),
                     static_cast<std::uint8_t>(datagram[0] % kSenderHintCount),
                     static_cast<std::uint32_t>(datagram[1] << 16 | datagram[2] << 8 | datagram[3])};
}

// The value nearest to `expected` whose low bit_count bits equal `truncated`.
inline std::uint64_t expand_truncated_number(std::uint64_t truncated, int bit_count, std::uint64_t expected) {
  const std::uint64_t modulus = std::uint64_t{1} << bit_count;
  const std::uint64_t lowest = expected - std::min(expected, modulus / 2);
  return lowest + ((truncated - lowest) & (modulus - 1));
}

inline constexpr Duration kReportTick = 64us;

struct PathReport {
  std::uint64_t packet_number = 0;  // The highest received.
  std::uint16_t arrival_tick = 0;   // Its arrival time on the receiver's monotonic clock, modulo 2^16.
  std::uint32_t hold_ticks = 0;     // From that arrival to this report.
  std::uint64_t received_count = 0;
  std::uint16_t largest_datagram_bytes = 0;    // Of those received recently.
  std::uint16_t next_report_milliseconds = 0;  // The next report is sent within this time.

  OBT_FIELDS(packet_number, arrival_tick, hold_ticks, received_count, largest_datagram_bytes,
             next_report_milliseconds)
};

struct ControlChunk {
  std::uint64_t offset = 0;
  Bytes data;

  OBT_FIELDS(offset, data)
};

// The start of a kFrames packet. The rest of the packet is a convergence layer's segment, or padding.
struct LinkFrames {
  std::optional<PathReport> report;
  std::optional<IntervalSet> control_acknowledgment;
  std::optional<ControlChunk> control_chunk;
  bool requests_report = false;
  bool needs_contact = false;
  bool closes_contact = false;
  bool is_padded = false;
  bool offers_dormancy = false;
  std::optional<BitRate> send_rate;  // Only if it is so low that it may limit the reports.
};

Bytes encode_frames(const LinkFrames& frames);
LinkFrames decode_frames(Decoder& decoder);  // Throws kMalformedData.

}  // namespace obt
