#include "format/content/containers/float_runs.h"

#include <cstdlib>

#include "format/content/floats/bit_stream.h"

namespace obt {
namespace {

constexpr std::size_t kWindowBytes = 256;
constexpr std::size_t kMaximumWindowCount = 32;
constexpr std::size_t kPhaseCount = 4;
constexpr int kBytesPerPhase = kWindowBytes / kPhaseCount;
constexpr std::size_t kTypeCheckIntervalBytes = 16384;

// A byte's level is its lower 7 bits. A higher level than this is a magnitude of 2^17, or of 2^8 in fp16.
constexpr int get_maximum_level(FloatType type) { return type == FloatType::kFp16 ? 0x5b : 0x47; }
constexpr int get_level(std::uint8_t byte) { return byte & INT8_MAX; }

// Describes every fourth byte of a window.
struct PhaseProfile {
  int pair_count = 0;  // Of successive nonzero levels. The two sums are over these pairs.
  int distance_sum = 0;
  int level_sum = 0;
  int maximum_level = 0;
  int negative_count = 0;

  bool is_noise() const { return distance_sum > 20 * pair_count; }  // Random levels are 42 apart.

  bool is_highest_byte(FloatType type) const {
    if (pair_count < kBytesPerPhase / 6 || maximum_level > get_maximum_level(type)) return false;
    // This byte of fp16 ends with two mantissa bits, so it varies 8 times as much.
    if (type == FloatType::kFp16)
      return distance_sum < 14 * pair_count && std::abs(2 * negative_count - kBytesPerPhase) < 40;
    return distance_sum < (type == FloatType::kFp32 ? 6 : 3) * pair_count && level_sum > 12 * pair_count;
  }
};

PhaseProfile profile_phase(ByteView window, std::size_t phase) {
  PhaseProfile profile;
  int previous_level = 0;
  for (std::size_t offset = phase; offset < kWindowBytes; offset += kPhaseCount) {
    const int level = get_level(window[offset]);
    profile.maximum_level = std::max(profile.maximum_level, level);
    profile.negative_count += window[offset] >> 7;
    if (level != 0 && previous_level != 0) {
      ++profile.pair_count;
      profile.distance_sum += std::abs(level - previous_level);
      profile.level_sum += level;
    }
    previous_level = level;
  }
  return profile;
}

struct WindowClass {
  FloatType type = FloatType::kBf16;
  std::size_t first_element_offset = 0;
  int mean_level = 0;

  bool has_layout(FloatType other_type, std::size_t offset) const {
    return type == other_type && first_element_offset == offset;
  }
};

// Rejects noise and most text after a few bytes.
bool may_hold_floats(ByteView window) {
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    std::size_t offset = phase;
    while (offset < kWindowBytes && get_level(window[offset]) <= get_maximum_level(FloatType::kFp16))
      offset += kPhaseCount;
    if (offset >= kWindowBytes) return true;
  }
  return false;
}

// Takes the first kWindowBytes.
std::optional<WindowClass> classify_window(ByteView window) {
  if (window.size() < kWindowBytes || !may_hold_floats(window)) return std::nullopt;
  std::array<PhaseProfile, kPhaseCount> profiles;
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) profiles[phase] = profile_phase(window, phase);
  for (const FloatType type : {FloatType::kBf16, FloatType::kFp16, FloatType::kFp32}) {
    const std::size_t element_bytes = get_element_bytes(type);
    for (std::size_t phase = 0; phase < element_bytes; ++phase) {
      const PhaseProfile& profile = profiles[phase];
      if (profile.is_highest_byte(type) &&
          profiles[(phase + element_bytes) % kPhaseCount].is_highest_byte(type) &&
          profiles[(phase + kPhaseCount - 1) % kPhaseCount].is_noise())
        return WindowClass{type, (phase + 1) % element_bytes, profile.level_sum / profile.pair_count};
    }
  }
  return std::nullopt;
}

bool is_excessive(FloatType type, ByteView bytes, std::size_t element_offset) {
  return get_level(bytes[element_offset + get_element_bytes(type) - 1]) > get_maximum_level(type);
}

// Text, noise and misaligned floats have many excessive levels, whereas a tensor has at most isolated ones.
bool starts_excessive_cluster(FloatType type, ByteView bytes) {
  constexpr int kMinimumClusterSize = 4;
  const std::size_t element_bytes = get_element_bytes(type);
  int count = 0;
  for (std::size_t offset = 0; offset + element_bytes <= std::min(bytes.size(), kWindowBytes);
       offset += element_bytes)
    count += is_excessive(type, bytes, offset) ? 1 : 0;
  return count >= kMinimumClusterSize;
}

// Returns the offset of the first such cluster, or the end of the last whole element.
std::size_t find_excessive_cluster(FloatType type, ByteView bytes) {
  const std::size_t element_bytes = get_element_bytes(type);
  const std::uint64_t each_highest_byte = element_bytes == 2 ? 0x0100'0100'0100'0100 : 0x0100'0000'0100'0000;
  const std::uint64_t headroom = (INT8_MAX - get_maximum_level(type)) * each_highest_byte;
  constexpr std::size_t kWordsPerWindow = kWindowBytes / sizeof headroom;
  const auto has_excessive_level = [&](ByteView window) {
    std::uint64_t sums = 0;  // An excessive level carries into its sign bit.
    for (std::size_t index = 0; index < kWordsPerWindow; ++index)
      sums |= (load_element<std::uint64_t>(window, index) & INT8_MAX * each_highest_byte) + headroom;
    return (sums & (INT8_MAX + 1) * each_highest_byte) != 0;
  };
  for (std::size_t begin = 0; begin < bytes.size(); begin += kWindowBytes) {
    const std::size_t end = std::min(begin + kWindowBytes, bytes.size());
    if (end - begin == kWindowBytes && !has_excessive_level(bytes.subspan(begin))) continue;
    for (std::size_t offset = begin; offset + element_bytes <= end; offset += element_bytes) {
      if (is_excessive(type, bytes, offset) && starts_excessive_cluster(type, bytes.subspan(offset)))
        return offset;
    }
  }
  return bytes.size() - bytes.size() % element_bytes;
}

// Goes back from element_offset to the last excessive element, and then forward past the container's fields.
std::size_t find_run_start(ByteView bytes, std::size_t element_offset, const WindowClass& window) {
  constexpr std::size_t kTypicalElementCount = 8;
  const std::size_t element_bytes = get_element_bytes(window.type);
  const int tolerance = window.type == FloatType::kFp16 ? 30 : 6;
  std::size_t start = element_offset;
  while (start >= element_bytes && !is_excessive(window.type, bytes, start - element_bytes))
    start -= element_bytes;
  for (std::size_t offset = start;
       offset < std::min(element_offset, start + kTypicalElementCount * element_bytes);
       offset += element_bytes) {
    const ByteView pair = bytes.subspan(offset, 2 * element_bytes);
    const bool is_padding = std::ranges::count(pair, pair[0]) == std::ssize(pair);
    if (is_padding || std::abs(get_level(pair[element_bytes - 1]) - window.mean_level) > tolerance)
      start = offset + element_bytes;
  }
  return start;
}

}  // namespace

std::optional<FloatRun> find_float_run(ByteView bytes) {
  const std::size_t interval_bytes = std::max(kMinimumFloatRunBytes, bytes.size() / kMaximumWindowCount);
  for (std::size_t offset = 0; offset + kMinimumFloatRunBytes + kPhaseCount <= bytes.size();
       offset += interval_bytes) {
    const std::optional<WindowClass> first = classify_window(bytes.subspan(offset));
    if (!first) continue;
    const std::optional<WindowClass> last =
        classify_window(bytes.subspan(offset + kMinimumFloatRunBytes - kWindowBytes));
    if (last && last->has_layout(first->type, first->first_element_offset))
      return FloatRun{find_run_start(bytes, offset + first->first_element_offset, *first), first->type};
  }
  return std::nullopt;
}

// Another type need not have excessive levels: two bf16 elements look like one in fp32.
std::size_t measure_float_run(FloatType type, ByteView bytes) {
  bytes = bytes.first(find_excessive_cluster(type, bytes));
  const auto is_other_type = [&](std::size_t offset) {
    const std::optional<WindowClass> window = classify_window(bytes.subspan(offset));
    return window && !window->has_layout(type, 0);
  };
  for (std::size_t offset = 0; offset + kMinimumFloatRunBytes <= bytes.size();
       offset += kTypeCheckIntervalBytes) {
    if (!is_other_type(offset) || !is_other_type(offset + kMinimumFloatRunBytes - kWindowBytes)) continue;
    while (offset > 0 && is_other_type(offset - kWindowBytes)) offset -= kWindowBytes;
    return offset;
  }
  return bytes.size();
}

}  // namespace obt
