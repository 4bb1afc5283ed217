// Selects and abandons the pushes that a submission with keep_latest supersedes.
#pragma once

#include "custody/ledger.h"
#include "status/submission.h"

namespace obt {

class StalePushes {
 public:
  // It must close the entry and release its payload.
  using AbandonHandler = std::function<void(CustodyEntry&, const std::string& token_name)>;

  StalePushes(Ledger& ledger, AbandonHandler abandon_push);

  void add_push(const CustodyEntry& entry);

  // The submission's own push is not registered yet, and counts as one of the newest keep_latest.
  std::uint64_t count_stale_bytes(const Submission& submission);
  void abandon_stale_pushes(const Submission& submission);
  // For an upload that may still fail, so it spares the stream's newest push. Abandons the oldest until that
  // has freed required_bytes. If they do not suffice, it abandons none and returns false.
  bool abandon_oldest_pushes(const Submission& submission, std::uint64_t required_bytes);

 private:
  using PushQueue = std::map<std::uint64_t, TransferId>;  // By submission index.

  PushQueue& get_queue(const std::string& stream);
  std::vector<CustodyEntry*> list_stale_pushes(const Submission& submission);

  Ledger& ledger_;
  const AbandonHandler abandon_push_;
  std::map<std::string, PushQueue> queues_;  // Only of the streams that have used keep_latest.
};

}  // namespace obt
