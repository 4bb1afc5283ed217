// The packet numbers received in one session. It rejects replays, and is the source of loss reports.
#pragma once

#include <cstdint>
#include <deque>

namespace obt {

class ReplayWindow {
 public:
  static constexpr std::uint64_t kPacketCount = 1 << 19;  // 5 s at 1.2 Gbit/s, for repeated report requests.

  explicit ReplayWindow(std::uint64_t first_acceptable = 0) : first_acceptable_(first_acceptable) {}

  bool add_packet(std::uint64_t packet_number);   // False for a duplicate or one that is too old.
  std::uint64_t get_end() const { return end_; }  // The highest packet number plus 1.
  std::uint64_t get_received_count() const { return received_count_; }
  std::uint64_t get_reordered_count() const { return reordered_count_; }
  std::uint64_t get_last_reordered_number() const { return last_reordered_number_; }
  // The first number in [begin, limit) whose state differs from is_received, or limit. A packet that is older
  // than the window counts as not received. Requires limit <= get_end().
  std::uint64_t find_run_end(std::uint64_t begin, std::uint64_t limit, bool is_received) const;
  void release_history();  // Narrows the window to the last 65 to 128 packets. Later packets widen it again.

 private:
  static constexpr std::uint64_t kWordBits = 64;
  static constexpr std::uint64_t kWordCount = kPacketCount / kWordBits;

  void expire_words_below(std::uint64_t word_index);

  std::deque<std::uint64_t> words_;  // One bit for each packet.
  std::uint64_t first_word_index_ = 0;
  std::uint64_t first_acceptable_;
  std::uint64_t end_ = 0;
  std::uint64_t received_count_ = 0;
  std::uint64_t reordered_count_ = 0;
  std::uint64_t last_reordered_number_ = 0;
};

}  // namespace obt
