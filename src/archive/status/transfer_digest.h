// What an overview shows of the transfers of some orbital nodes.
#pragma once

#include "archive/status/catalog.h"

namespace obt {

struct TransferDigest {
  CatalogCounts counts;
  PendingDigest pending;
  std::vector<TransferStatus> refusals;  // The newest, and the newest of each node.

  OBT_FIELDS(counts, pending, refusals)
};

// node_names are the orbital nodes that `filter` selects. Blocks and throws Error. Its work does not depend
// on the number of transfers, unless stream_prefixes limit its counts and its single_copy_bytes.
TransferDigest create_transfer_digest(const Catalog& catalog, std::span<const std::string> node_names,
                                      const NodeNameFilter& filter = nullptr,
                                      const std::vector<std::string>& stream_prefixes = {});
void merge_transfer_digest(TransferDigest& total, TransferDigest part);  // Of other nodes.

}  // namespace obt
