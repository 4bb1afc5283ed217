#include "archive/status/catalog_query.h"

#include "base/config/text_values.h"
#include "base/security/stream_prefixes.h"

namespace obt {
namespace {

bool matches_search(const TransferStatus& status, const CatalogSearch& search) {
  const auto has_text = [&](const std::string& name) {
    return to_lower_case(name).find(search.text) != name.npos;
  };
  const auto is_searched = [&](NodeId node) { return search.nodes.contains(node); };
  return is_searched(status.orbital_node) ||
         std::ranges::any_of(status.custodians, is_searched, &CustodianStatus::node) ||
         has_text(status.stream) || has_text(get_file_name(status));
}

}  // namespace

bool CatalogQuery::matches_stream(std::string_view name) const {
  return (stream.empty() || stream == name) && covers_name(stream_prefixes, name);
}

bool matches_node_spelling(const TransferStatus& status, const std::string& node_name) {
  return node_name.empty() || status.direction == Direction::kPull || status.node_name == node_name;
}

bool matches_query(const TransferStatus& status, const CatalogQuery& query) {
  return (query.node_name.empty() || query.node_name == status.node_name) &&
         (!query.direction || query.direction == status.direction) && query.matches_stream(status.stream) &&
         (query.sequence == 0 || query.sequence == status.sequence) &&
         (query.file_name.empty() || query.file_name == get_file_name(status)) &&
         (query.states.empty() || query.states.contains(get_reported_state(status))) &&
         query.is_deleted != !status.is_deleted && (!query.before || status.id < *query.before) &&
         (!query.node_filter || query.node_filter(status.node_name)) &&
         (!query.search || matches_search(status, *query.search));
}

}  // namespace obt
