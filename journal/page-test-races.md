# Why `page_faults_test` failed on a busy machine

It failed once, and its output was lost. Eight copies on two cores passed. With ten on one core, one case failed in all ten, twice over: it
gave a hold 5 s, and the browser needed longer to show it and press Buy. That is the likeliest cause of the first failure, but nothing proves it.
The case now takes a long hold and moves the browser's clock, and passes ten of ten at the same load.

Reading the other tests found three more races, none of which was seen to strike:

| Race | Mended in |
|---|---|
| `kill(SIGSTOP)` returns before the other threads have stopped, so a "stopped" gateway or replica could still answer | The harness, which waits for every thread |
| The map's pixels were read before the frame that draws them | The harness, which waits for a frame |
| One change that came 3 s late made the page read the map again, and the changes in between never reached its activity | The page, which skips ahead only behind a real backlog |

The tests of the gateway's own timeouts still need their process to run once within a second of connecting.
