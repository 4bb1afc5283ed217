#include "custody/messaging/disk_history.h"

#include <algorithm>

namespace obt {
namespace {

constexpr std::size_t kMaximumBootCount = 1024;
constexpr std::size_t kMaximumLossCount = 128;

}  // namespace

void DiskHistory::add_boot(const Boot& boot) {
  if (boots.empty()) {
    disk_id = boot.boot_id;
    is_unchecked = boot.start_position == 0;
  }
  // No witness can name a boot that never reported. Reusing its entry keeps a crash loop from filling the
  // list.
  if (!boots.empty() && !boots.back().has_reported) {
    boots.back().boot_id = boot.boot_id;
    return;
  }
  if (boots.size() >= kMaximumBootCount) boots.erase(boots.begin());
  boots.push_back(boot);
}

void DiskHistory::set_directory_fingerprint(std::uint64_t fingerprint) {
  has_unlisted_witnesses |=
      directory_fingerprint ? is_unchecked && directory_fingerprint != fingerprint : !is_unchecked;
  directory_fingerprint = fingerprint;
}

bool DiskHistory::contains_state(const DiskState& state) const {
  const auto boot = std::ranges::find(boots, state.boot_id, &Boot::boot_id);
  return boot != boots.end() && (boot + 1 == boots.end() || state.position <= boot[1].start_position);
}

bool DiskHistory::precedes_disk(const DiskState& state, NodeId witness, bool is_superseded) const {
  const auto has_loss = [&](const auto& predicate) {
    return std::ranges::any_of(
        losses, [&](const Loss& loss) { return loss.state.disk_id == state.disk_id && predicate(loss); });
  };
  if (is_superseded && !has_loss([](const Loss& loss) { return loss.is_later; })) return true;
  // A witness that has never seen this disk names an earlier one. So does one whose own disk is restored.
  return (has_unlisted_witnesses || std::ranges::count(witnesses, witness) > 0) &&
         !has_loss([&](const Loss& loss) { return !is_superseded || loss.state.boot_id == state.boot_id; });
}

bool DiskHistory::add_loss(const Loss& loss) {
  if (std::ranges::any_of(losses,
                          [&](const Loss& known) { return known.state.boot_id == loss.state.boot_id; }))
    return false;
  if (losses.size() >= kMaximumLossCount) losses.erase(losses.begin());
  losses.push_back(loss);
  return true;
}

}  // namespace obt
