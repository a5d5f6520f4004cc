// Each file of subcommands registers them through one function here. A subcommand's callback
// fails by throwing: main prints the exception's text and exits with 1. To exit with another code
// in silence, throw CLI::RuntimeError(code).
#pragma once

#include <CLI/CLI.hpp>

#include "tessera/host/admin/messages.h"

namespace tessera::cli {

void add_backup_commands(CLI::App& app);
void add_cluster_commands(CLI::App& app);
void add_founding_commands(CLI::App& app);
void add_serve(CLI::App& app, const admin::Build& build);
void add_vouch(CLI::App& app);
void add_recover(CLI::App& app, const admin::Build& build);
void add_status(CLI::App& app);
void add_can_stop(CLI::App& app);
void add_bench_commands(CLI::App& app);
void add_membership_commands(CLI::App& app);
void add_upgrade_commands(CLI::App& app);
void add_key_commands(CLI::App& app);
void add_group_commands(CLI::App& app);
void add_gateway_command(CLI::App& app);
void add_event_commands(CLI::App& app);
void add_sale_commands(CLI::App& app);
void add_waiting_list_commands(CLI::App& app);
void add_feed_commands(CLI::App& app);

}  // namespace tessera::cli
