/* The bases of one stream's deltas (src/roles/gateway/bases/).
 *
 * The orbital node restarts with its current disk, a backup or an empty disk. Or the store is restored
 * instead. A user deletes files. One gateway collects bases while another confirms them, and either may
 * pause between its steps. Checkpoints are numbered from 1 in the order of submission. The last one stays pending.
 */
#include "guard.pml"
mtype = { encode_only_confirmed, notice_confirms_only_own_push, confirmation_is_for_one_process,
          confirm_only_current, collect_only_obsolete, collect_only_unconfirmed, collect_only_unused_in_orbit,
          collect_only_unused_on_ground, keep_copy_for_pending_delta, keep_copy_of_missing_file };

#define CHECKPOINT_COUNT 3

byte submitted_count;
byte deltas[CHECKPOINT_COUNT + 1];  /* The set of checkpoints that are encoded against each one. */
/* The remaining sets also hold checkpoints. */
byte copies, pending, confirmed;    /* On the node. `confirmed` is in memory only. */
byte own_pushes;                    /* Those of the running process. */
byte on_ground;
byte logged, retained, deleted;     /* In the store. */
byte missing;                       /* Logged, and lost in a restore. */
byte backup_copies, backup_pending, backup_logged, backup_retained;
bool restores_store, has_backup, has_restored;
byte confirmations, stale_confirmations; /* In flight to the running process, and to its predecessor. */
byte released_in_orbit, released_on_ground;      /* The answers that the collector has. */

#define ADD(set, member) set = set | BIT(member)
#define REMOVE(set, member) set = set & ~BIT(member)
#define IS_OBSOLETE(base) (logged >= BIT(base + 1) || CONTAINS(deleted, base))
#define UNDECIDED_DELTAS(base) (deltas[base] & (pending | on_ground) & ~logged)

inline submit_checkpoint() {
  submitted_count++;
  ADD(own_pushes, submitted_count); ADD(copies, submitted_count); ADD(pending, submitted_count)
}

proctype run_push(byte id) {
end:
  do
  :: d_step { CONTAINS(pending & ~logged, id) -> ADD(on_ground, id) }
  :: d_step { id < CHECKPOINT_COUNT && CONTAINS(on_ground, id) && ((pending | on_ground) & ~logged & (BIT(id) - 1)) == 0 ->
       REMOVE(on_ground, id); ADD(retained, id); ADD(logged, id) }
  /* The FinalNotice arrives. */
  :: d_step { CONTAINS(pending & logged, id) -> REMOVE(pending, id) }
  :: d_step { CONTAINS(pending & logged & copies, id) && GUARD(notice_confirms_only_own_push, CONTAINS(own_pushes, id)) ->
       REMOVE(pending, id); ADD(confirmed, id) }
  od
}

proctype run_base(byte id) {
end:
  do
  /* The orbital node. */
  :: d_step { submitted_count < CHECKPOINT_COUNT && CONTAINS(copies & ~pending, id) &&
              GUARD(encode_only_confirmed, CONTAINS(confirmed, id)) ->
       submit_checkpoint(); ADD(deltas[id], submitted_count) }
  :: d_step { CONTAINS((confirmations | stale_confirmations) & copies, id) &&
              GUARD(confirmation_is_for_one_process, CONTAINS(confirmations, id)) -> ADD(confirmed, id) }
  :: d_step { CONTAINS(copies, id) && IS_OBSOLETE(id) &&
              GUARD(keep_copy_for_pending_delta, (deltas[id] & pending) == 0) &&
              GUARD(keep_copy_of_missing_file, !CONTAINS(missing, id)) ->
       assert(!CONTAINS(missing & ~retained, id));
       REMOVE(copies, id); REMOVE(confirmed, id) }
  /* A user deletes the file. The node resends a missing one. */
  :: d_step { CONTAINS(logged & ~missing, id) && !IS_OBSOLETE(id) -> ADD(deleted, id) }
  :: d_step { CONTAINS(missing & copies, id) -> ADD(retained, id); REMOVE(missing, id) }
  /* The confirming gateway. */
  :: d_step { CONTAINS(copies & retained & ~pending & ~confirmed, id) && GUARD(confirm_only_current, !IS_OBSOLETE(id)) ->
       ADD(confirmations, id) }
  /* The collecting gateway asks the orbital node, then the ground nodes. */
  :: d_step { CONTAINS(retained & ~missing, id) && GUARD(collect_only_obsolete, IS_OBSOLETE(id)) &&
              GUARD(collect_only_unconfirmed, !CONTAINS(copies & (confirmed | confirmations | pending), id)) &&
              GUARD(collect_only_unused_in_orbit, (deltas[id] & pending) == 0) ->
       ADD(released_in_orbit, id); released_on_ground = released_on_ground | (own_pushes & BIT(id)) }
  :: d_step { CONTAINS(released_in_orbit, id) && GUARD(collect_only_unused_on_ground, (deltas[id] & on_ground) == 0) ->
       ADD(released_on_ground, id) }
  :: d_step { CONTAINS(released_on_ground, id) ->
       REMOVE(retained, id); REMOVE(released_in_orbit, id); REMOVE(released_on_ground, id) }
  /* The store has the base of every undecided delta. After a restore of the store, the node may have it instead. */
  :: d_step { UNDECIDED_DELTAS(id) != 0 && !CONTAINS(retained, id) -> assert(restores_store && CONTAINS(copies, id)) }
  od
}

init {
  byte id;
  atomic {
    if :: skip :: restores_store = true fi;
    for (id : 1 .. CHECKPOINT_COUNT) { run run_push(id) }
    for (id : 1 .. CHECKPOINT_COUNT - 1) { run run_base(id) }
  }
end:
  do
  :: d_step { submitted_count < CHECKPOINT_COUNT -> submit_checkpoint() }
  :: d_step { !has_backup && !has_restored ->
       has_backup = true;
       if
       :: restores_store -> backup_logged = logged; backup_retained = retained
       :: else -> backup_copies = copies; backup_pending = pending
       fi }
  /* A backup that is taken just before makes this an ordinary restart, and the lack of one a wipe. */
  :: d_step { !restores_store && !has_restored ->
       has_restored = true; copies = backup_copies; pending = backup_pending;
       stale_confirmations = confirmations; confirmations = 0; confirmed = 0; own_pushes = 0;
       has_backup = false; backup_copies = 0; backup_pending = 0 }
  /* The node restates its outcomes, so `logged` stays. */
  :: d_step { restores_store && !has_restored ->
       has_restored = true; retained = backup_retained; missing = logged & ~backup_logged;
       has_backup = false; backup_logged = 0; backup_retained = 0 }
  od
}
