#include "transport/link/session/packet_format.h"

namespace obt {
namespace {

enum FrameFlag : unsigned {
  kHasReport = 1,
  kHasControlAcknowledgment = 2,
  kHasControlChunk = 4,
  kRequestsReport = 8,
  kNeedsContact = 16,
  kClosesContact = 32,
  kIsPadded = 64,
  kOffersDormancy = 128,
  kHasSendRate = 256,
  kAllFrameFlags = 511,
};

unsigned select_flag(bool condition, FrameFlag flag) { return condition ? flag : 0U; }

}  // namespace

// A beacon's second byte starts the varint of its sender.
std::uint8_t read_sender_hint(ByteView datagram) {
  if (datagram.size() < 2) return 0;
  return (datagram[0] < kSenderHintCount ? datagram[1] : datagram[0]) % kSenderHintCount;
}

std::optional<BeaconPrefix> parse_beacon_prefix(ByteView datagram) {
  if (datagram.empty() || datagram[0] >> 4 != kBeaconNibble) return std::nullopt;
  return BeaconPrefix{datagram[0] & 0xF, Decoder(datagram.subspan(1)).read_value<NodeId>()};
}

Bytes encode_frames(const LinkFrames& frames) {
  Encoder encoder;
  encoder.write(
      select_flag(frames.report.has_value(), kHasReport) |
      select_flag(frames.control_acknowledgment.has_value(), kHasControlAcknowledgment) |
      select_flag(frames.control_chunk.has_value(), kHasControlChunk) |
      select_flag(frames.requests_report, kRequestsReport) |
      select_flag(frames.needs_contact, kNeedsContact) | select_flag(frames.closes_contact, kClosesContact) |
      select_flag(frames.is_padded, kIsPadded) | select_flag(frames.offers_dormancy, kOffersDormancy) |
      select_flag(frames.send_rate.has_value(), kHasSendRate));
  if (frames.report) encoder.write(*frames.report);
  if (frames.control_acknowledgment) encoder.write(*frames.control_acknowledgment);
  if (frames.control_chunk) encoder.write(*frames.control_chunk);
  if (frames.send_rate) encoder.write(frames.send_rate->bits_per_second);
  return encoder.take_bytes();
}

LinkFrames decode_frames(Decoder& decoder) {
  const std::uint64_t flags = decoder.read_varint(kAllFrameFlags);
  LinkFrames frames{.requests_report = (flags & kRequestsReport) != 0,
                    .needs_contact = (flags & kNeedsContact) != 0,
                    .closes_contact = (flags & kClosesContact) != 0,
                    .is_padded = (flags & kIsPadded) != 0,
                    .offers_dormancy = (flags & kOffersDormancy) != 0};
  if (flags & kHasReport) decoder.read(frames.report.emplace());
  if (flags & kHasControlAcknowledgment) decoder.read(frames.control_acknowledgment.emplace());
  if (flags & kHasControlChunk) decoder.read(frames.control_chunk.emplace());
  if (flags & kHasSendRate) frames.send_rate = BitRate{decoder.read_varint()};
  return frames;
}

}  // namespace obt
