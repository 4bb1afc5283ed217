// The LTP convergence layer (RFC 5326): one engine's sessions with one peer, in both directions.
#pragma once

#include "transport/link/ltp/block_receiver.h"
#include "transport/link/ltp/block_sender.h"

namespace obt {

struct LtpOptions {
  std::uint64_t engine_id = 0;
  std::uint64_t peer_engine_id = 0;
  // On an encrypted link each contact has its own keys, so its sessions cannot be confused with earlier ones.
  std::uint32_t first_session_number = 1;
};

class LtpLayer final : public ConvergenceLayer {
 public:
  LtpLayer(const LtpOptions& options, RandomSource& random, ConvergenceHost& host);

  bool handle_segment(MonotonicTime now, ByteView segment) override;  // Also takes several, concatenated.
  std::size_t write_feedback_segment(MonotonicTime now, MutableByteView segment,
                                     bool is_packet_shared) override;
  std::size_t write_data_segment(MonotonicTime now, MutableByteView segment) override;
  std::optional<MonotonicTime> get_deadline() const override;
  void handle_timeout(MonotonicTime now) override;

  ltp::BlockSender& get_sender() { return sender_; }

 private:
  void dispatch_segment(MonotonicTime now, const ltp::Segment& segment);

  LtpOptions options_;
  ConvergenceHost& host_;
  ltp::ControlQueue control_;
  ltp::BlockSender sender_;
  ltp::BlockReceiver receiver_;
};

// The size of a block that takes about 10 ms to send.
std::uint64_t compute_ltp_fragment_bytes(BitRate send_rate);

}  // namespace obt
