// The pulls of data sets that have no ticket yet. No catalog has them, so the API derives their statuses.
// Functions block and throw Error. Nodes of other roles than archive nodes have no such pulls.
#pragma once

#include "api/handlers.h"

namespace obt {

std::optional<TransferStatus> find_waiting_pull(const ApiCall& call, const TransferId& id);

struct StatusPage : CatalogPage {
  std::string warning;  // Why it omits those pulls.
};

// The catalog's page, with those pulls. It needs the store only for them, and not if store_error is set.
StatusPage list_all_statuses(const ApiCall& call, const CatalogQuery& query, std::string store_error);

// Returns once the transfer is not such a pull. Throws kUnavailable after a timeout.
void wait_for_ticket(const ApiCall& call, const TransferId& id);

}  // namespace obt
