# Callbacks that doubled filled a closing client's memory

Found by an outside tester (a model), in the fix for `sale2-1`.

**How it showed.** A callback that submitted two requests for each that failed kept the close going until the memory was full.

**Cause.** The close was bounded in rounds, 100, and each could be twice the last.

**Fix.** It also ends once the open calls have grown by 65,536.

**Test.** `client.SilentGroup.ACallbackThatSubmitsTwoForEach*`.
