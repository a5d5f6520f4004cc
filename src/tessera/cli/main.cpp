#include <csignal>
#include <iostream>

#include "tessera/cli/commands.h"

int main(int argc, char** argv) {
  using namespace tessera::cli;
  std::signal(SIGPIPE, SIG_IGN);

  CLI::App app("Tessera: a replicated ticket inventory", "tessera");
  app.set_version_flag("--version", TESSERA_VERSION);
  app.require_subcommand(1);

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
