/* Chains and the cursor of one stream (src/custody/order/chain_planner.cpp, stream_cursor.cpp).
 *
 * Chains and files are numbered in their true order, which only the assertions compare. There is no network: a
 * decision may use any header that was ever signed. There are no gateways: the log serializes their decisions.
 * There is no clock: each adoption may be conditional or not, which covers every clock error.
 */
#include "guard.pml"
mtype = { link_after_head, link_after_ancestors, adopt_with_descendant, exclude_ended_chain,
          exclude_unproven_chain, pass_above_cursor, pass_after_predecessor, pass_without_conflict };

#define CHAIN_COUNT 4 /* Chain 0 is the initial head. */
#define FILE_COUNT 3  /* File 0 stands for no predecessor. */

typedef Disk { byte lineage; byte known_chains; byte last_file };
Disk disk, spare_disk; /* The spare is a backup, or a disk that was lost. */
byte running_chain, loss_count, file_count;
byte after[CHAIN_COUNT + 1], ancestors[CHAIN_COUNT + 1];
byte file_chain[FILE_COUNT + 1], predecessor[FILE_COUNT + 1];

/* The log. A file's index ascends with its number within a chain, so the number serves as the index. */
byte ordinal[CHAIN_COUNT + 1], head, linked_chains = 1, excluded_chains, adopted_chains;
byte conditional_chains, conflicting_chains[CHAIN_COUNT + 1];
byte cursor, passed_files, newest_visible_file;

#define IS_UNDECIDED(chain) (chain <= running_chain && !CONTAINS(linked_chains | excluded_chains, chain))
#define OPEN_ANCESTORS(chain) (ancestors[chain] & ~(linked_chains | excluded_chains))
#define IS_AFTER_HEAD(chain) CONTAINS(after[chain], head)
#define PROVEN_CHAINS (IS_AFTER_HEAD(1) * BIT(1) | IS_AFTER_HEAD(2) * BIT(2) | IS_AFTER_HEAD(3) * BIT(3))
#define HAS_ENDED(chain) CONTAINS(after[1] | after[2] | after[3] | after[4], chain)
#define POSITION(file) (ordinal[file_chain[file]] * (FILE_COUNT + 1) + file)
#define IS_LINKED(file) CONTAINS(linked_chains, file_chain[file])
#define HAS_CONFLICT(file) CONTAINS(conflicting_chains[file_chain[file]], file_chain[cursor % (FILE_COUNT + 1)])
#define IS_DECIDED(file) \
  (CONTAINS(excluded_chains, file_chain[file]) || IS_LINKED(file) && POSITION(file) <= cursor || HAS_CONFLICT(file))
#define MAY_ADOPT(chain) \
  (IS_UNDECIDED(chain) && IS_AFTER_HEAD(chain) && OPEN_ANCESTORS(chain) != 0 && \
   (OPEN_ANCESTORS(chain) & PROVEN_CHAINS) == 0)

hidden byte swapped_value, ancestor, other, earlier_chains, proven_ordinal;

inline swap_values(left, right) { swapped_value = left; left = right; right = swapped_value }

inline start_process() {
  running_chain++;
  ancestors[running_chain] = disk.lineage;
  after[running_chain] = disk.known_chains | BIT(0);
  disk.lineage = disk.lineage | BIT(running_chain);
  disk.known_chains = disk.known_chains | BIT(running_chain)
}

inline link_chain(linked) {
  ordinal[linked] = ordinal[head] + 1;
  head = linked;
  linked_chains = linked_chains | BIT(linked)
}

/* Of earlier_chains, those after the last one that is linked with a proof and that `adopted` has heard of. */
inline list_conflicts(adopted) {
  proven_ordinal = 0;
  for (other : 1 .. CHAIN_COUNT) {
    if
    :: CONTAINS(after[adopted] & ~adopted_chains, other) && ordinal[other] > proven_ordinal ->
       proven_ordinal = ordinal[other]
    :: else
    fi
  }
  for (other : 1 .. CHAIN_COUNT) {
    conflicting_chains[adopted] =
        conflicting_chains[adopted] | earlier_chains & (ordinal[other] > proven_ordinal) * BIT(other)
  }
  conditional_chains = conditional_chains | BIT(adopted)
}

inline adopt_ancestors(is_conditional) {
  earlier_chains = linked_chains;
  adopted_chains = adopted_chains | OPEN_ANCESTORS(chain);
  for (ancestor : 1 .. CHAIN_COUNT) {
    if
    :: CONTAINS(OPEN_ANCESTORS(chain), ancestor) ->
       if :: is_conditional -> list_conflicts(ancestor) :: else fi;
       link_chain(ancestor)
    :: else
    fi
  }
  if :: GUARD(adopt_with_descendant, false) :: else -> link_chain(chain) fi
}

proctype run_node() {
  do
  :: d_step { file_count < FILE_COUNT ->
       file_count++;
       file_chain[file_count] = running_chain;
       predecessor[file_count] = disk.last_file;
       disk.last_file = file_count }
  :: d_step { running_chain < CHAIN_COUNT ->
       spare_disk.lineage = disk.lineage;
       spare_disk.known_chains = disk.known_chains;
       spare_disk.last_file = disk.last_file }
  :: d_step { running_chain < CHAIN_COUNT -> start_process() }
  :: d_step { running_chain < CHAIN_COUNT ->
       loss_count++;
       disk.lineage = 0; disk.known_chains = 0; disk.last_file = 0;
       start_process() }
  :: d_step { running_chain < CHAIN_COUNT ->
       loss_count++;
       swap_values(disk.lineage, spare_disk.lineage);
       swap_values(disk.known_chains, spare_disk.known_chains);
       swap_values(disk.last_file, spare_disk.last_file);
       start_process() }
  :: break
  od
}

proctype decide_chain(byte chain) {
end:
  do
  :: d_step { chain < running_chain && !CONTAINS(after[running_chain], chain) -> /* A gateway names it. */
       after[running_chain] = after[running_chain] | BIT(chain);
       disk.known_chains = disk.known_chains | BIT(chain) }
  :: d_step { IS_UNDECIDED(chain) && GUARD(link_after_head, IS_AFTER_HEAD(chain)) &&
              GUARD(link_after_ancestors, OPEN_ANCESTORS(chain) == 0) ->
       link_chain(chain) }
  :: d_step { MAY_ADOPT(chain) -> adopt_ancestors(false) }
  :: d_step { MAY_ADOPT(chain) -> adopt_ancestors(true) }
  :: d_step { IS_UNDECIDED(chain) && GUARD(exclude_unproven_chain, !IS_AFTER_HEAD(chain)) &&
              GUARD(exclude_ended_chain, HAS_ENDED(chain)) ->
       excluded_chains = excluded_chains | BIT(chain) }
  od
}

proctype decide_file(byte file) {
end:
  atomic {
    file <= file_count && IS_LINKED(file) && GUARD(pass_above_cursor, POSITION(file) > cursor) &&
        GUARD(pass_after_predecessor, IS_DECIDED(predecessor[file])) &&
        GUARD(pass_without_conflict, !HAS_CONFLICT(file));
    cursor = POSITION(file);
    passed_files = passed_files | BIT(file);
    if
    :: skip /* Abandoned. */
    :: file > newest_visible_file -> newest_visible_file = file
    :: file < newest_visible_file -> /* Only a marked file, from a lost disk that returned, may be late. */
       assert(CONTAINS(adopted_chains & ~conditional_chains, file_chain[file]) && loss_count >= 2)
    fi
  }
}

init {
  byte number;
  atomic {
    start_process();
    run run_node();
    for (number : 1 .. CHAIN_COUNT) { run decide_chain(number) }
    for (number : 1 .. FILE_COUNT) { run decide_file(number) }
  }
  /* Once nothing more can happen, every file is decided, and only a disk loss has superseded any. */
  atomic {
    timeout;
    assert(loss_count > 0 || (excluded_chains | adopted_chains) == 0);
    for (number : 1 .. file_count) {
      assert(CONTAINS(passed_files, number) ||
             IS_DECIDED(number) && loss_count > 0 && file_chain[number] != running_chain)
    }
  }
}
