# Clients behind one NAT address shared a path

An outside tester (a model) found it in 0.3.0. Its script was `library-2-narrow-client-behind-a-shared-nat-keeps-timing-out`.

**How it showed.** Of two clients behind one address, the quiet one had a path that dropped packets of over 1,400 bytes. Its reads kept timing out.

**Cause.** A replica kept one path for each IP address. Its probes nearly always went to the busy client, whose echoes proved the path wide.

**Fix.** Between callers and replicas, each port has its own path. A new port starts from what was last found for its address, so a short command on a narrow host need not find it again. The port travels in the number of the check, which older programs echo unchanged. Keeping the narrowest limit of an address was rejected: the narrow client would still seldom be probed. The cost is one check for each client process that gets large answers, where it was one for each host.

**Test.** `net.OnePath.*TheSameAddress*`.
