// Decides for each stream whether a base saves enough link time to pay for its three copies. A base is all or
// nothing, because the node must be able to send it again. See journal/delta-bases.md.
#pragma once

#include <map>

#include "format/manifest/manifest.h"

namespace obt {

class BasePolicy {
 public:
  // Whether a push of size_bytes (0: unknown) is to have neither a base nor a copy.
  bool is_suspended(const std::string& stream, std::uint64_t size_bytes) const;
  // Takes each committed checkpoint, with the base that its encoder had and the payload bytes that this
  // saved. Returns whether the stream keeps its bases.
  bool record_checkpoint(const std::string& stream, std::uint64_t size_bytes,
                         const std::optional<BaseFile>& offered_base, std::uint64_t saved_bytes);
  // The user has deleted the base's file, which counts like a base that saves nothing.
  void record_deletion(const std::string& stream);

 private:
  struct StreamHistory {
    bool has_last_delta_paid = false;
    bool is_base_deleted = false;
    int unprofitable_count = 0;    // Of the latest checkpoints that had a base.
    int suspended_count = 0;       // This many further checkpoints have no copy.
    std::uint64_t size_bytes = 0;  // If it is not 0, a checkpoint of another size ends the suspension.
  };

  std::map<std::string, StreamHistory> histories_;
};

}  // namespace obt
