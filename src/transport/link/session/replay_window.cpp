#include "transport/link/session/replay_window.h"

#include <algorithm>
#include <bit>

namespace obt {

bool ReplayWindow::add_packet(std::uint64_t packet_number) {
  const std::uint64_t word_index = packet_number / kWordBits;
  if (packet_number < first_acceptable_ || word_index < first_word_index_) return false;
  if (word_index >= first_word_index_ + kWordCount) expire_words_below(word_index + 1 - kWordCount);
  if (word_index >= first_word_index_ + words_.size()) words_.resize(word_index + 1 - first_word_index_);

  std::uint64_t& word = words_[word_index - first_word_index_];
  const std::uint64_t bit = std::uint64_t{1} << (packet_number % kWordBits);
  if (word & bit) return false;
  word |= bit;
  ++received_count_;
  if (packet_number < end_) {
    ++reordered_count_;
    last_reordered_number_ = packet_number;
  }
  end_ = std::max(end_, packet_number + 1);
  return true;
}

std::uint64_t ReplayWindow::find_run_end(std::uint64_t begin, std::uint64_t limit, bool is_received) const {
  if (begin / kWordBits < first_word_index_) {
    if (is_received) return begin;
    begin = first_word_index_ * kWordBits;
  }
  while (begin < limit) {
    const std::uint64_t word_index = begin / kWordBits;
    const std::uint64_t word = words_[word_index - first_word_index_];
    const std::uint64_t differing_bits = (is_received ? ~word : word) >> (begin % kWordBits);
    if (differing_bits != 0) return std::min(limit, begin + std::countr_zero(differing_bits));
    begin = (word_index + 1) * kWordBits;
  }
  return limit;
}

void ReplayWindow::release_history() {
  if (words_.size() > 2) expire_words_below(first_word_index_ + words_.size() - 2);
}

void ReplayWindow::expire_words_below(std::uint64_t word_index) {
  words_.erase(words_.begin(), words_.begin() + std::min(word_index - first_word_index_, words_.size()));
  first_word_index_ = word_index;
}

}  // namespace obt
