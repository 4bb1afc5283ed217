// One orbital node's write-once log of the tickets and outcomes of its pulls, which all gateways append to.
// Creating record INDEX decides it, and requires having read every earlier record.
#pragma once

#include "manifest/manifest.h"
#include "object_store/object_store.h"
#include "status/reason.h"

namespace obt {

struct IssuedTicket {
  Manifest request;
  std::uint64_t number = 0;
  std::optional<Content> content;  // Absent if the object did not exist.
  std::string idempotency_key;

  OBT_FIELDS(request, number, content, idempotency_key)
};

struct PullOutcome {
  Manifest request;  // Unsigned, with the final state and the sequence number.
  WallTime time;
  std::optional<Reason> refusal_reason;  // Present if the archive refused the pull.

  OBT_FIELDS(request, time, refusal_reason)
};

struct PullRecord {
  std::uint64_t nonce = 0;  // Tells this record from another with its index, after a rollback of the store.
  std::vector<IssuedTicket> tickets;
  std::map<std::string, TransferId> last_requests;  // By stream.
  std::vector<PullOutcome> outcomes;
  std::vector<TransferId> lost_ids;  // Visible pulls that the node has lost with its disk.

  bool empty() const { return tickets.empty() && outcomes.empty() && lost_ids.empty(); }
  OBT_FIELDS(nonce, tickets, last_requests, outcomes, lost_ids)
};

struct PullLogPosition {
  std::uint64_t next_index = 0;
  std::uint64_t last_nonce = 0;        // 0 if there is no intact record before next_index.
  std::uint64_t listed_end_index = 0;  // A record below it that is missing was deleted, and is skipped.

  OBT_FIELDS(next_index, last_nonce, listed_end_index)
};

struct PullLogSegment {
  PullLogPosition end;
  std::vector<PullRecord> records;
  bool is_at_end = false;
  bool is_appended = false;     // `records` is the record that the caller has appended.
  bool is_rolled_back = false;  // The store lacks a record that was read before. `end` is the log's start.
};

// Methods block, are thread-safe and throw Error.
class PullLog {
 public:
  PullLog(ObjectStore& store, const std::string& node_name);

  PullLogSegment read_records(const PullLogPosition& position) const;  // A bounded number.
  // `position` is the end of the log as just read. If another gateway was faster, this equals read_records().
  PullLogSegment append_record(const PullLogPosition& position, PullRecord record) const;
  std::optional<PullRecord> read_record(std::uint64_t index) const;  // A corrupt record reads as empty.

 private:
  std::string format_key(std::uint64_t index) const;
  PullLogPosition find_start() const;

  ObjectStore& store_;
  std::string key_;
};

}  // namespace obt
