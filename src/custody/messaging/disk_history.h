// A data directory's identity, and the processes that have used it.
#pragma once

#include <functional>

#include "base/core/units.h"
#include "base/wire/serialization.h"

namespace obt {

// What a disk held at one time.
struct DiskState {
  BootId disk_id{};  // The boot id of the first process on the disk.
  BootId boot_id{};
  // Positions are comparable within one boot only, because a rollback reuses them.
  std::uint64_t position = 0;

  OBT_FIELDS(disk_id, boot_id, position, kRetiredField<WallTime>)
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
  std::optional<std::uint64_t> directory_fingerprint;  // It changes when the files are copied.
  // Since the disk last learned that it was old: the witnesses that have answered it, and whether others
  // may have, because it is a copy from before its first contact or an earlier release has used it.
  std::vector<NodeId> witnesses;
  bool has_unlisted_witnesses = false;

  void add_boot(const Boot& boot);
  void set_directory_fingerprint(std::uint64_t fingerprint);  // Call it after add_boot().
  bool contains_state(const DiskState& state) const;
  // For a state of another disk. is_superseded: the witness had seen this disk before that one.
  bool precedes_disk(const DiskState& state, NodeId witness, bool is_superseded) const;
  bool add_loss(const Loss& loss);  // Returns false if the loss of that boot is already known.

  OBT_FIELDS(disk_id, boots, losses, is_unchecked, old_disk_boot_id, kRetiredField<WallTime>,
             directory_fingerprint, witnesses, has_unlisted_witnesses)
};

// Receives DiskHistory::old_disk_boot_id at the start, if there is one, and whenever it is set.
using OldDiskHandler = std::function<void(const BootId&)>;

}  // namespace obt
