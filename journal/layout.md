# Five parts instead of 37 folders

**Problem.** The modules had no cycle, but they lay side by side, and the list did not say what the program is. The package
installed every header under the client, the channel's internals among them.

The aim was that the parts, too, form no cycle, so that the build can check their order. That decided the doubtful cases:

| Module | Obvious place | Why not | Placed in |
|---|---|---|---|
| `client` | Front ends | The server uses it to move events, and the benchmark to make load | `host`. It gives `routing` a socket, as `server` does for `replica` |
| `http` | Front ends | The server's metrics use it | `host` |
| `json`, `manifest` | Front ends | The benchmark uses `json`, and the command line uses the benchmark | `tickets`. They are forms of the API, and do no I/O |

One rule, that a part uses only earlier parts, replaced a list of modules that must not use `os`. It also checks that
replication knows nothing of seats, which nothing did before.

| To keep the manual's include paths | Verdict |
|---|---|
| Leave `api` and `client` at the top | `client` and `host` would use each other |
| Make each part an include root, so that no path changes | An include would not show which part it reaches into |
| **One-line headers, written by the build from one list** | Chosen. The same list gives what is installed: those headers and what they include |

Older entries use the names on the left.

| Was | Is |
|---|---|
| Herald | `StatusSender` |
| Hole | `HollowBudget` |
| OperatorDesk | `OperatorHandler` |
| The results' roster and journals | `CallerFilter` and `Period` |
| The module `store` | `state` |
| Nudge | Probe |
