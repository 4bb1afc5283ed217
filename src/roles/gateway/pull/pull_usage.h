// Which shard contents the pending pulls need. Each gateway reports it for the pull logs that it follows.
#pragma once

#include "roles/gateway/fleet/fleet_reader.h"
#include "roles/gateway/pull/lookup_markers.h"
#include "roles/gateway/pull/new_disk_record.h"
#include "roles/gateway/pull/pull_source.h"

namespace obt {

struct PossibleBase {
  std::string object;
  Sha256Digest sha256{};

  OBT_FIELDS(object, sha256)
};

// The pulls that were pending at `positions`. The first four members are as in ShardUsage.
struct PullUsage {
  std::vector<Sha256Digest> file_digests;
  std::vector<Sha256Digest> payload_digests;
  std::vector<std::string> unresolved_objects;
  std::vector<PossibleBase> possible_bases;
  std::map<std::string, TransferId> unresolved_pulls;  // By object name. They have yet to look it up.
  std::vector<DataSet> data_sets;
  PullLogPositions positions;
  // One of the assigned nodes that the gateway has not heard since its disk was created at that time.
  NodeId unheard_node = kNoNode;
  WallTime disk_creation_time;

  OBT_FIELDS(file_digests, payload_digests, unresolved_objects, possible_bases, unresolved_pulls, data_sets,
             positions, unheard_node, disk_creation_time)
};

struct PullUsageQuery {
  static constexpr GatewayMethod kMethod = GatewayMethod::kPullUsage;
  using Reply = PullUsage;
  NodeAssignment assignment;

  OBT_FIELDS(assignment)
};

// A gateway's record of its pulls is its ledger. The catalog only adds the bases of future deltas.
class PullUsageSurvey {
 public:
  PullUsageSurvey(const NodeContext& context, const PeerTable& peers, const Ledger& ledger,
                  const Catalog& catalog, const NewDiskRecord& new_disk, const ShardServer& shards,
                  const PullSource& pulls, FleetReader& fleet)
      : context_(context),
        peers_(peers),
        ledger_(ledger),
        catalog_(catalog),
        new_disk_(new_disk),
        shards_(shards),
        pulls_(pulls),
        fleet_(fleet) {}

  // Calls back with the union of all open gateways' replies, or with an error unless it covers every log.
  void collect_usage(const FleetReader::Callback<PullUsage>& callback);
  void handle_query(const PullUsageQuery& query, const ReplyHandler<PullUsageQuery>& send_reply) const;

 private:
  const NodeContext& context_;
  const PeerTable& peers_;
  const Ledger& ledger_;
  const Catalog& catalog_;
  const NewDiskRecord& new_disk_;
  const ShardServer& shards_;
  const PullSource& pulls_;
  FleetReader& fleet_;
};

enum class UsageScope {
  kReported,
  kCurrent,  // It also covers every pull that was looked up since. Only this scope permits a deletion.
};

// Adds the data sets, the references of restores and the bases of pulls. Blocks and throws Error.
ShardUsage read_shard_usage(ObjectStore& store, const PullUsage& reported, UsageScope scope);

}  // namespace obt
