// What travels before authentication. journal/catching-up.md lists it, and says why none of it needs trust.
#pragma once

#include "base/security/fleet_document.h"

namespace obt {

// A part of an encoded SignedMember with its details, which have its links.
struct MemberFragment {
  NodeId member = kNoNode;
  std::uint32_t count = 0;
  std::uint32_t index = 0;
  Bytes data;

  OBT_FIELDS(member, count, index, data)
};

// One member's identity, in a datagram that needs no shared key. With it, a node that has missed changes of
// keys, members or links can open a link, over which it then gets the document.
struct Introduction {
  NodeId sender = kNoNode;           // Neither is authenticated.
  std::uint64_t sender_version = 0;  // A receiver with a later document answers with its introductions.
  PublicKey fleet_key{};
  std::optional<SignedMember> member;  // Without its details.
  NodeId endorser = kNoNode;
  Signature endorsement{};
  std::optional<MemberFragment> fragment;  // Instead of `member`.

  OBT_FIELDS(sender, sender_version, fleet_key, member, endorser, endorsement, fragment)
};

// A few successive fragments. first_index counts modulo their number.
std::vector<MemberFragment> select_fragments(const FleetMember& member, std::size_t first_index);
inline constexpr std::size_t kSelectedFragmentCount = 4;

// Anyone can send fragments, so the memory is bounded, and the result needs verification.
class MemberAssembler {
 public:
  // Returns the member that `fragment` completes. Throws kMalformedData.
  std::optional<SignedMember> add_fragment(const MemberFragment& fragment);

 private:
  std::map<NodeId, std::map<std::uint32_t, Bytes>> fragments_;  // By member and index.
};

}  // namespace obt
