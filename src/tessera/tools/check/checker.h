// The check behind `tessera bench`. See docs/checking.md.
//
//   Exchange exchange(options);   exchange.measure_clocks();
//   Spool spool;                  // One for the process, and a Recorder for each thread.
//   ... run the load, retry unknown IDs until answered, read orders back, flush the recorders ...
//   Verdict verdict = check(spool, exchange);
#pragma once

#include "tessera/tools/check/background.h"
#include "tessera/tools/check/exchange.h"
#include "tessera/tools/check/record.h"
#include "tessera/tools/check/verdict.h"

namespace tessera::check {

// Checks the records of all the exchange's processes, and empties the spool. Every process calls
// it and gets the same verdict. With 0 `threads` it uses one for each core.
Verdict check(Spool& spool, Exchange& exchange, unsigned threads = 0, Background background = {});
// The same, for a process that made all the calls itself.
Verdict check(Spool& spool, unsigned threads = 0, Background background = {});

}  // namespace tessera::check
