// Fleet documents, their differences and introductions, with and without valid signatures.
#include "base/security/fleet_editor.h"
#include "base/simulation/seeded_random.h"
#include "base/simulation/simulated_file_system.h"
#include "fuzz/fuzz_target.h"
#include "roles/node/fleet/member_resolution.h"

namespace obt {
namespace {

enum class FleetInput { kDocument, kChanges, kResignedChanges, kIntroduction, kCount };

const KeyPair kFleetKey(KeySeed{1});
const ClusterConfig kCluster{.nodes = {{"sat", 1, Role::kOrbital, "a:1", "a:2"},
                                       {"gs", 2, Role::kStation, "b:1", "b:2"},
                                       {"archive", 3, Role::kArchive, "c:1", "c:2"}},
                             .links = {{1, 2, "d:1", LinkProtocol::kLtp}}};

FleetDocument create_document(const FleetDocument& previous, const ClusterConfig& cluster) {
  const FleetEdit edit{
      .cluster = cluster,
      .read_issued_keys =
          [](const NodeConfig& node) { return IssuedKeys{create_seeded_key_set(node.id).own_keys}; },
      .requests_new_keys = !previous.members.empty()};
  return revise_fleet_document(previous, edit, kFleetKey).document;
}

const SharedFleetDocument kFirstDocument = std::make_shared<FleetDocument>(create_document({}, kCluster));

// Signatures would keep every change from the code behind them.
FleetDocument sign_changes(const FleetChanges& changes) {
  FleetDocument document = *kFirstDocument;
  document.header = decode_tagged<FleetHeader>(changes.header.header);
  for (const SignedMember& encoded : changes.members) {
    const auto member = sign_member(decode_tagged<MemberIdentity>(encoded.identity),
                                    decode_tagged<MemberDetails>(encoded.details), kFleetKey);
    document.members[member->identity.id] = member;
  }
  sign_fleet_document(document, kFleetKey);
  return decode_fleet_document(encode_fleet_document(document));
}

void apply_input(Membership& membership, FleetInput type, ByteView content) {
  SeededRandom random(1);
  if (type == FleetInput::kIntroduction) {
    membership.add_introduction(decode_tagged<Introduction>(content));
    return;
  }
  const auto changes = decode_tagged<FleetChanges>(content);
  membership.set_document(
      std::make_shared<FleetDocument>(
          type == FleetInput::kResignedChanges
              ? sign_changes(changes)
              : apply_fleet_changes(type == FleetInput::kChanges ? *kFirstDocument : FleetDocument(),
                                    changes)),
      random);
}

}  // namespace

std::vector<Bytes> create_seed_inputs() {
  ClusterConfig cluster = kCluster;
  cluster.nodes[1] = {"gs", 4, Role::kStation, "b:1", "b:2"};
  std::swap(cluster.nodes[1], cluster.nodes[2]);
  cluster.links.clear();
  const FleetDocument document = create_document(*kFirstDocument, cluster);
  const Introduction introduction{4,
                                  document.header.version,
                                  kFleetKey.get_public_key(),
                                  document.find_member(4)->encoded,
                                  3,
                                  document.find_member(3)->details.endorsements.front()};
  std::vector<Bytes> seeds;
  for (std::size_t selector = 0; selector < static_cast<std::size_t>(FleetInput::kCount); ++selector) {
    const bool is_introduction = static_cast<FleetInput>(selector) == FleetInput::kIntroduction;
    seeds.push_back(prepend_selector(
        selector, is_introduction ? encode_tagged(introduction) : encode_fleet_document(document)));
    run_fuzz_input(seeds.back());  // Throws if the sample is no longer valid.
  }
  return seeds;
}

void run_fuzz_input(ByteView input) {
  constexpr auto kTypeCount = static_cast<std::size_t>(FleetInput::kCount);
  const NodeId self = kCluster.nodes[input[0] / kTypeCount % kCluster.nodes.size()].id;
  SimulatedFileSystem disk(1);
  Membership membership({{&disk, "/data"}, {&disk, "/keys"}}, kCluster, self, create_seeded_key_set(self));
  apply_input(membership, static_cast<FleetInput>(input[0] % kTypeCount), input.subspan(1));
  for (const ClusterConfig& cluster :
       {resolve_members(kCluster, membership, self), update_members(kCluster, membership, self).cluster}) {
    const NodeKeyRing keys(membership.resolve_keys(cluster));
    for (const NodeConfig& node : cluster.nodes) {
      keys.get_pair_keys(node.id);
      membership.list_introductions({node.id});
    }
  }
}

}  // namespace obt
