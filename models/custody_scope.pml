/* Which silent stations a survey may skip (src/roles/common/push/custody_scope.h).
 *
 * One orbital node gives one manifest to stations, which copy it among them, until the node loses its disk.
 * Only station 0 is in the plan file, and station 2 passes nothing on. Every step
 * with the store may be delayed for ever, as in an outage.
 */
#include "guard.pml"
mtype = { take_only_in_scope, witness_only_in_scope, witnessing_is_a_loss, loss_raises_generation,
          decommission_raises_generation, shrink_only_unused, stale_statement_fails, check_continuity,
          check_generation, check_scope, read_store_last };

#define STATION_COUNT 3
#define SLOW_STATION 1 /* The statements of the others are atomic. */
#define MAXIMUM_LOSS_COUNT 2

typedef Statement { bool exists, has_node, is_outdated; byte tag }

/* Sets of stations. */
byte holders, desired = 1, stored = 1, witnessed, decommissioned;
byte tags[STATION_COUNT], stored_tags[STATION_COUNT];
Statement records[STATION_COUNT];
/* Of SLOW_STATION. `delayed` is from its previous process, and its base is the current record. */
Statement pending, delayed;
bool is_pending_stored, has_old_generation;
byte loss_count;

bool is_surveying, has_found_manifest, has_doubt;
byte initial_holders, answered, skipped;

#define ADD(set, member) set = set | BIT(member)
#define REMOVE(set, member) set = set & ~BIT(member)
#define IN_SERVICE(station) (!CONTAINS(decommissioned, station))
/* Runs `action` unless the guard is removed. */
#define GUARDED(is_removed, action) if :: is_removed :: else -> action fi

inline raise_generation() {
  records[1].is_outdated = true;
  records[2].is_outdated = true;
  has_old_generation = true;
  pending.is_outdated = pending.exists;
  delayed.is_outdated = delayed.exists
}

inline clear_statement(statement) {
  statement.exists = false; statement.has_node = false; statement.is_outdated = false; statement.tag = 0
}

inline write_record(station, new_has_node, new_is_outdated, new_tag) {
  records[station].is_outdated = station != 0 && new_is_outdated;
  if
  :: records[station].tag != new_tag -> GUARDED(GUARD(loss_raises_generation, false), raise_generation())
  :: else
  fi;
  records[station].has_node = new_has_node;
  records[station].tag = new_tag
}

inline handle_reply(station, stated_node, stated_tag) {
  stored = stored & ~BIT(station) | (stated_node -> desired & BIT(station) : 0);
  stored_tags[station] = stated_tag
}

proctype run_pair(byte station; byte peer) {
end:
  do
  :: d_step { CONTAINS(holders, station) && IN_SERVICE(peer) -> ADD(holders, peer); ADD(desired, peer) }
  :: d_step { !is_surveying && loss_count < MAXIMUM_LOSS_COUNT && IN_SERVICE(station) &&
              CONTAINS(desired & ~stored & ~witnessed, peer) &&
              GUARD(witness_only_in_scope, CONTAINS(stored, station)) ->
       loss_count++;
       ADD(witnessed, peer);
       GUARDED(GUARD(witnessing_is_a_loss, false), tags[station]++) }
  od
}

proctype run_station(byte station) {
end:
  do
  :: d_step { !is_surveying -> ADD(desired, station) } /* A contact. */
  :: d_step { !is_surveying && IN_SERVICE(station) && CONTAINS(desired, station) &&
              GUARD(take_only_in_scope, CONTAINS(stored | witnessed, station)) -> ADD(holders, station) }
  :: d_step { station == SLOW_STATION && !is_surveying && tags[station] == stored_tags[station] &&
              GUARD(shrink_only_unused, !CONTAINS(holders, station)) ->
       REMOVE(desired, station); REMOVE(stored, station); REMOVE(witnessed, station) }
  :: d_step { station != SLOW_STATION && IN_SERVICE(station) && (station == 0 || !is_surveying) ->
       write_record(station, CONTAINS(desired, station), false, tags[station]);
       handle_reply(station, true, tags[station]) }
  :: d_step { station != 2 && loss_count < MAXIMUM_LOSS_COUNT -> /* It loses its disk. */
       loss_count++;
       REMOVE(holders, station); REMOVE(initial_holders, station); REMOVE(witnessed, station);
       desired = desired & ~BIT(station) | 1;
       stored = stored & ~BIT(station) | 1;
       tags[station]++;
       if
       :: station == SLOW_STATION -> clear_statement(pending); is_pending_stored = false
       :: else
       fi }
  :: d_step { station != 2 && loss_count < MAXIMUM_LOSS_COUNT && IN_SERVICE(station) ->
       loss_count++;
       ADD(decommissioned, station); REMOVE(holders, station); REMOVE(initial_holders, station);
       skipped = 0;
       GUARDED(GUARD(decommission_raises_generation, false), raise_generation()) }
  :: d_step { is_surveying && IN_SERVICE(station) && !CONTAINS(answered, station) ->
       ADD(answered, station);
       has_found_manifest = has_found_manifest || CONTAINS(holders, station);
       has_doubt = has_doubt || !GUARD(check_continuity, tags[station] == stored_tags[station]);
       GUARDED(GUARD(read_store_last, false), skipped = 0) }
  od
}

active proctype exchange_slow_statements() {
end:
  do
  :: d_step { !pending.exists && IN_SERVICE(SLOW_STATION) ->
       pending.exists = true;
       pending.has_node = CONTAINS(desired, SLOW_STATION);
       pending.is_outdated = has_old_generation;
       pending.tag = tags[SLOW_STATION] }
  :: d_step { pending.exists && !is_pending_stored ->
       write_record(SLOW_STATION, pending.has_node, pending.is_outdated, pending.tag);
       is_pending_stored = true;
       GUARDED(GUARD(stale_statement_fails, false), clear_statement(delayed)) }
  :: d_step { is_pending_stored ->
       handle_reply(SLOW_STATION, pending.has_node, pending.tag);
       clear_statement(pending);
       is_pending_stored = false;
       has_old_generation = false }
  :: d_step { !is_surveying && pending.exists && !is_pending_stored && !pending.has_node -> /* A restart. */
       delayed.exists = true;
       delayed.is_outdated = pending.is_outdated;
       delayed.tag = pending.tag;
       clear_statement(pending) }
  :: d_step { delayed.exists ->
       write_record(SLOW_STATION, false, delayed.is_outdated, delayed.tag);
       clear_statement(delayed);
       if
       :: is_pending_stored
       :: else -> clear_statement(pending) /* Its base is no longer current. */
       fi }
  od
}

#define IS_UNRELATED(station) (GUARD(check_scope, !records[station].has_node) && \
                               GUARD(check_generation, !records[station].is_outdated))

init {
  atomic {
    run run_station(0); run run_station(1); run run_station(2);
    run run_pair(0, 1); run run_pair(1, 2)
  }
  d_step { is_surveying = true; initial_holders = holders }
end:
  do
  :: d_step { skipped = IS_UNRELATED(1) << 1 | IS_UNRELATED(2) << 2 }
  :: d_step { (answered | decommissioned | (has_doubt -> 0 : skipped)) == BIT(STATION_COUNT) - 1 ->
       assert(has_found_manifest || initial_holders == 0) }
  od
}
