# Canaries

**Problem.** The rig's `ack-and-drop` relay passed `treepollen check`, was shown as up, and raised no alert. Every sign of health was a node's own word, and
none said how long a fork would take. [docs/canaries.md](../docs/canaries.md) has the result.

## What a canary is

Only the last was built. The others were set aside by argument.

| Option | For | Against |
|---|---|---|
| A listed test log that really forks | It times judging and the feeds too. | Its key needs set-up. At 900 relays, 45 pieces of evidence a second reach every node, and each list, page, alert and client needs a filter. |
| An old head of a real log | A liar cannot tell it from a client's. | The door answers known heads by itself, and it would count as a client. |
| A probe in the peer protocol | It is cheap. | It misses the URL, the proxy and custody. |
| A head of an empty log under the auditor's key | No set-up. Only `Directory.Carried` opens it, so nothing needs a filter. Custody and the road each changed one word. | A liar can spare it, and it ends before the judge. |

Its home is its sender, so both times come from one clock. Relays expire canaries by count, not by age, since their clocks may be wrong.

Each relay has one sender. Sending from all 100 auditors would cost each relay five hand-ins a second. Findings spread by a read of one random auditor every 2 s.
Carrying them in the roll would have added a finding to each of its 99 messages.

## Whom to blame

The first rule was two canaries missing 30 s after their round. Each further condition has a test in which an honest relay loses canaries.

- **A partition** leaves a relay without a crowd, while its sender sees rounds. So a silent relay is not blamed.
- **A stand-in** signs for a canary when its sender is off the road. Refusing would keep the relay repeating it, and raise its own alarm. So the sender asks the ticket.
- **A restart** forgets canaries and tickets. At first that excuse counted once, or invented tickets would pass for ever. With rounds a minute apart, a restart before each of two then got an honest relay named (`TestARestartBeforeEachRoundGetsNoRelayBlamed`).
  Now the sender tries each ticket at once. One that is unknown then is invented, and one that is forgotten later always excuses. That costs one request for each canary in doubt. A liar can forget tickets to stay `unknown`, as it already could by answering `held`.
  Keeping canaries across a restart was set aside: heirs would still drop them.
- **A flood.** The guess was that a canary's own turn in the backlog made it immune. With 8 relays and 3 auditors on three cores, at ten times the load that they acknowledged, most took 1 to 6 s,
  but one took 57 s. Nobody was blamed in that run, but `TestAFloodGetsNoRelayBlamed` showed that two such would do it. Now a waiting ticket is an excuse while relays say `retry`.
  Counting relays of unknown state instead would let two droppers excuse each other.

With rounds a minute apart, a dropper among three relays was often not named, or was cleared again. A round frees three canaries of each relay, and the dropper's last was compared
with the others' that happened to arrive last. Now its first is compared with their newest. The first half alone left 25 of 100 simulated runs failing.

**K140.** A relay that turned half a minute before such a round lost only one canary in it, and was named a round later. The worst case was two pauses, a round and the 30 s: 130 s, before any other auditor knew.

| Option | Worst case | Against |
|---|---|---|
| Blame for one lost canary | 110 s | Any loss on the road would name a relay. |
| Two canaries at once | 110 s | Relay and auditor place a round's cutoff a little differently, and both could fall in that gap. |
| A pause of 10 s | 110 s | It doubles the cost, and a shorter stall gets a busy relay blamed. |
| 10 s only while two wait for a crowd (built) | 110 s | With rare rounds, five canaries a minute in place of three. |

These times are worked out. They leave 10 s, and random reads need up to 20 s to reach a hundred auditors. So an auditor that learns of a new dropper nudges two others to read its findings, at most once in 2 s.
The nudge carries no finding: ages count from a question, and a delayed push could undo a later clearing.

The first page said "about 2 s" while two of four relays had never had a crowd. A wait with no arrival now counts as a lower bound, and the answer names how many relays are not timed.

## Measured

On three shared cores of a virtual machine, with stores in memory.

| | |
|---|---|
| Two droppers among 20 real relays, with one that stalls, at 40 hand-ins/s | named 86 and 91 s after the network's start, which includes a first pause of 20 s; no other relay blamed |
| A relay that turns, simulated, with a round every 17 s | named at all three auditors after 68 s |
| A relay's CPU at 1 hand-in/s over 9 relays, without and with | 0.67% and 0.74% of a core; one run each |
| At 25/s | 2.33% and 2.63%; one run each, while other work shared the cores |
| At 25/s, without, and with twenty times the canaries | 1.69% and 1.84%; again, 1.83% and 2.27%. That is 0.01 to 0.02% at the usual rate, so the two rows above are mostly noise. |
| An auditor with 4.5 relays, by the same runs | 0.03 to 0.08% at the usual rate |
| A read of 900 findings, both ends, without the transport | 0.8 ms and 40 KB, which is 0.04% of a core |

No real network of 1,000 nodes was run.
