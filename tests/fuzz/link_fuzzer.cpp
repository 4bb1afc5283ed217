// Two link layers in contact. The input replaces parts of their packets before encryption, as a faulty peer
// with valid keys would, so it reaches the parsers of beacons, frames, reports and segments.
#include "fuzz/byte_edit.h"
#include "fuzz/fuzz_target.h"
#include "transport/link/session/session_cipher.h"
#include "transport/link/test_network.h"

namespace obt {
namespace {

struct EditScript {
  bool is_compact = false;
  bool has_uplink = true;
  std::map<std::uint8_t, ByteEdit> edits;  // By packet index.
  bool edits_ciphertext = false;

  OBT_FIELDS(is_compact, has_uplink, edits, edits_ciphertext)
};

class PacketEditor {
 public:
  // Learns each direction's cipher from its beacons.
  void observe_datagram(const CapturedDatagram& datagram) {
    if (datagram.bytes[0] != kBeaconFirstByte) return;
    const auto header = Decoder(ByteView(datagram.bytes).subspan(1)).read_value<BeaconHeader>();
    const PairKey key = TestKeyRing(datagram.from).get_pair_keys(datagram.to).front();
    ciphers_.insert_or_assign(datagram.from, SessionCipher(key, header.session, datagram.to));
  }

  void edit_plaintext(CapturedDatagram& datagram, const ByteEdit& edit) const {
    Decoder decoder(datagram.bytes);
    std::uint64_t packet_number = 0;
    Bytes associated_data;
    if (const std::optional<ShortHeader> header = parse_short_header(datagram.bytes)) {
      decoder.read_raw(kShortHeaderBytes);
      packet_number = header->truncated_packet_number;
      const SessionToken token =
          ciphers_.contains(datagram.to) ? ciphers_.at(datagram.to).get_token() : SessionToken{};
      associated_data = encode_value(build_associated_data(*header, token));
    } else {
      decoder.read_raw(1);
      packet_number = decoder.read_value<BeaconHeader>().packet_number;
      associated_data.assign(datagram.bytes.begin(), datagram.bytes.end() - decoder.get_remaining().size());
    }
    const SessionCipher& cipher = ciphers_.at(datagram.from);
    Bytes content(decoder.get_remaining().size());
    if (!cipher.decrypt_message(packet_number, associated_data, decoder.get_remaining(), content)) return;
    datagram.bytes.resize(datagram.bytes.size() - content.size());
    content.resize(content.size() - kAuthenticationTagBytes);
    edit.apply_to(content);
    content.resize(content.size() + kAuthenticationTagBytes);
    cipher.encrypt_in_place(packet_number, associated_data, content);
    datagram.bytes.insert(datagram.bytes.end(), content.begin(), content.end());
  }

 private:
  std::map<NodeId, SessionCipher> ciphers_;  // By sender.
};

}  // namespace

std::vector<Bytes> create_seed_inputs() {
  std::vector<Bytes> seeds;
  for (std::uint8_t index = 0; index < 200; ++index) {
    seeds.push_back(
        encode_value(EditScript{index % 4 != 0, index % 5 != 0, {{index, {1, 4, {1, 2, 3, 4}}}}}));
  }
  return seeds;
}

void run_fuzz_input(ByteView input) {
  const auto script = Decoder(input).read_value<EditScript>();
  TestNetwork network(script.is_compact ? LinkProtocol::kCompact : LinkProtocol::kLtp);
  network.set_plan({{0s, 300ms, 8, 2}});
  network.set_passes({{0s, 300ms, 8, script.has_uplink ? 2.0 : 0.0, 0.1, 5ms}});
  network.offer_bundles(kOrbital, kStation, 10);
  network.disable_bundle_verification();
  PacketEditor editor;
  std::uint8_t packet_index = 0;
  network.filter_datagram = [&](CapturedDatagram datagram) {
    if (datagram.to == kSecondStation) return false;
    editor.observe_datagram(datagram);
    const auto edit = script.edits.find(packet_index++);
    if (edit == script.edits.end()) return true;
    if (script.edits_ciphertext) {
      edit->second.apply_to(datagram.bytes);
    } else {
      editor.edit_plaintext(datagram, edit->second);
    }
    network.scheduler.schedule_after(5ms, [&network, datagram] { network.deliver_datagram(datagram); });
    return false;
  };
  [&]() noexcept {  // No Error may escape from the link layer to the event loop.
    network.run_to(50ms);
    if (network.get_status(kStation, kOrbital).state == ContactState::kOpen) {
      network.get_link(kStation).send_control_message(kOrbital, Bytes(3000), 0s);
    }
    network.run_to(400ms);
  }();
}

}  // namespace obt
