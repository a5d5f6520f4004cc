# Unchecked bytes could be installed as checked

An outside reviewer (a model) found it by reading. 

**How it showed.** It was not seen. Damage would have reached a follower, which would later rejoin.

**Cause.** Trust in the staged files could be given but not withdrawn, though their source might restart before the install. And a source did not check a chunk that it read a second time.

**Fix.** The replica states its trust afresh just before each install. A source keeps the checksum of each piece that it has checked, and compares a second read with it. Checking the file again from its start would make one lost chunk cost the whole file.

**Test.** `Damage.AnInstallReadsAllOfALargeStateUnlessItsSourceHas` and `Damage.AnExportChecksWhatItReadsAgain`.
