#include <csignal>
#include <iostream>

#include "tessera/base/last_words.h"
#include "tessera/frontends/cli/arguments.h"
#include "tessera/frontends/cli/build_name.h"
#include "tessera/frontends/cli/commands.h"
#include "tessera/frontends/cli/heap.h"
#include "tessera/frontends/cli/terminal.h"
#include "tessera/host/admin/names.h"
#include "tessera/host/os/descriptor_table.h"
#include "tessera/tools/cluster/process.h"

int main(int argc, char** argv) {
  using namespace tessera::cli;
  tessera::report_uncaught_exceptions();
  report_lack_of_memory();
  tessera::os::grow_descriptor_table();
  tessera::cluster::die_with_parent();
  std::signal(SIGPIPE, SIG_IGN);

  CLI::App app("Tessera: a replicated ticket inventory", "tessera");
  app.set_version_flag("--version", name_of(this_build()));
  app.require_subcommand(1);
  add_cluster_commands(app);
  add_founding_commands(app);
  add_serve(app, this_build());
  add_vouch(app);
  add_recover(app, this_build());
  add_gateway_command(app);
  add_status(app);
  add_can_stop(app);
  add_bench_commands(app);
  add_membership_commands(app);
  add_group_commands(app);
  add_upgrade_commands(app);
  add_key_commands(app);
  add_backup_commands(app);
  add_event_commands(app);
  add_sale_commands(app);
  add_waiting_list_commands(app);
  add_feed_commands(app);

  try {
    parse_strictly(app, argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::exception& error) {
    std::cerr << "tessera: " << escape_controls(error.what(), "\n\t") << '\n';
    return 1;
  }
  return 0;
}
