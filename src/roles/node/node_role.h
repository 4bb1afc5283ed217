// What the engine needs from each of the three roles, and what it gives them.
#pragma once

#include "archive/recovery/archive_monitor.h"
#include "archive/recovery/receipt_keeper.h"
#include "archive/status/pass_recorder.h"
#include "archive/status/status_publisher.h"
#include "archive/status/storage_monitor.h"
#include "custody/ledger/custody_agent.h"
#include "roles/common/plan_keeper.h"
#include "roles/orbital/neighbors/fragment_filter.h"

namespace obt {

class DiskMonitor;

class ReceiptIssuer;

struct RoleServices {
  CustodyAgent& agent;
  Catalog& catalog;
  PlanKeeper& plans;
  PassHistory& passes;
  const StorageMonitor& storage_monitor;
  FileSystem& file_system;
  ReceiptKeeper& receipts;
  const DiskMonitor& disk_monitor;
  const ContactPlan& file_plan;               // Valid only while the role is constructed.
  ArchiveMonitor* archive_monitor = nullptr;  // Gateways only.
  int encoder_thread_count = 0;
  FragmentFilter filter_served_fragment;
  const ReceiptIssuer* receipt_issuer = nullptr;  // Gateways only.

  PublisherEnvironment get_publisher_environment() const {
    const NodeContext& context = agent.context;
    return {context.cluster, context.self,  context.loop,    context.random,
            file_system,     context.store, context.problems};
  }
};

class NodeRole : public CustodyPolicy, public ArchiveListener {
 public:
  // A gateway uses its store in that epoch. has_recovered: it has logged the outcomes that only it had.
  virtual void handle_announced_epoch(NodeId /*gateway*/, std::uint64_t /*epoch*/, bool /*has_recovered*/) {}
  virtual std::vector<NodeSummary> list_summaries() const = 0;  // This node first.
  virtual StationOutages list_station_outages() const { return {}; }
  virtual bool is_catching_up() const { return false; }
  virtual PassLoad get_pass_load(NodeId /*peer*/) const { return {}; }  // Of an open space contact.
  virtual void handle_cluster_change() {}
  virtual void handle_plan_change(const ContactPlan& /*local_plan*/) {}
  virtual bool is_out_of_service(NodeId /*node*/) const { return false; }
};

// The operations that users have on both ends of a transfer. See Engine.
class TransferEndpoint : public NodeRole {
 public:
  virtual void submit_pull(NodeId orbital_node, const Submission& submission, StatusCallback callback,
                           ErrorCallback error_callback) = 0;
  virtual void abandon_transfer(const Abandonment& request, StatusCallback callback,
                                ErrorCallback error_callback) = 0;
  virtual void abandon_predecessors(const Abandonment& request, StatusCallback callback,
                                    ErrorCallback error_callback) = 0;
  virtual void set_priority(const TransferId& id, std::int32_t priority, StatusCallback callback,
                            ErrorCallback error_callback) = 0;
};

}  // namespace obt
