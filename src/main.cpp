#include <fcntl.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "programs/cli/commands.h"

namespace obt {
namespace {

void register_commands(Command root) {
  register_submit_commands(root);
  register_status_commands(root);
  register_risk_command(root);
  register_passes_command(root);
  register_doctor_command(root);
  register_control_commands(root);
  register_file_commands(root);
  register_archive_commands(root);
  register_outbox_commands(root);
  register_watch_command(root);
  register_advise_command(root);
  register_init_command(root);
  register_node_commands(root);
  register_fleet_commands(root);
  register_retention_commands(root);
  register_standby_commands(root);
  register_token_commands(root);

  const Command plan = root.add_subcommand("plan", "Compute, import, check, load and forecast contact plans");
  register_plan_passes_command(plan);
  register_plan_crosslinks_command(plan);
  register_plan_schedule_command(plan);
  register_plan_import_command(plan);
  register_plan_file_commands(plan);
  register_plan_forecast_command(plan);

  const Command lab = root.add_subcommand("lab", "Run scenarios on emulated links or in virtual time");
  register_lab_commands(lab);
  register_lab_link_command(lab);
  register_lab_simulate_command(lab);
  register_lab_generate_command(lab);
}

// A file or socket must not get the descriptor of a closed standard stream. Input and results still fail with
// EBADF, and messages are discarded.
void reserve_standard_descriptors() {
  int descriptor = 0;
  for (const int access_mode : {O_WRONLY, O_RDONLY, O_WRONLY}) {
    if (fcntl(descriptor++, F_GETFD) < 0) open("/dev/null", access_mode);  // It takes the lowest free one.
  }
}

}  // namespace
}  // namespace obt

int main(int argument_count, char** arguments) {
  obt::reserve_standard_descriptors();
  // Standard output has only results.
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::stderr_sink_mt>()));
  try {
    return static_cast<int>(obt::run_command_line(argument_count, arguments, obt::register_commands));
  } catch (const std::system_error&) {  // The error message could not be written.
    return static_cast<int>(obt::ExitStatus::kError);
  }
}
