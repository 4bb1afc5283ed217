#include "custody/ledger/claim_auditor.h"

#include <gmock/gmock.h>

#include "custody/ledger/custody_fixture.h"

namespace obt {
namespace {

using ClaimAuditorTest = CustodyFixture;

TEST_F(ClaimAuditorTest, RepliesPaceTheAuditsOfALongQueue) {
  for (std::size_t index = 0; index < 3 * ClaimAuditor::kMaximumUnansweredCount; ++index) {
    CustodyEntry& entry = add_entry();
    entry.peers[kGateway].unconfirmed = entry.get_payload_range();
    get_agent().auditor.request_audit(entry, kGateway);
  }
  for (int round = 0; round < 6; ++round) {
    scheduler.run_for(1s);
    CustodySignal reply{.version = 1};
    for (const auto& [id, entry] : get_ledger().get_entries()) {
      const PeerProgress& progress = entry.get_progress(kGateway);
      if (progress.audited.empty()) continue;
      reply.query_nonce = progress.audit_nonce;
      reply.holdings.push_back({.id = id});
    }
    ASSERT_LE(reply.holdings.size(), ClaimAuditor::kMaximumUnansweredCount);
    get_agent().claims.handle_signal({kGateway, BootId{1}}, reply);
  }
  for (const auto& [id, entry] : get_ledger().get_entries())
    ASSERT_FALSE(entry.get_progress(kGateway).is_custodian());
}

}  // namespace
}  // namespace obt
