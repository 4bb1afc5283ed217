// In a new epoch, compares this gateway's catalog with the logs, and logs the outcomes that only it has.
#pragma once

#include "archive/files/catalog_indexer.h"
#include "archive/recovery/archive_monitor.h"

namespace obt {

// Whether a publication log has a decision for the transfer.
bool is_logged_outcome(const TransferStatus& status);
// Looks up which of the files the store lacks. Blocks and throws Error.
std::vector<PublicationOutcome> create_restatements(const PublishedFiles& files,
                                                    std::vector<TransferStatus> statuses);

class LogRecovery {
 public:
  LogRecovery(const NodeContext& context, ArchiveMonitor& monitor, Catalog& catalog,
              std::shared_ptr<ObjectStore> store, Publisher& publisher,
              std::function<void()> handle_completion);

  void start_recovery();  // Of the current epoch, unless that is finished.
  bool is_finished() const { return monitor_.has_recovered(context_.self); }
  // Whether the catalog has the outcomes of the logs. It may still list files that the store has lost.
  bool has_compared_logs() const { return is_finished() || compared_epoch_ == monitor_.get_epoch(); }

 private:
  struct Differences {
    std::map<std::string, std::vector<PublicationOutcome>> lost_outcomes;  // By the name of their node.
    std::vector<TransferStatus> changed_outcomes;                          // As a log has them.
    std::vector<TransferStatus> unmirrored_files;  // They get no record. See is_unmirrored().
  };

  JobAttempt prepare_comparison();
  void compare_log(const std::string& node_name, Differences& differences) const;
  void resolve_differences(Differences differences, std::uint64_t epoch);
  void finish_recovery(std::uint64_t epoch);

  const NodeContext& context_;
  ArchiveMonitor& monitor_;
  Catalog& catalog_;
  const std::shared_ptr<ObjectStore> store_;
  const PublishedFiles files_{catalog_, store_};
  Publisher& publisher_;
  const std::function<void()> handle_completion_;
  std::uint64_t compared_epoch_ = 0;
  RetriedJob comparison_job_{context_.loop,
                             context_.problems,
                             {.subject = "recovery", .action = "compare the catalog with the store"},
                             [this] { return prepare_comparison(); }};
};

}  // namespace obt
