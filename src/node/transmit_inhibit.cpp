#include "node/transmit_inhibit.h"

#include "store/node_records.h"

namespace obt {
namespace {

constexpr std::string_view kInhibitedRecord = "inhibited";
constexpr ProblemKind kInhibitedProblem{"transmitter_inhibited", Severity::kWarning};

}  // namespace

TransmitInhibit::TransmitInhibit(std::string node_name, CustodyStore& store, LinkLayer& link,
                                 ProblemRegistry& problems)
    : node_name_(std::move(node_name)), store_(store), link_(link), problems_(problems) {
  apply_state(read_node_record<bool>(store, kInhibitedRecord));
}

void TransmitInhibit::set_inhibited(bool is_inhibited) {
  apply_state(is_inhibited);
  put_node_record(store_, kInhibitedRecord, is_inhibited);
}

void TransmitInhibit::apply_state(bool is_inhibited) {
  link_.set_inhibited(is_inhibited);
  if (!is_inhibited) return problems_.clear_problem(kInhibitedProblem);
  problems_.report_problem(kInhibitedProblem,
                           {.message = fmt::format("{} transmits nothing on its space links", node_name_),
                            .remedy = fmt::format("Run `obt inhibit --cancel --node {}`.", node_name_)});
}

}  // namespace obt
