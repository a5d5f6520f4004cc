# Replicas with hung disks were called ready

An outside tester (a model) found it in 0.3.0. Its script was `disk-6`.

**How it showed.** With three followers' file systems frozen, nothing sold for 30 s, yet `status` exited with 0 and every `/readyz` gave 200.

**Cause.** Readiness counted entries behind, and at a light load a hung replica is never many behind. The same held for a hung apply thread, and for a log that a hung checkpoint had filled.

**Fix.** `replica::Hangs` times each of those three waits. After 5 s without progress the replica's readiness falls below proven, so no guard counts on it, and it names the cause. It still votes, so elections are unchanged. Rejected: a write now and then to probe an idle disk, since an idle replica should sleep. So a hang shows only after a request.

**Test.** `Hangs.*` in the simulator.
