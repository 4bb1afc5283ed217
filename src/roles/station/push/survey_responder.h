// Tells a gateway's GroundSurvey which manifests this ground node holds.
#pragma once

#include "custody/ledger/ledger.h"
#include "custody/messaging/message_router.h"

namespace obt {

void serve_survey_queries(const NodeContext& context, MessageRouter& router, Ledger& ledger);

}  // namespace obt
