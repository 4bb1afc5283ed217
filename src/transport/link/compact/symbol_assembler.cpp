#include "transport/link/compact/symbol_assembler.h"

#include "transport/link/session/packet_format.h"

namespace obt {
namespace {

constexpr std::size_t kRetainedBlindSymbols = 4096;   // More than one interleaved group.
constexpr std::uint64_t kLosslessSymbolCount = 8192;  // In a row, after which the path counts as lossless.
constexpr std::size_t kRetentionLimitBytes = 48 * kMebibyte;
constexpr std::size_t kMaximumHeadBytes = 8 * kKibibyte;  // Of a fragment's bundle.

}  // namespace

std::uint64_t SymbolAssembler::expand_index(std::uint64_t truncated_index) {
  if (first_page_index_ == 0) {
    first_page_index_ = (kSymbolIndexModulus + truncated_index % kSymbolIndexModulus) / kPageSymbolCount;
  }
  return expand_truncated_number(truncated_index, kSymbolIndexBits, get_end_index());
}

const SymbolAssembler::Symbol* SymbolAssembler::find_received_symbol(std::uint64_t index) const {
  if (index < first_page_index_ * kPageSymbolCount || index >= get_end_index()) return nullptr;
  const Symbol& symbol =
      pages_[index / kPageSymbolCount - first_page_index_].symbols[index % kPageSymbolCount];
  return symbol.is_received ? &symbol : nullptr;
}

bool SymbolAssembler::needs_symbol(std::uint64_t index) const {
  return index >= floor_ && find_received_symbol(index) == nullptr;
}

ByteView SymbolAssembler::find_payload(std::uint64_t index) const {
  const Symbol* symbol = find_received_symbol(index);
  if (symbol == nullptr) return {};
  const Page& page = pages_[index / kPageSymbolCount - first_page_index_];
  return page.payloads.empty() ? ByteView() : page.get_payload(index % kPageSymbolCount);
}

void SymbolAssembler::add_symbol(MonotonicTime now, std::uint64_t index, SegmentKind kind, ByteView payload) {
  // A sender that follows the protocol stays within both limits.
  const std::uint64_t window_bytes = host_.get_path_estimate().receive_window_bytes;
  const std::uint64_t lowest_index =
      std::max(index + 1, get_end_index()) - compute_symbol_span(window_bytes) - kPageSymbolCount;
  if (lowest_index > floor_) advance_floor(lowest_index);
  while (payload_bytes_ > window_bytes + kMaximumBundleBytes + 2 * kRetentionLimitBytes)
    advance_floor((first_page_index_ + 1) * kPageSymbolCount);
  if (!needs_symbol(index)) return;

  Symbol symbol{.is_received = true, .is_boundary = kind == SegmentKind::kBoundarySymbol};
  if (symbol.is_boundary) parse_boundary_symbol(payload, symbol);
  const bool ends_bundle = symbol.head_end > 0;
  const bool has_successor = !symbol.is_boundary || symbol.tail_begin > 0;
  symbol.open_bundle_count = ends_bundle + has_successor;
  store_symbol(index, symbol, payload);
  if (symbol.tail_begin > 0) last_start_index_ = std::max(last_start_index_, index);
  if (index > std::exchange(next_index_, std::max(next_index_, index + 1))) last_gap_index_ = index;
  if (symbol.open_bundle_count == 0) mark_symbol_used(now, index);
  if (ends_bundle) deliver_bundle_if_complete(now, index - 1, index);
  if (has_successor && index + 1 < next_index_) deliver_bundle_if_complete(now, index, index + 1);
}

void SymbolAssembler::store_symbol(std::uint64_t index, Symbol symbol, ByteView payload) {
  for (; first_page_index_ * kPageSymbolCount > index; --first_page_index_) pages_.push_front({});
  while (get_end_index() <= index) pages_.push_back({});
  Page& page = get_page(index);
  const std::size_t slot_index = index % kPageSymbolCount;
  if (page.payloads.empty()) page.payloads = find_bundle_slots(index - slot_index, payload.size());
  if (payload.size() > page.get_slot_bytes()) allocate_slots(page, payload.size());
  symbol.size = payload.size();
  page.symbols[slot_index] = symbol;
  const MutableByteView slot = page.get_payload(slot_index);
  std::copy_n(payload.data(), payload.size(), slot.data());
  const ByteView later_slots = page.payloads.get_view().subspan((slot_index + 1) * page.get_slot_bytes());
  if (index >= next_index_) prefetch_bytes(later_slots.first(std::min(later_slots.size(), payload.size())));
}

void SymbolAssembler::allocate_slots(Page& page, std::size_t slot_bytes) {
  const Buffer slots = Buffer::allocate(kPageSymbolCount * slot_bytes);
  for (std::size_t index = 0; index < kPageSymbolCount && !page.payloads.empty(); ++index)
    std::copy_n(page.get_payload(index).data(), page.symbols[index].size, slots.data() + index * slot_bytes);
  page.payloads = slots;
  payload_bytes_ += slots.size() - std::exchange(page.counted_bytes, slots.size());
}

// The slots for the page that begins at first_index, if all of them are inside the newest bundle.
Buffer SymbolAssembler::find_bundle_slots(std::uint64_t first_index, std::size_t slot_bytes) {
  if (first_index <= last_start_index_ || last_start_index_ < floor_) return {};
  auto entry = bundle_buffers_.find(last_start_index_);
  if (entry == bundle_buffers_.end()) {
    std::optional<BundleBuffer> created = create_bundle_buffer(last_start_index_);
    if (!created) return {};
    payload_bytes_ += created->bytes.size();
    entry = bundle_buffers_.emplace(last_start_index_, std::move(*created)).first;
  }
  const auto& [bytes, start_bytes, symbol_bytes] = entry->second;
  const std::size_t offset = start_bytes + (first_index - last_start_index_ - 1) * symbol_bytes;
  const std::size_t size = kPageSymbolCount * symbol_bytes;
  return slot_bytes == symbol_bytes && offset + size <= bytes.size() ? bytes.get_slice(offset, size)
                                                                     : Buffer();
}

// Returns nullopt if the bundle's head is incomplete, and no bytes if the bundle is not a large fragment.
std::optional<SymbolAssembler::BundleBuffer> SymbolAssembler::create_bundle_buffer(
    std::uint64_t first_index) const {
  const Symbol* first = find_received_symbol(first_index);
  if (first == nullptr || first->tail_begin == 0) return std::nullopt;
  const ByteView start = find_payload(first_index).subspan(first->tail_begin);
  Bytes head(start.begin(), start.end());
  for (std::uint64_t index = first_index + 1; head.size() < kMaximumHeadBytes; ++index) {
    const ByteView payload = find_payload(index);
    if (payload.empty()) break;
    head.insert(head.end(), payload.begin(), payload.end());
  }
  const std::optional<std::size_t> size = find_fragment_bundle_size(head);
  if (!size && head.size() < kMaximumHeadBytes) return std::nullopt;
  if (size.value_or(0) < 2 * kPageSymbolCount * first->size) return BundleBuffer();
  return BundleBuffer{allocate_bundle_buffer(*size), start.size(), first->size};
}

SymbolAssembler::BundleBuffer SymbolAssembler::take_bundle_buffer(std::uint64_t first_index) {
  auto entry = bundle_buffers_.extract(first_index);
  if (!entry) return {};
  payload_bytes_ -= entry.mapped().bytes.size();
  return std::move(entry.mapped());
}

void SymbolAssembler::parse_boundary_symbol(ByteView payload, Symbol& symbol) {
  Decoder decoder(payload);
  const auto get_offset = [&] { return payload.size() - decoder.get_remaining().size(); };
  if (const std::uint64_t prefix = decoder.read_varint(); prefix > 0) {
    symbol.head_begin = get_offset();
    decoder.read_raw(prefix - 1);
    symbol.head_end = get_offset();
  }
  while (decoder.get_remaining().size() > 1) {
    const std::uint64_t prefix = decoder.read_varint();
    if (prefix == 0) {
      symbol.tail_begin = get_offset();
      return;
    }
    host_.handle_bundle(Buffer::copy_from(decoder.read_raw(prefix - 1)));
  }
}

void SymbolAssembler::deliver_bundle_if_complete(MonotonicTime now, std::uint64_t left, std::uint64_t right) {
  std::size_t interior_bytes = 0;
  std::size_t largest_interior_bytes = 0;
  const auto find_boundary = [&](std::uint64_t& index, int step) {
    const Symbol* symbol = find_received_symbol(index);
    for (; symbol != nullptr && !symbol->is_boundary; symbol = find_received_symbol(index += step)) {
      interior_bytes += symbol->size;
      largest_interior_bytes = std::max<std::size_t>(largest_interior_bytes, symbol->size);
    }
    return symbol;
  };
  const Symbol* last = find_boundary(right, 1);
  if (last == nullptr || last->head_end == 0) return;
  const Symbol* first = find_boundary(left, -1);
  if (first == nullptr || first->tail_begin == 0) return;

  const ByteView start = find_payload(left).subspan(first->tail_begin);
  const ByteView end = find_payload(right).first(last->head_end).subspan(last->head_begin);
  const std::size_t size = start.size() + interior_bytes + end.size();
  const BundleBuffer reserved = take_bundle_buffer(left);
  const bool is_layout_expected = reserved.bytes.size() == size &&
                                  largest_interior_bytes == reserved.symbol_bytes &&
                                  interior_bytes == (right - left - 1) * reserved.symbol_bytes;
  const Buffer bundle = is_layout_expected ? reserved.bytes : allocate_bundle_buffer(size);
  std::uint8_t* output = bundle.data();
  for (std::uint64_t index = left; index <= right; ++index) {
    Page& page = get_page(index);
    const std::size_t slot_index = index % kPageSymbolCount;
    const ByteView piece = index == left ? start : index == right ? end : page.get_payload(slot_index);
    if (piece.data() != output) {
      prefetch_bytes(find_payload(std::min(index + 2, right)));
      std::copy_n(piece.data(), piece.size(), output);
    }
    output += piece.size();
    payload_bytes_ += page.payloads.size() - std::exchange(page.counted_bytes, page.payloads.size());
    if (--page.symbols[slot_index].open_bundle_count == 0) mark_symbol_used(now, index);
  }
  get_page(left).symbols[left % kPageSymbolCount].tail_begin = 0;
  host_.handle_bundle(bundle);
}

// Sizes change only between bundles, so a missing symbol is as large as its neighbours.
PartialBundle SymbolAssembler::assemble_partial_bundle(std::uint64_t first_index) const {
  const Symbol& first = *find_received_symbol(first_index);
  std::vector<std::pair<std::size_t, ByteView>> pieces{
      {0, find_payload(first_index).subspan(first.tail_begin)}};
  std::size_t offset = first.size - first.tail_begin;
  for (std::uint64_t index = first_index + 1; index < get_end_index() && offset < 2 * kMaximumFragmentBytes;
       ++index, offset += first.size) {
    const Symbol* symbol = find_received_symbol(index);
    if (symbol == nullptr) continue;
    if (symbol->size > first.size) break;
    const ByteView payload = find_payload(index);
    if (!symbol->is_boundary) pieces.emplace_back(offset, payload);
    if (symbol->head_end > 0)
      pieces.emplace_back(offset, payload.first(symbol->head_end).subspan(symbol->head_begin));
    if (symbol->is_boundary || symbol->size < first.size) break;
  }
  PartialBundle bundle{Buffer::allocate(pieces.back().first + pieces.back().second.size())};
  for (const auto& [begin, piece] : pieces) {
    std::copy_n(piece.data(), piece.size(), bundle.bytes.data() + begin);
    bundle.received_ranges.add_range({begin, begin + piece.size()});
  }
  return bundle;
}

void SymbolAssembler::mark_symbol_used(MonotonicTime now, std::uint64_t index) {
  if (++get_page(index).used_count < kPageSymbolCount) return;
  used_pages_.emplace_back(index / kPageSymbolCount, now);
  release_used_pages(now);
}

// A repair block covers only symbols that the sender has no report for, so about one round trip of them.
void SymbolAssembler::release_used_pages(MonotonicTime now) {
  const MonotonicTime oldest_time = now - 2 * host_.get_path_estimate().round_trip_time - 60ms;
  for (; !used_pages_.empty(); used_pages_.pop_front()) {
    const auto [page_index, time] = used_pages_.front();
    if (page_index < first_page_index_) continue;
    // A sender that sees no loss sends no repair symbols.
    const bool is_recent = time >= oldest_time && next_index_ < last_gap_index_ + kLosslessSymbolCount &&
                           payload_bytes_ <= kRetentionLimitBytes;
    const bool is_in_blind_group = host_.get_path_estimate().is_peer_blind &&
                                   used_pages_.size() * kPageSymbolCount <= kRetainedBlindSymbols;
    if (retains_symbols_ && (is_recent || is_in_blind_group)) return;
    release_payloads(pages_[page_index - first_page_index_]);
  }
}

void SymbolAssembler::release_payloads(Page& page) {
  payload_bytes_ -= std::exchange(page.counted_bytes, 0);
  page.payloads = {};
}

// Each page is released before the next is examined, so that partial bundles reuse its memory.
void SymbolAssembler::advance_floor(std::uint64_t floor) {
  for (std::uint64_t index = std::max(floor_, first_page_index_ * kPageSymbolCount);
       index < std::min(floor, get_end_index()); ++index) {
    const Symbol* symbol = find_received_symbol(index);
    if (symbol != nullptr && symbol->tail_begin > 0) {
      take_bundle_buffer(index);
      host_.handle_partial_bundle(assemble_partial_bundle(index));
    }
    if ((index + 1) % kPageSymbolCount != 0) continue;
    release_payloads(pages_.front());
    pages_.pop_front();
    ++first_page_index_;
  }
  floor_ = std::max(floor_, floor);
  first_page_index_ = std::max(first_page_index_, floor_ / kPageSymbolCount);
  if (!retains_symbols_ && pages_.size() == 1 && first_page_index_ == floor_ / kPageSymbolCount)
    release_idle_page();
}

// The last page of a transfer stays incomplete, and would occupy up to 280 KiB for each permanent contact.
void SymbolAssembler::release_idle_page() {
  Page& page = pages_.front();
  if (std::ranges::any_of(std::span(page.symbols).subspan(floor_ % kPageSymbolCount), &Symbol::is_received))
    return;
  page.symbols = {};
  release_payloads(page);
  pages_.set_capacity(1);
}

}  // namespace obt
