// The order of one orbital node's chains, as its publication log has decided it.
#pragma once

#include <set>

#include "base/core/interval_set.h"
#include "format/manifest/chain.h"

namespace obt {

enum class ChainVerdict {
  kLink,     // It becomes the head. Its header proves that it comes after the previous head.
  kAdopt,    // It becomes the head without that proof.
  kExclude,  // It has no ordinal, and all of its pushes are superseded.
  kMaximum = kExclude,
};

struct ChainDecision {
  ChainId chain{};
  ChainVerdict verdict = ChainVerdict::kLink;
  WallTime start_time;
  std::uint64_t ordinal = 0;  // Its index among the linked and adopted chains.
  ChainId previous_head{};    // Restores that link if the store has lost its record.
  // If it is not empty, the adoption is conditional: the chain may be older than the chains with these
  // ordinals, and enters no stream that they have entered. Its `verdict` is kExclude, for release 0.3.0.
  Range conflicting_ordinals;

  ChainVerdict get_verdict() const { return conflicting_ordinals.empty() ? verdict : ChainVerdict::kAdopt; }
  OBT_FIELDS(chain, verdict, start_time, ordinal, previous_head, conflicting_ordinals.begin,
             conflicting_ordinals.end)
};

enum class SurveyOutcome {
  kPartial,   // A ground node was silent, and nothing suggests a disk loss.
  kComplete,  // Every ground node answered or is decommissioned.
  kOverdue,   // A ground node was silent after a sign of disk loss, and an operator released one stream.
  kMaximum = kOverdue,
};

class ChainOrder {
 public:
  void apply_decision(const ChainDecision& decision);
  void apply_report(const Lineage& lineage);  // Keeps it until its last chain is decided.
  void apply_survey(SurveyOutcome outcome);
  // A push shows that the disk was lost before `chain` started. No effect if a complete survey covers that.
  void suspect_loss(const ChainId& chain);

  // The decisions of `previous`, an order from before a restore, that this one lacks. Empty if the two
  // diverge.
  std::vector<ChainDecision> list_lost_decisions(const ChainOrder& previous) const;
  const ChainDecision& get_head() const { return head_; }
  std::optional<std::uint64_t> find_ordinal(const ChainId& chain) const;
  std::set<std::uint64_t> list_ordinals() const;  // 1 to the head's, unless the log has lost records.
  bool is_decided(const ChainId& chain) const { return chain == kInitialChain || decisions_.contains(chain); }
  bool has_verdict(const ChainId& chain, ChainVerdict verdict) const;
  Range get_conflicting_ordinals(const ChainId& chain) const;
  const std::map<ChainId, Lineage>& get_reports() const { return reports_; }
  bool is_loss_suspected() const { return suspected_ordinal_.has_value(); }
  // Whether streams must wait for a complete survey before they enter the linked chain.
  bool awaits_survey(const ChainId& chain) const {
    return suspected_ordinal_ && find_ordinal(chain) >= suspected_ordinal_;
  }
  bool is_open(const ChainId& chain) const { return find_ordinal(chain) && !awaits_survey(chain); }

 private:
  std::map<ChainId, ChainDecision> decisions_;
  ChainDecision head_;
  std::uint64_t surveyed_ordinal_ = 0;              // The head's at the last complete survey.
  std::optional<std::uint64_t> suspected_ordinal_;  // The first later one that may follow a disk loss.
  std::map<ChainId, Lineage> reports_;              // By their last chains.

 public:
  OBT_FIELDS(decisions_, head_, surveyed_ordinal_, suspected_ordinal_, reports_)
};

}  // namespace obt
