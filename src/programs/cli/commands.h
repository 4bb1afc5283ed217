// One registration function for each group of commands. The parameter is the group's parent command.
#pragma once

#include "programs/cli/command.h"

namespace obt {

void register_submit_commands(Command root);
void register_tree_command(Command root);
void register_status_commands(Command root);
void register_passes_command(Command root);
void register_risk_command(Command root);
void register_doctor_command(Command root);
void register_control_commands(Command root);
void register_file_commands(Command root);
void register_archive_copy_command(Command archive);
void register_archive_commands(Command root);
void register_outbox_commands(Command root);
void register_watch_command(Command root);
void register_advise_command(Command root);
void register_init_command(Command root);
void register_node_commands(Command root);
void register_fleet_commands(Command root);
void register_retention_commands(Command root);
void register_standby_commands(Command root);
void register_token_commands(Command root);

void register_plan_passes_command(Command plan);
void register_plan_crosslinks_command(Command plan);
void register_plan_schedule_command(Command plan);
void register_plan_import_command(Command plan);
void register_plan_file_commands(Command plan);
void register_plan_forecast_command(Command plan);

void register_lab_commands(Command lab);
void register_lab_link_command(Command lab);
void register_lab_simulate_command(Command lab);
void register_lab_generate_command(Command lab);

std::string format_store(const GlobalOptions& options,
                         bool is_forced = false);  // Does `obt archive format`, and returns the id.

}  // namespace obt
