// Tells a gateway's GroundSurvey which manifests this ground node holds.
#pragma once

#include "roles/common/push/custody_scope.h"

namespace obt {

void serve_survey_queries(const NodeContext& context, MessageRouter& router, Ledger& ledger,
                          CustodyScopeKeeper& scope);

}  // namespace obt
