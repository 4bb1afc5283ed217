// Queries about transfers. An archive node asks the owners of the orbital nodes, and any other node reads its
// catalog. Functions block and throw Error.
#pragma once

#include "api/handlers.h"
#include "roles/gateway/fleet/fleet_reader.h"

namespace obt {

// Runs `query` on the loop's thread. Returns the result, or throws the error, that it calls back with.
template <typename Result>
Result run_fleet_query(const ApiCall& call,
                       const std::function<void(Engine&, const FleetReader::Callback<Result>&)>& query) {
  RpcResult<Result> result = call.node.call_engine<RpcResult<Result>>(query);
  if (result.error) throw Error(*result.error);
  return std::move(result.reply);
}

TransferSearch find_transfers(const ApiCall& call, const TransferLookup& lookup);
// Returns once the transfer is final or failed; at once, with nullopt, if it is unknown.
std::optional<TransferStatus> wait_for_outcome(const ApiCall& call, const TransferId& id, Duration timeout);
// Returns once the transfer is not a pull of a data set without a ticket. Throws kUnavailable after a
// timeout.
void wait_for_ticket(const ApiCall& call, const TransferId& id);

StatusPage list_all_statuses(const ApiCall& call, const CatalogQuery& query);
// The files as other archive nodes list them, or nullopt unless those have read all publication logs.
std::optional<StatusPage> list_files_of_other_gateways(const ApiCall& call, const CatalogQuery& query);

Overview collect_local_overview(const ApiCall& call);  // It asks no other node.
Overview collect_fleet_overview(const ApiCall& call);

}  // namespace obt
