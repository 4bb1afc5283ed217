// A gateway's custody store. See journal/gateway-overload.md.
#pragma once

#include "archive/object_store/object_store.h"
#include "base/config/cluster_config.h"
#include "base/core/problem.h"
#include "custody/store/custody_store.h"

namespace obt {

// Reserves space in local_store for whole payloads, up to gateway.storage_bytes or the size of the disk. A
// payload that does not fit goes to object_store. Refusing it could deadlock, because the reserved payloads
// may wait for it: as their predecessor, or because it fills a station. Blocks while it lists those payloads.
// is_disk_shared tells whether both stores are on one disk, whose size is then no reason to spill.
std::unique_ptr<CustodyStore> open_gateway_store(
    std::unique_ptr<CustodyStore> local_store, std::shared_ptr<ObjectStore> object_store,
    const NodeConfig& gateway, EventLoop& loop, ProblemRegistry& problems,
    std::function<bool()> is_disk_shared = [] { return false; });

// Call it once the object store is known to be the archive. gateway_store is from open_gateway_store().
void restore_spilled_payloads(CustodyStore& gateway_store, const DiskIntegrity::ScrubObserver& observer);

bool would_spill(const CustodyStore& gateway_store, const PayloadDescriptor& descriptor);
// Whether a fragment of that payload would take space of the object store, on a shared disk or as a spill.
bool would_use_store_disk(const CustodyStore& gateway_store, const PayloadDescriptor& descriptor);

// Both are false for any other kind of store.
bool is_disk_shared(const CustodyStore& store);
bool is_payload_spilled(const CustodyStore& store, const TransferId& id);
// The bytes that a sender may have under way. They are few while spilled fragments are being rejected.
std::uint64_t compute_gateway_credit(const CustodyStore& store);
bool is_spilling_slowly(const CustodyStore& gateway_store);

}  // namespace obt
