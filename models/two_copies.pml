/* The copies of one range at an orbital node, two stations and a gateway (src/roles/station/push/).
 *
 * Any node may lose power at any time. A ground node may lose its disk whenever the fleet has finished
 * recovering from the previous loss. Claims become stale, and are corrected at any later time.
 */
#include "guard.pml"
mtype = { signal_after_sync, replicated_needs_pin, replicated_needs_second_holder, evict_only_replicated,
          evict_only_unpinned, evict_only_forwarded, rebuild_before_next_loss };

#define GROUND_COUNT 3
#define GATEWAY 2

bool is_in_orbit = true;
byte written, synced, pinned; /* Sets of ground nodes. */
byte claims[GROUND_COUNT];    /* The other ground nodes that each one believes to hold the range. */
byte replicated_claims;       /* The stations that have signalled it to orbit as replicated. */
bool has_lost_disk;

#define COPY_COUNT (is_in_orbit + CONTAINS(synced, 0) + CONTAINS(synced, 1) + CONTAINS(synced, GATEWAY))
#define ALL_CLAIMS (claims[0] | claims[1] | claims[GATEWAY])

inline check_eviction() { assert(COPY_COUNT >= 2 - has_lost_disk) }

proctype exchange_range(byte node; byte peer) {
end:
  do
  :: d_step { CONTAINS(synced, node) && !CONTAINS(claims[node], peer) -> written = written | BIT(peer) }
  :: d_step { CONTAINS(written, peer) && GUARD(signal_after_sync, CONTAINS(synced, peer)) ->
       claims[node] = claims[node] | BIT(peer) }
  :: d_step { !CONTAINS(synced, peer) -> claims[node] = claims[node] & ~BIT(peer) }
  od
}

proctype run_ground_node(byte node) {
end:
  do
  :: d_step { node != GATEWAY && is_in_orbit -> written = written | BIT(node) }
  :: d_step { CONTAINS(written, node) -> synced = synced | BIT(node) }
  :: d_step { !CONTAINS(synced, node) -> written = written & ~BIT(node) } /* A power loss. */
  :: d_step { node != GATEWAY && CONTAINS(synced, node) -> pinned = pinned | BIT(node) }
  :: d_step { node != GATEWAY && CONTAINS(synced, node) && GUARD(replicated_needs_pin, CONTAINS(pinned, node)) &&
              GUARD(replicated_needs_second_holder, claims[node] != 0) ->
       replicated_claims = replicated_claims | BIT(node) }
  :: replicated_claims = replicated_claims & ~BIT(node)
  :: d_step { node != GATEWAY && CONTAINS(synced, node) && GUARD(evict_only_unpinned, !CONTAINS(pinned, node)) &&
              GUARD(evict_only_forwarded, CONTAINS(claims[node], GATEWAY)) ->
       synced = synced & ~BIT(node);
       written = written & ~BIT(node);
       check_eviction() }
  :: d_step { (ALL_CLAIMS & ~synced) == 0 && (replicated_claims & ~pinned) == 0 &&
              GUARD(rebuild_before_next_loss,
                    is_in_orbit && replicated_claims == 0 || pinned != 0 && COPY_COUNT - is_in_orbit >= 2) ->
       has_lost_disk = true;
       written = written & ~BIT(node);
       synced = synced & ~BIT(node);
       pinned = pinned & ~BIT(node);
       claims[node] = 0;
       assert(COPY_COUNT >= 1) }
  od
}

init {
  byte node;
  atomic {
    for (node : 0 .. GROUND_COUNT - 1) {
      run run_ground_node(node);
      run exchange_range(node, (node + 1) % GROUND_COUNT);
      run exchange_range(node, (node + 2) % GROUND_COUNT)
    }
  }
end:
  d_step { GUARD(evict_only_replicated, replicated_claims != 0) -> is_in_orbit = false; check_eviction() }
}
