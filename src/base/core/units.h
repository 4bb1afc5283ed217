// Time, rate and identifier types shared by all layers.
#pragma once

#include <array>
#include <chrono>
#include <compare>
#include <cstdint>
#include <optional>

namespace obt {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;  // Timeouts, pacing.
using WallTime = std::chrono::sys_time<Duration>;                                    // Plans, deadlines.

using NodeId = std::uint32_t;  // ipn node number and LTP engine id.
inline constexpr NodeId kNoNode = 0;
using BootId = std::array<std::uint8_t, 16>;  // Drawn at random on each process start.

inline constexpr std::uint64_t kKibibyte = 1024;
inline constexpr std::uint64_t kMebibyte = 1024 * kKibibyte;
inline constexpr std::uint64_t kGibibyte = 1024 * kMebibyte;

constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
constexpr Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

struct BitRate {
  std::uint64_t bits_per_second = 0;

  static constexpr BitRate from_mbps(double mbps) { return {static_cast<std::uint64_t>(mbps * 1e6)}; }
  constexpr double to_mbps() const { return static_cast<double>(bits_per_second) / 1e6; }
  auto operator<=>(const BitRate&) const = default;
};

// Rounds down; 0 for a negative duration. Uses 128 bits because 1.2e9 bit/s * 600e9 ns exceeds 2^64.
constexpr std::uint64_t compute_capacity_bytes(BitRate rate, Duration duration) {
  if (duration.count() <= 0) return 0;
  const auto nanobits = __uint128_t{rate.bits_per_second} * static_cast<std::uint64_t>(duration.count());
  return static_cast<std::uint64_t>(nanobits / 8'000'000'000);
}

// Returns nullopt at rate 0, which is a link outage.
constexpr std::optional<Duration> compute_transmission_time(std::uint64_t size_bytes, BitRate rate) {
  if (rate.bits_per_second == 0) return std::nullopt;
  return Duration(static_cast<std::int64_t>(__uint128_t{size_bytes} * 8'000'000'000 / rate.bits_per_second));
}

}  // namespace obt
