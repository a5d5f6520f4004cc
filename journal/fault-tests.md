# Fault tests on real processes

**Problem.** The scenarios need the benchmark's load and checker, but strike by script and take as
long as their conditions do. The benchmark had a fixed duration and a timed list of faults.

**Choice.** `bench::Plan` got a start callback and a stop token, and the tests run `bench::run` in the
background. Nothing else was built or measured. The 40 tests take about 160 s in a row on 2 cores.

**Found.** With all disks slowed to 200 ms a sync, 2,000 requests/s offered and about 300 answered,
clients shed nothing and the p99 was 4,137 ms. Each gap between bursts of answers counted as an
outage, and outages added up without bound. Now at most two add up, and the same test sheds.

**Not explained.** `faults.toml` at 100,000/s shed 0.7% and 2.2% in two valid runs on a busy machine.
In the first, all of it fell in the second of the wipe. A kill or a wipe alone, 3 s into a run, shed
nothing. My guess is that deleting the directory stalls the disk that all five share.

**A mistake.** The rig first took its stop token before the source was constructed, so no load ended.
