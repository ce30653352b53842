# The rig has no controller

## The problem

One binary had to run a scenario on one machine and on about 500. Machines would have their power
cut in mid-run, and a server on each that takes commands is something to secure and to keep alive.

## The decision

Everything that will happen is a pure function of the scenario, the seed and the list of machines
(`internal/rig/plan`), and a simulated log is a pure function of the time. Each machine computes the
whole plan and does its share by its own clock. The records are merged afterwards. A controller was
not built, so there is no comparison.

A machine that comes back needs no state but its nodes' folders: it computes the plan again and
joins at the present moment. `TestRunsOnSeveralMachines` does that to one of five.

## What it costs

- At first a run on many machines could not end early, since nobody saw the whole. A night run then spent 10 minutes
  settling, though its last fork was out after 4. Now the first driver reads the other drivers' records and names an end.
  The others only ask for that time, and one that gets no answer keeps to the plan, so a lost machine still stops nothing.
- A fault at the instant of an acknowledgement needs the answer and the kill in one place. So the
  relay's own machine plays the victim. A custodian on another machine is struck 300 ms after the
  hand-in was due, which is near that instant but not at it.

## Faults without privileges

- SIGKILL leaves unsynced writes in the kernel's cache, so it tests no sync. A node that awaits a
  power loss runs on a file system wrapper that holds writes in its own memory until they are synced.
- A partition is a gate inside the called node's process, which knows callers by their TLS server
  name. Gates in the rig's process would need two descriptors for each connection of the whole
  network, and a process may have 20,000.
- The gate stalls bytes and closes nothing. A refused connection is the easy case, because the caller
  learns of it at once.

## What the first runs found

Random faults found two bugs:

- On a full disk the store retried a flush in a tight loop, about 15,000 times in 4.7 s, and the node
  did not stop. A fork that reached it just afterwards got "retry" after 2 s, and never came out.
- A relay that was still starting answered "retry" and dropped the head. A fork handed in once, in
  the second after a restart, was lost.

Both were found only because a victim hands in once and takes any answer. A victim that retried
would have hidden them.
