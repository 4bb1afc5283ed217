/* Intent, expose and commit (src/archive/publication/publication_log.cpp), with one file in each batch.
 *
 * Two gateways act at once, may pause anywhere, and finish each other's batches. A user deletes visible objects,
 * occupies their paths and damages staged files.
 */
#include "guard.pml"
mtype = { intent_is_write_once, commit_is_write_once, expose_only_verified, commit_only_exposed };
mtype:state = { intact, damaged, foreign, published, abandoned, lost };

#define BATCH_COUNT 3
#define FILE_COUNT 2
#define GATEWAY_COUNT 2

typedef Batch { mtype:state intent; byte author; mtype:state staged[GATEWAY_COUNT]; mtype:state commit };
Batch batches[BATCH_COUNT];
mtype:state objects[FILE_COUNT], reported_outcomes[FILE_COUNT];
bool was_exposed[FILE_COUNT];

#define BATCH batches[index]
#define STAGED BATCH.staged[author]

active [GATEWAY_COUNT] proctype run_gateway() {
  byte index, file, author;
  mtype:state outcome;
  do
  :: index == BATCH_COUNT || file == FILE_COUNT -> break
  :: else ->
     atomic {
       if
       :: GUARD(intent_is_write_once, BATCH.intent == 0) ->
          BATCH.author = _pid;
          if :: BATCH.intent = published; BATCH.staged[_pid] = intact :: BATCH.intent = abandoned fi
       :: else
       fi;
       outcome = BATCH.intent;
       author = BATCH.author
     }
     d_step { /* A rename, which takes the place of a foreign entry. */
       if
       :: outcome == published && STAGED != 0 && GUARD(expose_only_verified, STAGED == intact) ->
          assert(STAGED == intact && reported_outcomes[file] == 0);
          assert(file == 0 || reported_outcomes[file - 1] != 0);
          objects[file] = STAGED;
          was_exposed[file] = true
       :: else
       fi;
       STAGED = 0
     }
     d_step {
       if :: outcome == abandoned || GUARD(commit_only_exposed, objects[file] == intact) :: else -> outcome = lost fi
     }
     d_step {
       if :: GUARD(commit_is_write_once, BATCH.commit == 0) -> BATCH.commit = outcome :: else fi;
       outcome = BATCH.commit
     }
     d_step { /* The final notice, on which every custodian deletes its copy. */
       if
       :: outcome != lost ->
          assert(reported_outcomes[file] == 0 || reported_outcomes[file] == outcome);
          assert((outcome == published -> was_exposed[file] : objects[file] != intact));
          reported_outcomes[file] = outcome;
          file++
       :: else
       fi;
       index++
     }
  od
}

active proctype run_user() {
  byte index;
  do
  :: index = (index + 1) % BATCH_COUNT
  :: d_step { BATCH.staged[BATCH.author] == intact -> BATCH.staged[BATCH.author] = damaged }
  :: BATCH.staged[BATCH.author] = 0
  :: d_step { objects[index % FILE_COUNT] == 0 -> objects[index % FILE_COUNT] = foreign }
  :: objects[index % FILE_COUNT] = 0
  od
}
