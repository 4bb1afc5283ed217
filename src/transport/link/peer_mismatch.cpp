#include "transport/link/peer_mismatch.h"

#include "transport/link/session/packet_format.h"

namespace obt {

Problem describe_mismatch(const ClusterConfig& cluster, NodeId self, NodeId peer,
                          const PeerMismatch& mismatch) {
  const std::string& self_name = cluster.get_node(self).name;
  const std::string& peer_name = cluster.get_node(peer).name;
  if (mismatch.kind == MismatchKind::kWireVersion) {
    return {peer_name, peer,
            fmt::format("{} uses wire version {}, but {} uses wire version {}", peer_name,
                        mismatch.wire_version, self_name, kWireVersion),
            fmt::format("Upgrade obt on {}.", mismatch.wire_version < kWireVersion ? peer_name : self_name)};
  }
  if (mismatch.kind == MismatchKind::kProtocol) {
    return {peer_name, peer,
            fmt::format(R"({} uses protocol = "{}", but {} uses protocol = "{}")", peer_name,
                        to_string(mismatch.protocol), self_name,
                        to_string(cluster.get_link_protocol(self, peer))),
            "Give both nodes the same cluster.toml, and restart the one whose file changed."};
  }
  return {peer_name, peer, fmt::format("the keys of {} do not match those of {}", peer_name, self_name),
          "Run `obt fleet apply`, with --restore-key NAME if that node has lost its fleet_state. If that is "
          "not enough, copy both nodes' key directories from the same "
          "output of `obt keygen`, and send them SIGHUP."};
}

}  // namespace obt
