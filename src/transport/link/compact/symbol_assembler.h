// Joins received symbols into bundles. A bundle is complete when all symbols between two boundaries are here.
//
// Once the head of a large bundle has told its size, its symbols are stored directly in the bundle's buffer.
#pragma once

#include <deque>
#include <map>

#include "transport/link/compact/segment_format.h"
#include "transport/link/convergence_layer.h"
#include "transport/link/packet_queue.h"

namespace obt {

class SymbolAssembler {
 public:
  // With retains_symbols, the symbols of delivered bundles stay available to erasure decoding for a while.
  SymbolAssembler(ConvergenceHost& host, bool retains_symbols)
      : host_(host), retains_symbols_(retains_symbols) {}

  // Indexes differ from the sender's by a multiple of kSymbolIndexModulus.
  std::uint64_t expand_index(std::uint64_t truncated_index);
  bool needs_symbol(std::uint64_t index) const;
  ByteView find_payload(std::uint64_t index) const;  // Empty if it is missing or was released.
  // Throws kMalformedData.
  void add_symbol(MonotonicTime now, std::uint64_t index, SegmentKind kind, ByteView payload);
  // Delivers the incomplete bundles that start before `floor`, and discards all earlier symbols.
  void advance_floor(std::uint64_t floor);
  std::uint64_t get_end_index() const { return (first_page_index_ + pages_.size()) * kPageSymbolCount; }

 private:
  static constexpr std::size_t kPageSymbolCount = 32;

  struct Symbol {
    std::uint16_t size = 0;
    bool is_received = false;
    bool is_boundary = false;
    std::uint8_t open_bundle_count = 0;  // Of undelivered bundles that it is a part of.
    // In a boundary symbol, the end of an earlier bundle and the start of a later one. 0: there is none.
    std::uint16_t head_begin = 0;
    std::uint16_t head_end = 0;
    std::uint16_t tail_begin = 0;  // Also 0 once that bundle is delivered.
  };

  // Consecutive symbols share one buffer, so that copying them in and out reads memory in order.
  struct Page {
    std::array<Symbol, kPageSymbolCount> symbols;
    Buffer payloads;  // One slot of equal size for each symbol. May be a slice of a BundleBuffer.
    std::size_t counted_bytes = 0;  // Its part of payload_bytes_. 0 while a BundleBuffer counts them.
    std::size_t used_count = 0;     // Of symbols whose bundles have all been delivered.

    std::size_t get_slot_bytes() const { return payloads.size() / kPageSymbolCount; }
    MutableByteView get_payload(std::size_t slot_index) const {
      return payloads.get_view().subspan(slot_index * get_slot_bytes(), symbols[slot_index].size);
    }
  };

  // The memory of an incomplete bundle. It assumes that all its symbols are as large as the first.
  struct BundleBuffer {
    Buffer bytes;
    std::size_t start_bytes = 0;  // In the first symbol.
    std::size_t symbol_bytes = 0;
  };

  const Symbol* find_received_symbol(std::uint64_t index) const;
  Page& get_page(std::uint64_t index) { return pages_[index / kPageSymbolCount - first_page_index_]; }
  void store_symbol(std::uint64_t index, Symbol symbol, ByteView payload);
  void allocate_slots(Page& page, std::size_t slot_bytes);
  Buffer find_bundle_slots(std::uint64_t first_index, std::size_t slot_bytes);  // Empty if there are none.
  std::optional<BundleBuffer> create_bundle_buffer(std::uint64_t first_index) const;
  BundleBuffer take_bundle_buffer(std::uint64_t first_index);  // Empty if there is none.
  void parse_boundary_symbol(ByteView payload, Symbol& symbol);
  // `left` and `right` are adjacent symbols of one bundle.
  void deliver_bundle_if_complete(MonotonicTime now, std::uint64_t left, std::uint64_t right);
  PartialBundle assemble_partial_bundle(std::uint64_t first_index) const;
  void mark_symbol_used(MonotonicTime now, std::uint64_t index);
  void release_used_pages(MonotonicTime now);
  void release_idle_page();
  void release_payloads(Page& page);

  ConvergenceHost& host_;
  bool retains_symbols_;
  PacketQueue<Page> pages_;
  std::uint64_t first_page_index_ = 0;  // 0 until the first symbol index is known.
  std::uint64_t floor_ = 0;
  std::uint64_t next_index_ = 0;  // After the highest received.
  std::uint64_t last_gap_index_ = 0;
  std::uint64_t last_start_index_ = 0;                    // The highest of a symbol that starts a bundle.
  std::map<std::uint64_t, BundleBuffer> bundle_buffers_;  // By the index of the bundle's first symbol.
  // By page index, with the time of last use.
  std::deque<std::pair<std::uint64_t, MonotonicTime>> used_pages_;
  std::size_t payload_bytes_ = 0;
};

}  // namespace obt
