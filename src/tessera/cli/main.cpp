#include <malloc.h>

#include <csignal>
#include <iostream>

#include "tessera/cli/commands.h"
#include "tessera/cluster/process.h"

namespace {

// The first touch of a page is slow, above all in a virtual machine. So freed memory stays in the
// process to be used again, instead of going back to the kernel.
void keep_freed_memory() {
  constexpr int kMiB = 1 << 20;
  mallopt(M_MMAP_THRESHOLD, 32 * kMiB);  // The most that glibc allows.
  mallopt(M_TRIM_THRESHOLD, 1024 * kMiB);
  mallopt(M_TOP_PAD, 64 * kMiB);  // A thread's whole heap, so that an empty one is not unmapped.
}

}  // namespace

int main(int argc, char** argv) {
  using namespace tessera::cli;
  tessera::cluster::die_with_parent();
  keep_freed_memory();
  std::signal(SIGPIPE, SIG_IGN);

  CLI::App app("Tessera: a replicated ticket inventory", "tessera");
  app.set_version_flag("--version", TESSERA_VERSION);
  app.require_subcommand(1);
  add_cluster_commands(app);
  add_founding_commands(app);
  add_serve(app);
  add_gateway_command(app);
  add_status(app);
  add_bench_commands(app);
  add_membership_commands(app);
  add_backup_commands(app);
  add_event_commands(app);
  add_sale_commands(app);

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  } catch (const std::exception& error) {
    std::cerr << "tessera: " << error.what() << '\n';
    return 1;
  }
  return 0;
}
