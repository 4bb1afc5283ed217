#include "custody/ledger/ground_prober.h"

#include "custody/ledger/disk_probe.h"

namespace obt {
namespace {

constexpr std::uint64_t kPaddingBytesPerMessage = 64 * kKibibyte;
constexpr std::size_t kMaximumPendingProbes = 256;

}  // namespace

GroundProber::GroundProber(NodeContext& context, const LinkLayer& link, MessageRouter& router)
    : context_(context), link_(link), router_(router) {
  router_.add_handler<GroundProbe>(std::bind_front(&GroundProber::handle_probe, this));
  router_.add_handler<GroundProbeReply>(std::bind_front(&GroundProber::handle_reply, this));
}

void GroundProber::measure_rate(NodeId peer, std::uint64_t size_bytes,
                                std::function<void(BitRate)> callback) {
  for (std::uint64_t offset = 0; offset < size_bytes; offset += kPaddingBytesPerMessage)
    router_.send_message(
        peer, GroundProbe{.padding = Bytes(std::min(kPaddingBytesPerMessage, size_bytes - offset))});
  send_probe(peer, /*requests_commit=*/false,
             [size_bytes, callback = std::move(callback)](Duration duration) {
               callback({static_cast<std::uint64_t>(8.0 * size_bytes / to_seconds(duration))});
             });
}

void GroundProber::measure_commit_latency(NodeId peer, std::function<void(Duration)> callback) {
  send_probe(peer, /*requests_commit=*/true, std::move(callback));
}

void GroundProber::send_probe(NodeId peer, bool requests_commit, std::function<void(Duration)> callback) {
  if (pending_probes_.size() == kMaximumPendingProbes) pending_probes_.erase(pending_probes_.begin());
  pending_probes_[++last_nonce_] = {peer, context_.get_time(), std::move(callback)};
  router_.send_message(peer, GroundProbe{.nonce = last_nonce_, .requests_commit = requests_commit});
}

void GroundProber::handle_probe(const MessageOrigin& origin, const GroundProbe& probe) {
  if (probe.nonce == 0 || context_.is_orbital(origin.node)) return;
  const auto send_reply = [this, peer = origin.node, nonce = probe.nonce] {
    router_.send_message(peer, GroundProbeReply{nonce});
  };
  probe.requests_commit ? commit_probe_record(context_, send_reply) : send_reply();
}

void GroundProber::handle_reply(const MessageOrigin& origin, const GroundProbeReply& reply) {
  const auto pending = pending_probes_.find(reply.nonce);
  if (pending == pending_probes_.end() || pending->second.peer != origin.node) return;
  const PendingProbe probe = std::move(pending_probes_.extract(pending).mapped());
  const Duration elapsed_time = std::max<Duration>(context_.get_time() - probe.send_time, 1ms);
  // The round trip is an estimate, so it may account for three quarters of elapsed_time at most.
  probe.callback(std::max(elapsed_time / 4, elapsed_time - link_.get_status(probe.peer).round_trip_time));
}

}  // namespace obt
