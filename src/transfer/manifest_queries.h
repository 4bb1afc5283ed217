// Lists the manifests of a stream that a node holds, also for a gateway's ManifestCollector.
#pragma once

#include "custody/custody_agent.h"

namespace obt {

// The transfers of a stream whose manifests are known, by ascending id.
std::vector<CustodyEntry*> list_stream_entries(Ledger& ledger, NodeId orbital_node, Direction direction,
                                               std::string_view stream);
// Appends the manifests of the first entries, up to a quarter of the size limit of a message.
void append_manifests(ManifestList& list, std::span<CustodyEntry* const> entries);
void serve_manifest_queries(CustodyAgent& agent);

}  // namespace obt
