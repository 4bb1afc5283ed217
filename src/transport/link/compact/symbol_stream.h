// Cuts the sequence of outbound bundles into numbered symbols, and holds each bundle until its outcome.
#pragma once

#include <deque>
#include <ranges>

#include "transport/link/compact/segment_format.h"
#include "transport/link/convergence_layer.h"
#include "transport/link/packet_queue.h"

namespace obt {

class SymbolStream {
 public:
  explicit SymbolStream(ConvergenceHost& host) : host_(host) {}

  // Writes the next symbol's payload and returns its index. nullopt without data, or at the limit of
  // outstanding bytes.
  std::optional<std::uint64_t> write_new_symbol(MutableByteView payload);
  // The next three require is_symbol_outstanding(index).
  void rewrite_symbol(std::uint64_t index, MutableByteView payload);
  std::size_t get_symbol_size(std::uint64_t index) const {
    return symbols_[index - first_symbol_index_].size;
  }
  SegmentKind get_symbol_kind(std::uint64_t index) const {
    return symbols_[index - first_symbol_index_].kind;
  }
  bool is_symbol_outstanding(std::uint64_t index) const;

  // Copies a lost symbol, so that the memory of its bundles need not wait for the retransmission.
  void detach_symbol(std::uint64_t index);
  void acknowledge_symbol(std::uint64_t index);
  void abandon_bundles_before(std::uint64_t end_symbol_index);  // Those that end earlier become kUnknown.
  void abandon_all_bundles();                                   // They become kLost.
  void report_partial_deliveries();
  std::uint64_t get_floor() const { return first_symbol_index_; }  // The receiver needs no earlier symbol.
  std::uint64_t get_end_symbol_index() const { return first_symbol_index_ + symbols_.size(); }
  std::size_t get_outstanding_bytes() const { return outstanding_bytes_; }
  std::optional<std::uint64_t> get_following_bytes() const {
    return bundles_.empty() ? std::nullopt : bundles_.back().outbound.following_bytes;
  }

 private:
  struct Position {
    std::uint64_t bundle_index = 0;
    std::size_t offset = 0;
  };
  struct Symbol {
    Position start;
    std::uint16_t size = 0;
    std::uint16_t bundle_count = 0;  // Of the bundles that it belongs to.
    SegmentKind kind = SegmentKind::kInteriorSymbol;
    bool is_acknowledged = false;
    std::optional<std::uint32_t> copy_index;  // In copies_, while it is detached.

    auto list_bundle_indexes() const {
      return std::views::iota(start.bundle_index, start.bundle_index + bundle_count);
    }
  };
  struct Bundle {
    OutboundBundle outbound;  // Its bytes are released when attached_count reaches 0.
    std::size_t size = 0;
    std::uint64_t first_symbol_index = 0;
    std::uint64_t end_symbol_index = 0;
    std::size_t unacknowledged_count = 0;
    std::size_t attached_count = 0;  // Of symbols that are neither acknowledged nor detached.
    bool has_outcome = false;
  };

  Bundle& get_bundle(std::uint64_t index) { return bundles_[index - first_bundle_index_]; }
  const EncodedBundle* find_or_take_bundle(std::uint64_t index);
  std::size_t choose_symbol_bytes(const EncodedBundle& bundle, std::size_t maximum_bytes);
  Symbol fill_symbol(Position& position, MutableByteView payload);
  void release_bundles(const Symbol& symbol);
  void release_copy(Symbol& symbol);
  void finish_bundle(Bundle& bundle, BundleOutcome outcome);
  void remove_finished_bundles();

  ConvergenceHost& host_;
  PacketQueue<Bundle> bundles_;
  std::uint64_t first_bundle_index_ = 0;
  std::uint64_t first_open_bundle_index_ = 0;  // All earlier bundles have had their outcome.
  PacketQueue<Symbol> symbols_;
  std::uint64_t first_symbol_index_ = 0;
  Position write_position_;
  std::size_t symbol_bytes_ = 0;  // Of the bundle at write_position_.
  std::vector<Bytes> copies_;     // Reused, because one in twenty packets may need one.
  std::vector<std::uint32_t> free_copy_indexes_;
  std::size_t outstanding_bytes_ = 0;  // Of bundles without an outcome, which the receiver may be holding.
  std::size_t held_bytes_ = 0;         // Of bundles in memory here.
};

}  // namespace obt
