#include "base/simulation/simulated_file_data.h"

#include <algorithm>
#include <cstring>

#include "base/core/rounding.h"

namespace obt {
namespace {

constexpr std::uint64_t kSectorBytes = 512;
constexpr double kTornWriteProbability = 0.3;
constexpr double kReorderProbability = 0.3;

// Calls `visitor` with each part of `range` that lies in one aligned block.
template <typename Visitor>
void split_range(Range range, std::uint64_t block_bytes, const Visitor& visitor) {
  while (!range.empty()) {
    const Range part{range.begin, std::min(range.end, (range.begin / block_bytes + 1) * block_bytes)};
    visitor(part);
    range.begin = part.end;
  }
}

}  // namespace

std::size_t SparseBytes::read_at(std::uint64_t offset, MutableByteView bytes) const {
  if (offset >= size_bytes_) return 0;
  const Range range{offset, std::min(size_bytes_, offset + bytes.size())};
  const PageMap& pages = get_pages();
  auto page = pages.lower_bound(offset / kPageBytes);
  split_range(range, kPageBytes, [&](Range part) {
    std::uint8_t* output = bytes.data() + (part.begin - offset);
    if (page != pages.end() && page->first == part.begin / kPageBytes) {
      std::copy_n(page->second->data() + part.begin % kPageBytes, part.size(), output);
      ++page;
    } else {
      std::memset(output, 0, part.size());
    }
  });
  return range.size();
}

void SparseBytes::write_at(std::uint64_t offset, ByteView bytes) {
  split_range({offset, offset + bytes.size()}, kPageBytes,
              [&](Range part) { patch_page(part.begin, bytes.subspan(part.begin - offset, part.size())); });
  size_bytes_ = std::max(size_bytes_, offset + bytes.size());
}

void SparseBytes::copy_range(const SparseBytes& source, Range range) {
  if (range.empty()) return;
  ++modification_count_;
  const std::uint64_t first_index = divide_rounding_up(range.begin, kPageBytes);
  const std::uint64_t end_index = std::max(first_index, range.end / kPageBytes);
  copy_partial_page(source, {range.begin, std::min(range.end, first_index * kPageBytes)});
  PageMap& pages = get_mutable_pages();
  pages.erase(pages.lower_bound(first_index), pages.lower_bound(end_index));
  pages.insert(source.get_pages().lower_bound(first_index), source.get_pages().lower_bound(end_index));
  copy_partial_page(source, {end_index * kPageBytes, range.end});
}

SparseBytes SparseBytes::select_pages(Range range) const {
  SparseBytes selection;
  selection.size_bytes_ = size_bytes_;
  selection.get_mutable_pages().insert(get_pages().lower_bound(range.begin / kPageBytes),
                                       get_pages().lower_bound(divide_rounding_up(range.end, kPageBytes)));
  return selection;
}

void SparseBytes::set_size(std::uint64_t size_bytes) {
  if (size_bytes < size_bytes_) copy_range({}, {size_bytes, size_bytes_ + kPageBytes});
  size_bytes_ = size_bytes;
  ++modification_count_;
}

void SparseBytes::flip_bit(std::uint64_t offset) {
  std::uint8_t byte = 0;
  if (!get_pages().contains(offset / kPageBytes) || read_at(offset, {&byte, 1}) == 0) return;
  byte ^= 1;
  patch_page(offset, {&byte, 1});
}

void SparseBytes::overwrite_page(std::uint64_t offset, ByteView page) {
  if (offset >= size_bytes_ || !get_pages().contains(offset / kPageBytes)) return;
  patch_page(offset, page.first(std::min(kPageBytes, size_bytes_ - offset)));
}

const SparseBytes::PageMap& SparseBytes::get_pages() const {
  static const PageMap kNoPages;
  return pages_ ? *pages_ : kNoPages;
}

SparseBytes::PageMap& SparseBytes::get_mutable_pages() {
  if (pages_.use_count() != 1) pages_ = std::make_shared<PageMap>(get_pages());
  return *pages_;
}

void SparseBytes::patch_page(std::uint64_t offset, ByteView bytes) {
  std::shared_ptr<const Page>& page = get_mutable_pages()[offset / kPageBytes];
  std::shared_ptr<Page> new_page = std::make_shared_for_overwrite<Page>();
  if (bytes.size() < kPageBytes) *new_page = page ? *page : Page{};
  std::copy_n(bytes.data(), bytes.size(), new_page->begin() + offset % kPageBytes);
  // The disk reserves of a fleet are gigabytes of equal pages.
  static thread_local std::shared_ptr<const Page> previous_page;
  if (!previous_page || *previous_page != *new_page) previous_page = std::move(new_page);
  page = previous_page;
  ++modification_count_;
}

void SparseBytes::copy_partial_page(const SparseBytes& source, Range range) {
  const std::uint64_t index = range.begin / kPageBytes;
  if (range.empty() || (!get_pages().contains(index) && !source.get_pages().contains(index))) return;
  Bytes bytes(range.size());
  source.read_at(range.begin, bytes);
  patch_page(range.begin, bytes);
}

void SimulatedFileData::write_at(std::uint64_t offset, ByteView bytes) {
  if (bytes.empty()) return;
  current_.write_at(offset, bytes);
  const Range range{offset, offset + bytes.size()};
  unsynced_changes_.push_back({ChangeType::kWrite, range, current_.select_pages(range)});
}

void SimulatedFileData::set_size(std::uint64_t size_bytes) {
  unsynced_changes_.push_back({ChangeType::kResize, {0, size_bytes}, {}});
  apply_change(unsynced_changes_.back(), current_);
}

void SimulatedFileData::punch_hole(Range range) {
  unsynced_changes_.push_back({ChangeType::kPunchHole, range, {}});
  apply_change(unsynced_changes_.back(), current_);
}

void SimulatedFileData::flip_bit(std::uint64_t offset) {
  current_.flip_bit(offset);
  durable_.flip_bit(offset);
  for (Change& change : unsynced_changes_) change.source.flip_bit(offset);
}

void SimulatedFileData::overwrite_page(std::uint64_t offset, ByteView page) {
  current_.overwrite_page(offset, page);
  durable_.overwrite_page(offset, page);
  for (Change& change : unsynced_changes_) change.source.overwrite_page(offset, page);
}

void SimulatedFileData::sync_changes() {
  for (const Change& change : unsynced_changes_) apply_change(change, durable_);
  unsynced_changes_.clear();
}

void SimulatedFileData::simulate_power_loss(SeededRandom& random, double survival_probability) {
  for (std::size_t index = 1; index < unsynced_changes_.size(); ++index) {
    Change& earlier = unsynced_changes_[index - 1];
    Change& later = unsynced_changes_[index];
    const bool are_writes = earlier.type == ChangeType::kWrite && later.type == ChangeType::kWrite;
    if (are_writes && random.draw_bool(kReorderProbability)) std::swap(earlier, later);
  }
  for (const Change& change : unsynced_changes_) {
    if (!random.draw_bool(survival_probability)) continue;
    if (change.type == ChangeType::kWrite && random.draw_bool(kTornWriteProbability)) {
      apply_torn_write(change, random);
    } else {
      apply_change(change, durable_);
    }
  }
  unsynced_changes_.clear();
  current_ = durable_;
}

void SimulatedFileData::apply_change(const Change& change, SparseBytes& target) {
  if (change.type == ChangeType::kResize) return target.set_size(change.range.end);
  target.copy_range(change.source, change.range);
  if (change.type == ChangeType::kWrite) target.set_size(std::max(target.get_size(), change.range.end));
}

void SimulatedFileData::apply_torn_write(const Change& change, SeededRandom& random) {
  split_range(change.range, kSectorBytes, [&](Range sector) {
    if (random.draw_bool(0.5)) return;
    durable_.copy_range(change.source, sector);
    durable_.set_size(std::max(durable_.get_size(), sector.end));
  });
  if (random.draw_bool(0.5)) durable_.set_size(std::max(durable_.get_size(), change.range.end));
}

}  // namespace obt
