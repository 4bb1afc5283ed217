// The JSON form of a transfer.
#pragma once

#include "api/json_writer.h"
#include "archive/status/catalog.h"
#include "base/security/api_tokens.h"

namespace obt {

using NodeNameLookup = std::function<std::string(NodeId)>;

inline constexpr std::array<std::string_view, 4> kDeadlineStatusNames = {"none", "on_track", "infeasible",
                                                                         "late"};

Json describe_state_counts(CatalogCounts counts);
Json describe_group_member(const GroupMember& member);

enum class CustodianDetail { kByteCounts, kRanges };
JsonWriter describe_transfer(const TransferStatus& status, const NodeNameLookup& get_node_name,
                             const ApiToken& token, CustodianDetail detail = CustodianDetail::kByteCounts);

}  // namespace obt
