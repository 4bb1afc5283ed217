// Derives from the publication log, as the catalog indexes it, which retained bases a stream still needs.
// models/delta_bases.pml checks these rules.
#pragma once

#include "archive/publication/base_store.h"
#include "archive/status/catalog.h"
#include "roles/common/push/base_messages.h"

namespace obt {

struct CollectionCandidate {
  ObsoleteBase base;
  std::optional<UnknownDeltaScope> release;  // Set once the orbital node has released the base.
};

// A base that is neither current nor obsolete may be the only copy of its bytes, or belongs to a pending
// push.
struct StreamRetention {
  // The base of the stream's newest checkpoint, unless that file is deleted. A base that has ceased to be
  // current never becomes so again, so one gateway cannot confirm what another is about to remove.
  std::optional<BaseKey> current_key;
  std::string current_file_key;  // Of its visible file.
  std::uint64_t newest_sequence = 0;
  bool has_bases = false;
  std::vector<CollectionCandidate> candidates;
};

// Blocks, and throws Error.
StreamRetention compute_retention(ObjectStore& store, const Catalog& catalog, const std::string& owner_name,
                                  const std::string& stream, WallTime now);

}  // namespace obt
