#include "roles/node/transmit_inhibit.h"

#include "custody/store/node_records.h"

namespace obt {
namespace {

constexpr std::string_view kInhibitedRecord = "inhibited";
constexpr ProblemKind kInhibitedProblem{"transmitter_inhibited", Severity::kWarning};

}  // namespace

TransmitInhibit::TransmitInhibit(NodeContext& context, LinkLayer& link) : context_(context), link_(link) {
  apply_state(read_node_record<bool>(context.store, kInhibitedRecord));
}

void TransmitInhibit::set_inhibited(bool is_inhibited) {
  apply_state(is_inhibited);
  put_node_record(context_.store, kInhibitedRecord, is_inhibited);
}

void TransmitInhibit::apply_state(bool is_inhibited) {
  link_.set_inhibited(is_inhibited);
  context_.link_obstacles.set_inhibited(is_inhibited);
  if (!is_inhibited) return context_.problems.clear_problem(kInhibitedProblem);
  const std::string name = context_.get_name(context_.self);
  context_.problems.report_problem(kInhibitedProblem,
                                   {.message = fmt::format("{} transmits nothing on its space links", name),
                                    .remedy = fmt::format("Run `obt inhibit --cancel --node {}`.", name)});
}

}  // namespace obt
