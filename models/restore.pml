/* Receipts, fail-stop and epochs (src/archive/recovery/, src/archive/object_store/record_log.cpp), for one log.
 *
 * The store is restored to any earlier state, the gateway loses its disk, a final notice is delayed without limit,
 * and the operator accepts the store at any time. The node frees a file when it hears its outcome.
 */
#include "guard.pml"
mtype = {
  append_verifies_position, append_verifies_reports, receipt_has_checksum, receipt_has_epoch,
  only_issuer_replaces_receipt, only_verified_receipt_is_dropped, only_current_epoch_is_verified, epoch_closes_log,
  node_ignores_earlier_epoch
};

#define RECORD_COUNT 3 /* That are ever written. */
#define EPOCH_COUNT 2
#define RESTORE_COUNT 2

typedef Record { byte files, checksum, reopened_epoch }; /* `files` includes those of the earlier records. */
typedef Receipt { byte epoch, end, checksum, issuer };

Record records[RECORD_COUNT + 1]; /* records[0] stands for the empty log. */
byte log_end, store_epoch, written_count, restore_count;
Receipt position, notice, newest, older; /* The node holds the last two. */
byte notice_files, freed_files, read_files;
bool is_stopped;
bool is_loss_known = true; /* Since the last loss, the gateway has heard the node, or the operator has accepted. */

#define LAST records[log_end]
#define IS_SUBSET(part, whole) (((part) & ~(whole)) == 0)
#define MATCHES(receipt) (receipt.epoch < store_epoch || (GUARD(receipt_has_epoch, receipt.epoch == store_epoch) && \
  receipt.end <= log_end && GUARD(receipt_has_checksum, records[receipt.end].checksum == receipt.checksum)))
#define IS_CURRENT (position.epoch == store_epoch && position.end == log_end)
#define MAY_APPEND (position.epoch == store_epoch && position.end >= log_end && \
  GUARD(append_verifies_position, MATCHES(position)) && GUARD(append_verifies_reports, !is_stopped))
#define MAY_DECIDE (MAY_APPEND && GUARD(epoch_closes_log, LAST.reopened_epoch == store_epoch))
#define HAS_RECORDS_LEFT (written_count < RECORD_COUNT)

inline set_receipt(receipt, new_epoch, new_end, new_checksum, new_issuer) {
  receipt.epoch = new_epoch; receipt.end = new_end; receipt.checksum = new_checksum; receipt.issuer = new_issuer
}

inline copy_receipt(to, from) { set_receipt(to, from.epoch, from.end, from.checksum, from.issuer) }

inline read_log() {
  set_receipt(position, store_epoch, log_end, LAST.checksum, position.issuer);
  read_files = LAST.files
}

inline append_record(new_files, new_reopened_epoch) {
  written_count++;
  records[log_end + 1].files = LAST.files | new_files;
  records[log_end + 1].checksum = written_count;
  records[log_end + 1].reopened_epoch = new_reopened_epoch;
  log_end++;
  read_log()
}

#define REPLACES_NEWEST(receipt) (newest.end == 0 || GUARD(only_issuer_replaces_receipt, receipt.issuer == newest.issuer))
#define HAS_ROOM_FOR(receipt) (receipt.epoch != newest.epoch || REPLACES_NEWEST(receipt) || older.end == 0)

inline keep_receipt(receipt) {
  if
  :: receipt.epoch > newest.epoch -> set_receipt(older, 0, 0, 0, 0); copy_receipt(newest, receipt)
  :: receipt.epoch == newest.epoch && !REPLACES_NEWEST(receipt) -> copy_receipt(older, newest); copy_receipt(newest, receipt)
  :: receipt.epoch == newest.epoch && REPLACES_NEWEST(receipt) && receipt.end > newest.end -> copy_receipt(newest, receipt)
  :: else
  fi
}

active proctype run_fleet() {
end:
  do
  /* The gateway. */
  :: d_step { !IS_CURRENT && MATCHES(position) -> is_stopped = is_stopped && position.epoch == store_epoch; read_log() }
  :: d_step {
       MAY_DECIDE -> /* A decision that lacks an earlier one could repeat its sequence number. */
       assert(IS_SUBSET(read_files, LAST.files));
       assert(!is_loss_known || IS_SUBSET(freed_files, LAST.files));
       if :: HAS_RECORDS_LEFT -> append_record(BIT(written_count), LAST.reopened_epoch) :: else fi
     }
  :: d_step { !is_stopped -> copy_receipt(notice, position); notice_files = read_files }
  /* The node hears a notice, reports its receipts, or reports its outcomes. */
  :: d_step {
       GUARD(node_ignores_earlier_epoch, notice.epoch >= newest.epoch) && HAS_ROOM_FOR(notice) ->
       keep_receipt(notice);
       freed_files = freed_files | notice_files;
       is_loss_known = is_loss_known && (notice.epoch < store_epoch || IS_SUBSET(notice_files, LAST.files))
     }
  :: d_step {
       position.epoch == store_epoch ->
       is_stopped = is_stopped || !MATCHES(newest) || !MATCHES(older);
       is_loss_known = true
     }
  :: d_step {
       newest.end > older.end && GUARD(only_verified_receipt_is_dropped, MATCHES(newest) && MATCHES(older)) &&
       GUARD(only_current_epoch_is_verified, newest.epoch == store_epoch) ->
       set_receipt(older, 0, 0, 0, 0)
     }
  :: d_step {
       MAY_APPEND && HAS_RECORDS_LEFT && LAST.reopened_epoch < store_epoch &&
       position.epoch >= newest.epoch && HAS_ROOM_FOR(position) ->
       keep_receipt(position);
       append_record(freed_files, store_epoch)
     }
  /* The operator, and the accidents. */
  :: d_step { store_epoch < EPOCH_COUNT -> store_epoch++; is_loss_known = true }
  :: d_step {
       position.issuer < RESTORE_COUNT ->
       set_receipt(position, 0, 0, 0, position.issuer + 1);
       read_files = 0;
       is_loss_known = is_loss_known && !is_stopped;
       is_stopped = false
     }
  :: atomic {
       restore_count < RESTORE_COUNT ->
       restore_count++;
       is_loss_known = false;
       do
       :: log_end > 0 -> LAST.files = 0; LAST.checksum = 0; LAST.reopened_epoch = 0; log_end--
       :: store_epoch > LAST.reopened_epoch -> store_epoch--
       :: break
       od
     }
  od
}
