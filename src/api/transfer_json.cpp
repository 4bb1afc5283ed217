#include "api/transfer_json.h"

#include "api/authorization.h"
#include "archive/status/status_text.h"

namespace obt {
namespace {

std::vector<JsonWriter> describe_custodians(const TransferStatus& status, const NodeNameLookup& get_node_name,
                                            CustodianDetail detail) {
  std::vector<JsonWriter> custodians;
  for (const CustodianStatus& custodian : status.custodians) {
    JsonWriter& entry = custodians.emplace_back();
    entry.add_field("node", get_node_name(custodian.node));
    entry.add_field("bytes", custodian.ranges.count_bytes());
    if (detail != CustodianDetail::kRanges) continue;
    Json ranges = Json::array();
    for (const Range range : custodian.ranges) ranges.push_back({range.begin, range.end});
    entry.add_field("ranges", ranges);
  }
  return custodians;
}

JsonWriter describe_status_fields(const TransferStatus& status, const NodeNameLookup& get_node_name,
                                  CustodianDetail detail) {
  JsonWriter transfer;
  const std::optional<Content>& content = status.content;
  transfer.add_field("id", status.id);
  transfer.add_field("node",
                     status.node_name.empty() ? get_node_name(status.orbital_node) : status.node_name);
  transfer.add_field("direction", to_string(status.direction));
  transfer.add_field("stream", status.stream);
  transfer.add_field("name", status.name);
  if (status.prefix_bytes > 0) transfer.add_field("prefix", status.name.substr(0, status.prefix_bytes));
  if (content && content->group_member)
    transfer.add_field("group", describe_group_member(*content->group_member));
  if (status.prefetch_bytes > 0) transfer.add_field("prefetch_bytes", status.prefetch_bytes);
  transfer.add_field("size_bytes", content ? std::optional(content->size_bytes) : std::nullopt);
  const bool has_sha256 =
      content && content->sha256 != Content().sha256;  // A refusal can precede the upload.
  transfer.add_field("sha256", has_sha256 ? std::optional(format_hex(content->sha256)) : std::nullopt);
  transfer.add_field("state", to_string(get_reported_state(status)));
  transfer.add_field("reason", status.reason.text);
  const bool has_version_1_reason = status.reason.code == ReasonCode::kNone && !status.reason.text.empty();
  transfer.add_field("reason_code",
                     to_string(has_version_1_reason ? ReasonCode::kUnknown : status.reason.code));
  transfer.add_field("is_directory", content && content->is_directory);
  transfer.add_field("payload_bytes", content ? std::optional(content->payload_bytes) : std::nullopt);
  if (has_sha256 && content->payload_bytes > 0)
    transfer.add_field("compression_ratio",
                       std::round(1000.0 * content->size_bytes / content->payload_bytes) / 1000);
  if (content && content->base) {
    if (content->base->sequence > 0 && !is_pulled_base(content->base->sequence))
      transfer.add_field("base_sequence", content->base->sequence);
    if (!content->base_origin.empty()) transfer.add_field("base_object", content->base_origin);
  }
  transfer.add_field("custody_bytes", status.custody_bytes);
  if (!status.neighbor_bytes.empty()) {
    Json sources;
    for (const auto& [node, size_bytes] : status.neighbor_bytes) sources[get_node_name(node)] = size_bytes;
    transfer.add_field("neighbor_bytes", sources);
  }
  transfer.add_field("eta", status.eta);
  transfer.add_field("priority", status.priority);
  transfer.add_field("deadline", status.deadline);
  transfer.add_field("deadline_status",
                     kDeadlineStatusNames.at(static_cast<std::size_t>(status.deadline_status)));
  transfer.add_field("submit_time", get_creation_time(status.id));
  transfer.add_field("submitted_by", status.submitted_by.empty() ? kNodeTokenName : status.submitted_by);
  if (status.state == TransferState::kAbandoned && !status.abandoned_by.empty())
    transfer.add_field("abandoned_by", status.abandoned_by);
  if (is_final(status.state)) {
    transfer.add_field("final_time", status.final_time);
  } else {
    transfer.add_field("custodians", describe_custodians(status, get_node_name, detail));
    transfer.add_field("single_copy_bytes", status.single_copy_bytes);
    transfer.add_field("blocked_by", status.blocking_predecessor);
    transfer.add_field("report_time", status.remote_update_time);
  }
  if (status.state == TransferState::kVisible) {
    if (!is_delivered_prefix(status)) transfer.add_field("sequence", status.sequence);
    transfer.add_field("is_deleted", status.is_deleted);
    if (status.is_order_unproven) transfer.add_field("order_proven", false);
  }
  if (!status.path.empty()) transfer.add_field("path", status.path);
  return transfer;
}

}  // namespace

Json describe_state_counts(CatalogCounts counts) {
  Json document;
  for (std::size_t index = 0; index < kTransferStateNames.size(); ++index)
    document[std::string(kTransferStateNames[index])] = counts.by_state[static_cast<TransferState>(index)];
  return document;
}

Json describe_group_member(const GroupMember& member) {
  return {{"name", member.group},
          {"step", member.step},
          {"attempt", member.attempt},
          {"run_id", member.run_id},
          {"rank", member.rank},
          {"rank_count", member.rank_count},
          {"history_id", member.history_id},
          {"lineage", member.lineage}};
}

JsonWriter describe_transfer(const TransferStatus& status, const NodeNameLookup& get_node_name,
                             const ApiToken& token, CustodianDetail detail) {
  if (is_unmirrored(status))
    return describe_transfer(describe_unmirrored_push(status), get_node_name, token, detail);
  return token.is_restricted()
             ? describe_status_fields(hide_uncovered_names(token, status), get_node_name, detail)
             : describe_status_fields(status, get_node_name, detail);
}

}  // namespace obt
