# The library could not go into a shared object

An outside tester (a model) found it in 0.3.0.

**How it showed.** Linking `tessera::client` into a `SHARED` library failed with "recompile with -fPIC".

**Cause.** Its archives were built only for programs.

**Fix.** They are position-independent. The replica shares them, so calls within them stay direct.

**Test.** `packaging.find_package`, whose consumer also builds a shared object.
