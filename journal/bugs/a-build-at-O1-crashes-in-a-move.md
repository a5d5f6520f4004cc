# A build at -O1 crashed when it moved an event

A developer (a model) met this while building 0.2.0 for the upgrade test. The compiler was suspected, the build's flags were changed, and the cause was left untraced.

**How it showed.** With `CMAKE_CXX_FLAGS_RELEASE='-O1 -DNDEBUG'` and GCC 12.2, 620845a's mover wrote through a null pointer in the `std::stable_partition` of `Trail::gather`.
It takes idempotency keys: 13 moves under the library's counted IDs passed, and the same load through a gateway crashed.

**Cause.** The apply thread's modules are always compiled with `-O3 -flto`, and so assume that different types do not alias. A link at `-O1` does not turn that assumption on.
It then merged the iterators' `operator++` for `deque<Period::Named>` and for `deque<shared_ptr<Shelf>>`, which differ only in their types: `nm` shows both at one address.
The loop that crashed stores its iterator's new place when it enters the deque's next block, but goes on with the old place in a register, as it would if that store were of another type. So it runs off the block's end.

The same objects, linked again with only `-fstrict-aliasing` added, no longer have the merged function and pass the same load. Links at `-O2` and above imply that flag, so no release was affected.

| Option | Verdict |
|---|---|
| Rewrite `gather` | No. Its code is right, and any two such functions could be merged |
| Drop `-flto` | No. It would cost every build speed |
| **Link with `-fstrict-aliasing`** | Chosen. It changes nothing in the default build |

**Test.** None in CI, where it would take a fifth build. The check above was made by hand on 620845a, whose flags for these modules are today's.
