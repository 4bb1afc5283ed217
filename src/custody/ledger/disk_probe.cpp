#include "custody/ledger/disk_probe.h"

#include "custody/store/node_records.h"

namespace obt {
namespace {

constexpr std::string_view kProbeRecord = "probe";
constexpr Duration kProbeInterval = 10s;

}  // namespace

void commit_probe_record(NodeContext& context, std::function<void()> callback) {
  put_node_record(context.store, kProbeRecord, true);
  context.store.request_local_commit(std::move(callback));
}

DiskProbe::DiskProbe(NodeContext& context, PeerTable& peers, Ledger& ledger, SignalSender& signals)
    : context_(context), peers_(peers), ledger_(ledger), signals_(signals) {
  ledger.subscribe({EntryEvent::kCreated},
                   [this](const CustodyEntry&) { probe_timer_.arm_after(kProbeInterval); });
  probe_timer_.arm_after(kProbeInterval);
}

void DiskProbe::start_probe() {
  if (ledger_.get_entries().empty() || std::exchange(is_committing_, true)) return;
  failure_timer_.arm_after(kDiskFailureTimeout);
  commit_probe_record(context_, [this] {
    is_committing_ = false;
    failure_timer_.cancel();
    set_disk_failed(false);
    probe_timer_.arm_after(kProbeInterval);
  });
}

void DiskProbe::set_disk_failed(bool has_failed) {
  if (has_failed == peers_.has_failed_disk(context_.self)) return;
  if (has_failed) {
    context_.problems.report_problem(
        kDiskUnwritable,
        {.subject = std::string(kProbeRecord),
         .message = fmt::format("the disk of data_directory={} has completed no commit for {} s",
                                context_.cluster.get_node(context_.self).data_directory.string(),
                                kDiskFailureTimeout / 1s),
         .remedy = "Repair or replace that disk. Other nodes replace its copies meanwhile."});
  } else {
    context_.problems.clear_problem(kDiskUnwritable, std::string(kProbeRecord));
  }
  peers_.set_disk_failed(context_.self, has_failed);
  signals_.broadcast_status();
}

}  // namespace obt
