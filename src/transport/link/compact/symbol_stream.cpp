#include "transport/link/compact/symbol_stream.h"

namespace obt {
namespace {

constexpr std::size_t kHeldBytesLimit = 40 * kMebibyte;  // Raised if one round trip needs more.

// Copies `size` bytes from `offset` in `bundle` to the front of `output`, and removes that part from
// `output`.
void copy_bundle_bytes(const EncodedBundle& bundle, std::size_t offset, std::size_t size,
                       MutableByteView& output) {
  bundle.copy_bytes(offset, output.first(size));
  output = output.subspan(size);
}

// Writes the rest of `bundle` after a varint of its size plus 1. Returns false if that does not fit.
bool write_final_piece(const EncodedBundle& bundle, std::size_t offset, MutableByteView& output) {
  const std::size_t size = bundle.size() - offset;
  if (size >= output.size()) return false;
  const Bytes prefix = encode_value(size + 1);
  if (prefix.size() + size > output.size()) return false;
  std::ranges::copy(prefix, output.begin());
  output = output.subspan(prefix.size());
  copy_bundle_bytes(bundle, offset, size, output);
  return true;
}

void write_zero_prefix(MutableByteView& output) {
  output[0] = 0;
  output = output.subspan(1);
}

}  // namespace

const EncodedBundle* SymbolStream::find_or_take_bundle(std::uint64_t index) {
  if (index == first_bundle_index_ + bundles_.size()) {
    const PathEstimate& path = host_.get_path_estimate();
    // A stalled receiver inflates the round trip time, and more data would only overflow its socket buffer.
    const Duration round_trip_time = std::min(path.round_trip_time, 3 * path.minimum_round_trip_time);
    const std::uint64_t round_trip_bytes =
        compute_capacity_bytes(path.send_rate, round_trip_time + path.report_interval);
    if (outstanding_bytes_ >= path.send_window_bytes ||
        held_bytes_ >= std::max(kHeldBytesLimit, round_trip_bytes * 3 / 2))
      return nullptr;
    std::optional<OutboundBundle> outbound = host_.take_bundle();
    if (!outbound) return nullptr;
    const std::size_t size = outbound->bundle.size();
    outstanding_bytes_ += size;
    held_bytes_ += size;
    bundles_.push_back({std::move(*outbound), size, get_end_symbol_index()});
  }
  return &get_bundle(index).outbound.bundle;
}

// Given the same position and a payload of the resulting size, this writes the same bytes again.
SymbolStream::Symbol SymbolStream::fill_symbol(Position& position, MutableByteView payload) {
  Symbol symbol{.start = position, .kind = SegmentKind::kBoundarySymbol};
  MutableByteView output = payload;
  if (position.offset == 0) write_zero_prefix(output);  // No earlier bundle ends here.
  // A symbol of one byte can end a bundle whose bytes all fitted into earlier symbols.
  while (output.size() > 1 || position.offset > 0) {
    const EncodedBundle* bundle = find_or_take_bundle(position.bundle_index);
    if (bundle == nullptr) break;
    ++symbol.bundle_count;
    if (write_final_piece(*bundle, position.offset, output)) {
      position = {position.bundle_index + 1, 0};
      continue;
    }
    if (position.offset == 0) {
      write_zero_prefix(output);
    } else {
      symbol.kind = SegmentKind::kInteriorSymbol;
    }
    const std::size_t size = std::min(output.size(), bundle->size() - position.offset);
    copy_bundle_bytes(*bundle, position.offset, size, output);
    position.offset += size;
    break;
  }
  // An empty start of a bundle keeps the datagram at full size, which segmentation offload requires.
  if (output.size() == 1 && position.offset == 0) write_zero_prefix(output);
  symbol.size = payload.size() - output.size();
  return symbol;
}

// The size changes only between bundles, so that a receiver can locate the symbols of an incomplete one.
std::size_t SymbolStream::choose_symbol_bytes(const EncodedBundle& bundle, std::size_t maximum_bytes) {
  const std::size_t preferred_bytes =
      std::min(maximum_bytes, host_.get_path_estimate().preferred_segment_bytes - kSegmentHeaderBytes);
  if (write_position_.offset == 0) symbol_bytes_ = preferred_bytes;
  if (symbol_bytes_ == preferred_bytes) return symbol_bytes_;
  const std::size_t remaining_bytes = bundle.size() - write_position_.offset;
  return std::min(symbol_bytes_, encode_value(remaining_bytes + 1).size() + remaining_bytes);
}

std::optional<std::uint64_t> SymbolStream::write_new_symbol(MutableByteView payload) {
  if (symbols_.size() >= compute_symbol_span(host_.get_path_estimate().send_window_bytes))
    return std::nullopt;
  const EncodedBundle* next_bundle = find_or_take_bundle(write_position_.bundle_index);
  if (next_bundle == nullptr) return std::nullopt;
  const Symbol symbol =
      fill_symbol(write_position_, payload.first(choose_symbol_bytes(*next_bundle, payload.size())));
  symbols_.push_back(symbol);
  for (const std::uint64_t index : symbol.list_bundle_indexes()) {
    Bundle& bundle = get_bundle(index);
    ++bundle.unacknowledged_count;
    ++bundle.attached_count;
    bundle.end_symbol_index = get_end_symbol_index();
  }
  return get_end_symbol_index() - 1;
}

void SymbolStream::rewrite_symbol(std::uint64_t index, MutableByteView payload) {
  const Symbol& symbol = symbols_[index - first_symbol_index_];
  if (symbol.copy_index) {
    std::copy_n(copies_[*symbol.copy_index].data(), symbol.size, payload.data());
    return;
  }
  Position position = symbol.start;
  fill_symbol(position, payload.first(symbol.size));
}

void SymbolStream::detach_symbol(std::uint64_t index) {
  if (!is_symbol_outstanding(index)) return;
  Symbol& symbol = symbols_[index - first_symbol_index_];
  if (symbol.copy_index) return;
  if (free_copy_indexes_.empty()) {
    free_copy_indexes_.push_back(copies_.size());
    copies_.emplace_back();
  }
  Bytes& copy = copies_[free_copy_indexes_.back()];
  copy.resize(symbol.size);
  rewrite_symbol(index, copy);
  symbol.copy_index = free_copy_indexes_.back();
  free_copy_indexes_.pop_back();
  release_bundles(symbol);
}

void SymbolStream::release_copy(Symbol& symbol) {
  if (!symbol.copy_index) return;
  free_copy_indexes_.push_back(*std::exchange(symbol.copy_index, std::nullopt));
  if (free_copy_indexes_.size() < copies_.size()) return;
  // A ground contact is permanent, and must not keep the memory of its worst loss burst.
  copies_.clear();
  free_copy_indexes_.clear();
}

void SymbolStream::release_bundles(const Symbol& symbol) {
  for (const std::uint64_t index : symbol.list_bundle_indexes()) {
    Bundle& bundle = get_bundle(index);
    if (--bundle.attached_count == 0 && index < write_position_.bundle_index) {
      held_bytes_ -= std::exchange(bundle.outbound.bundle, {}).size();
    }
  }
}

bool SymbolStream::is_symbol_outstanding(std::uint64_t index) const {
  return index >= first_symbol_index_ && !symbols_[index - first_symbol_index_].is_acknowledged;
}

void SymbolStream::acknowledge_symbol(std::uint64_t index) {
  if (!is_symbol_outstanding(index)) return;
  Symbol& symbol = symbols_[index - first_symbol_index_];
  symbol.is_acknowledged = true;
  if (!symbol.copy_index) release_bundles(symbol);
  release_copy(symbol);
  bool has_finished_bundle = false;
  for (const std::uint64_t bundle_index : symbol.list_bundle_indexes()) {
    Bundle& bundle = get_bundle(bundle_index);
    if (--bundle.unacknowledged_count == 0 && bundle_index < write_position_.bundle_index) {
      finish_bundle(bundle, BundleOutcome::kDelivered);
      has_finished_bundle = true;
    }
  }
  if (has_finished_bundle) remove_finished_bundles();
}

void SymbolStream::abandon_bundles_before(std::uint64_t end_symbol_index) {
  for (std::uint64_t index = first_open_bundle_index_;
       index < write_position_.bundle_index && get_bundle(index).end_symbol_index <= end_symbol_index;
       ++index) {
    finish_bundle(get_bundle(index), BundleOutcome::kUnknown);
  }
  remove_finished_bundles();
}

void SymbolStream::abandon_all_bundles() {
  for (Bundle& bundle : bundles_) finish_bundle(bundle, BundleOutcome::kLost);
  write_position_ = {first_bundle_index_ + bundles_.size(), 0};
  remove_finished_bundles();
}

void SymbolStream::report_partial_deliveries() {
  std::map<std::uint64_t, IntervalSet> ranges_by_token;
  for (auto symbol = symbols_.begin(); symbol != symbols_.end(); ++symbol) {
    if (!symbol->is_acknowledged) continue;
    const Position end = symbol + 1 == symbols_.end() ? write_position_ : symbol[1].start;
    for (const std::uint64_t index : symbol->list_bundle_indexes()) {
      if (index < first_open_bundle_index_ || get_bundle(index).has_outcome) continue;
      ranges_by_token[get_bundle(index).outbound.token].add_range(
          {index == symbol->start.bundle_index ? symbol->start.offset : 0,
           index == end.bundle_index ? end.offset : get_bundle(index).size});
    }
  }
  for (const auto& [token, ranges] : ranges_by_token) host_.handle_partial_delivery(token, ranges);
}

void SymbolStream::finish_bundle(Bundle& bundle, BundleOutcome outcome) {
  if (std::exchange(bundle.has_outcome, true)) return;
  outstanding_bytes_ -= bundle.size;
  host_.handle_bundle_outcome(bundle.outbound.token, outcome);
}

// An abandoned bundle stays while it shares a symbol with an open one, because that symbol may be resent.
void SymbolStream::remove_finished_bundles() {
  const std::uint64_t end_bundle_index = first_bundle_index_ + bundles_.size();
  while (first_open_bundle_index_ < end_bundle_index && get_bundle(first_open_bundle_index_).has_outcome) {
    ++first_open_bundle_index_;
  }
  const std::uint64_t floor = first_open_bundle_index_ == end_bundle_index
                                  ? get_end_symbol_index()
                                  : get_bundle(first_open_bundle_index_).first_symbol_index;
  if (floor == first_symbol_index_) return;
  for (; first_symbol_index_ < floor; ++first_symbol_index_) {
    release_copy(symbols_.front());
    symbols_.pop_front();
  }
  for (; !bundles_.empty() && bundles_.front().end_symbol_index <= floor; ++first_bundle_index_) {
    held_bytes_ -= bundles_.front().outbound.bundle.size();
    bundles_.pop_front();
  }
}

}  // namespace obt
