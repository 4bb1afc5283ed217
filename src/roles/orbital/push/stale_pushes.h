// Selects and abandons the pushes that a submission with keep_latest supersedes.
#pragma once

#include "archive/status/submission.h"
#include "custody/ledger/entry_table.h"
#include "custody/ledger/flow_table.h"
#include "custody/messaging/peer_table.h"

namespace obt {

class StalePushes {
 public:
  // It must close the entry and release its payload.
  using AbandonHandler = std::function<void(CustodyEntry&, const std::string& token_name)>;

  StalePushes(Ledger& ledger, const PeerTable& peers, FlowTable& flows, AbandonHandler abandon_push);

  void add_push(const CustodyEntry& entry);

  // The submission's own push is not registered yet, and counts as one of the newest keep_latest.
  std::uint64_t count_stale_bytes(const Submission& submission);
  // Those that were sent blind may be partly on the ground. They go only if the others free less than
  // required_bytes.
  void abandon_stale_pushes(const Submission& submission, std::uint64_t required_bytes);
  // For an upload that lacks storage and may still fail: abandons those that accepted pushes have superseded,
  // and that were kept only because they were sent blind. Returns whether there were any.
  bool abandon_superseded_pushes(const Submission& submission);

 private:
  using PushQueue = std::map<std::uint64_t, TransferId>;  // By submission index.

  // A restart forgets which ranges were sent without an answer. In an open contact, a stored claim follows
  // them.
  struct PushHistory {
    bool was_sent_blind = false;
    bool is_superseded = false;  // By the keep_latest of an accepted push.

    OBT_FIELDS(was_sent_blind, is_superseded)
  };

  bool was_sent_blind(const CustodyEntry& entry) const;
  std::vector<CustodyEntry*> list_unstarted_pushes(const std::string& stream);
  PushQueue& get_queue(const std::string& stream);
  std::vector<CustodyEntry*> list_stale_pushes(const Submission& submission);

  Ledger& ledger_;
  const AbandonHandler abandon_push_;
  StoredEntryTable<PushHistory> histories_{ledger_, RecordSection::kPushHistory};
  EntryTable<PushHistory> earlier_histories_{ledger_};  // When this process started.
  std::map<std::string, PushQueue> queues_;             // Only of the streams that have used keep_latest.
};

}  // namespace obt
