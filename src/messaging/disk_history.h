// A data directory's identity, and the processes that have used it.
#pragma once

#include <functional>

#include "core/units.h"
#include "wire/serialization.h"

namespace obt {

// What a disk held at one time.
struct DiskState {
  BootId disk_id{};  // The boot id of the first process on the disk.
  BootId boot_id{};
  std::uint64_t position =
      0;                   // Positions are comparable within one boot only, because a rollback reuses them.
  WallTime creation_time;  // Of the disk, on its node's clock. Release 0.3.0 does not keep it.

  OBT_FIELDS(disk_id, boot_id, position, creation_time)
};

struct DiskHistory {
  struct Boot {
    BootId boot_id{};
    std::uint64_t start_position = 0;
    bool has_reported = false;

    OBT_FIELDS(boot_id, start_position, has_reported)
  };
  // A state that a witness remembered and that this disk does not contain.
  struct Loss {
    NodeId witness = kNoNode;
    DiskState state;
    bool is_expired = false;
    bool is_later = false;  // That state followed this disk's.

    OBT_FIELDS(witness, state, is_expired, is_later)
  };

  BootId disk_id{};
  std::vector<Boot> boots;  // The latest, oldest first.
  std::vector<Loss> losses;
  bool is_unchecked = false;               // The disk started empty, and no witness has answered since.
  std::optional<BootId> old_disk_boot_id;  // The last boot that learned that a later disk had been in use.
  WallTime creation_time;                  // Unset unless the disk started empty.

  void add_boot(const Boot& boot);
  bool contains_state(const DiskState& state) const;
  // For a state of another disk. is_superseded: the witness had seen this disk before that one.
  bool precedes_disk(const DiskState& state, bool is_superseded) const;
  bool add_loss(const Loss& loss);  // Returns false if the loss of that boot is already known.

  OBT_FIELDS(disk_id, boots, losses, is_unchecked, old_disk_boot_id, creation_time)
};

// Receives DiskHistory::old_disk_boot_id at the start, if there is one, and whenever it is set.
using OldDiskHandler = std::function<void(const BootId&)>;

}  // namespace obt
