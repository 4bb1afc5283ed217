// `obt advise`.
#include "programs/cli/client_session.h"
#include "programs/cli/commands.h"
#include "programs/cli/text_format.h"

namespace obt {
namespace {

struct AdviseArguments {
  std::string size;
  std::string within;
  std::string stream;
};

std::string format_advice(const Json& advice) {
  if (advice["eta"].is_null()) return "Push now. There is no ETA, because the plan ends first.\n";
  const Duration delay = from_seconds(advice["delay_s"]);
  const std::string time =
      delay == 0s ? "now"
                  : fmt::format("at {}, in {}", advice["time"].get<std::string>(), format_duration(delay));
  std::string text =
      fmt::format("Push {}. The ETA is {}, a wait of {}.\n", time, advice["eta"].get<std::string>(),
                  format_duration(from_seconds(advice["wait_s"])));
  if (delay > 0s && !advice["immediate_eta"].is_null())
    text += fmt::format("A push now has the ETA {}.\n", advice["immediate_eta"].get<std::string>());
  return text;
}

ExitStatus run_advise(ClientSession& session, const AdviseArguments& arguments) {
  const Json advice = session.client.get_json(
      "/v1/advice", {{"size", arguments.size}, {"within", arguments.within}, {"stream", arguments.stream}});
  session.print_result(advice, format_advice(advice));
  return ExitStatus::kSuccess;
}

}  // namespace

void register_advise_command(Command root) {
  Command command = root.add_subcommand("advise", "Tell a training job when to push its next checkpoint");
  AdviseArguments& arguments = set_client_action(command, run_advise);
  command.add_option("--size", &arguments.size, "The checkpoint's size, such as 40GB")
      .set_required()
      .set_value_name("SIZE")
      .set_validator(parse_byte_size);
  command.add_option("--within", &arguments.within, "The longest delay that the job accepts, such as 2h")
      .set_required()
      .set_value_name("DURATION")
      .set_validator(parse_duration);
  command.add_option("--stream", &arguments.stream,
                     "Expect the compression ratio of this stream's latest pushes");
  command.set_footer("Call an orbital node.\nExample: obt advise --size 40GB --within 1h --node sat-01");
}

}  // namespace obt
