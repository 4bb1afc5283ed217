// What a node stores of its Membership. It keeps one copy in its key directory and one in its data directory,
// so the loss, rollback or damage of either costs nothing.
#pragma once

#include "base/security/fleet_document.h"

namespace obt {

struct MembershipState {
  std::optional<PublicKey> fleet_key;
  std::map<std::uint64_t, KeySeed> secret_keys;         // Generated here, by rotation_version.
  std::map<NodeId, std::uint64_t> revocation_versions;  // Earlier keys of these members are not accepted.
  // Of the latest document that has changed it. A station could withhold that one after a disk loss.
  std::optional<PublicKey> payload_key;
  std::uint64_t payload_key_version = 0;

  bool operator==(const MembershipState&) const = default;
  OBT_FIELDS(fleet_key, secret_keys, revocation_versions, payload_key, payload_key_version)
};

struct MembershipCopy {
  FileSystem* file_system = nullptr;
  Path directory;
  // The content of `fleet_state` and `fleet_document`. Each is unset until its file has been read, and empty
  // if that is absent or damaged.
  std::optional<MembershipState> state;
  SharedFleetDocument document;
  bool is_state_damaged = false;
  std::uint64_t reload_count = 0;  // How often the content has been unset, to read the files again.
  std::optional<Error> error;      // Of the last synchronize_files().

  bool is_read() const { return state && document; }
  // Reads each file that has not been read, and writes each other whose content differs. So a file that
  // cannot be read is never replaced. An unset argument keeps its file. It blocks.
  void synchronize_files(const std::optional<MembershipState>& new_state,
                         const SharedFleetDocument& new_document);
};

}  // namespace obt
