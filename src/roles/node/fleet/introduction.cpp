#include "roles/node/fleet/introduction.h"

#include "base/core/rounding.h"

namespace obt {
namespace {

constexpr std::size_t kFragmentBytes = 300;  // The introduction then fits an MTU of 576, also in plain-ltp.
constexpr std::size_t kMaximumFragmentCount = kMaximumMemberBytes / kFragmentBytes + 2;
constexpr std::size_t kMaximumAssemblyCount = 32;

}  // namespace

std::vector<MemberFragment> select_fragments(const FleetMember& member, std::size_t first_index) {
  const Bytes bytes = encode_tagged(member.encoded);
  const auto count = static_cast<std::uint32_t>(divide_rounding_up(bytes.size(), kFragmentBytes));
  std::vector<MemberFragment> fragments(std::min<std::size_t>(count, kSelectedFragmentCount));
  for (MemberFragment& fragment : fragments) {
    const auto index = static_cast<std::uint32_t>(first_index++ % count);
    const ByteView rest = ByteView(bytes).subspan(index * kFragmentBytes);
    fragment = {member.identity.id, count, index,
                Bytes(rest.begin(), rest.begin() + std::min(rest.size(), kFragmentBytes))};
  }
  return fragments;
}

std::optional<SignedMember> MemberAssembler::add_fragment(const MemberFragment& fragment) {
  if (fragment.count > kMaximumFragmentCount || fragment.index >= fragment.count ||
      fragment.data.size() > kFragmentBytes) {
    throw Error(ErrorCode::kMalformedData, "member fragment index={} of count={} with {} bytes is invalid",
                fragment.index, fragment.count, fragment.data.size());
  }
  if (fragments_.size() == kMaximumAssemblyCount && !fragments_.contains(fragment.member)) fragments_.clear();
  std::map<std::uint32_t, Bytes>& parts = fragments_[fragment.member];
  parts.erase(parts.lower_bound(fragment.count), parts.end());
  parts[fragment.index] = fragment.data;
  if (parts.size() < fragment.count) return std::nullopt;
  Bytes bytes;
  for (const auto& [index, data] : parts) bytes.insert(bytes.end(), data.begin(), data.end());
  fragments_.erase(fragment.member);
  return decode_tagged<SignedMember>(bytes);
}

}  // namespace obt
