# Run at every build, with VERSION, SOURCE and OUTPUT. It writes a source file that names the build,
# and touches it only when the name changes, so a commit costs one small file and one link.
set(commit "$Format:%h$") # `git archive` fills this in.
if(NOT commit MATCHES "^[0-9a-f]+$")
  set(commit "")
  # Not for a tarball that was unpacked inside some other repository.
  if(EXISTS ${SOURCE}/.git)
    execute_process(COMMAND git --no-optional-locks describe --always --dirty --exclude=*
                    WORKING_DIRECTORY ${SOURCE} OUTPUT_VARIABLE commit
                    OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
  endif()
endif()
if(commit STREQUAL "")
  set(commit unknown)
endif()
file(CONFIGURE OUTPUT ${OUTPUT} CONTENT [[
#include "tessera/frontends/cli/build_name.h"

tessera::admin::Build tessera::cli::this_build() { return {"@VERSION@", "@commit@"}; }
]] @ONLY)
