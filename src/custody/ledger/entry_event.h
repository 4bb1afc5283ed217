// The kinds of change to a custody entry that the ledger announces.
#pragma once

#include <cstdint>
#include <initializer_list>

namespace obt {

enum class EntryEvent {
  kCreated,
  kManifestChanged,  // It has a new revision or has become durable, or the content has become known.
  kRangesStored,
  kRangesDropped,  // Ranges were evicted or found corrupt, or their write failed.
  kClaimChanged,   // A peer's claim grew, shrank, or was suspended or confirmed.
  kSendAborted,    // Ranges or a manifest that were on their way to a peer may be sent again.
  kAuditDue,
  kRequestChanged,  // A user has requested abandonment or another priority.
};

class EntryEvents {
 public:
  constexpr EntryEvents() = default;
  constexpr EntryEvents(std::initializer_list<EntryEvent> events) {
    for (const EntryEvent event : events) bits_ |= 1U << static_cast<unsigned>(event);
  }

  constexpr bool intersects(EntryEvents other) const { return (bits_ & other.bits_) != 0; }
  constexpr EntryEvents operator|(EntryEvents other) const {
    other.bits_ |= bits_;
    return other;
  }

 private:
  std::uint32_t bits_ = 0;
};

// The events that change who holds which range or manifest.
inline constexpr EntryEvents kHoldingEvents{EntryEvent::kManifestChanged, EntryEvent::kRangesStored,
                                            EntryEvent::kRangesDropped, EntryEvent::kClaimChanged};
// The events after which there may be more to send.
inline constexpr EntryEvents kSendEvents = kHoldingEvents | EntryEvents{EntryEvent::kSendAborted};
inline constexpr EntryEvents kAllEntryEvents =
    kSendEvents | EntryEvents{EntryEvent::kCreated, EntryEvent::kAuditDue, EntryEvent::kRequestChanged};

}  // namespace obt
