# K264: a bystander's true head stayed accused

**Fixed. Found by** an independent test of the clients and connectors, on real processes.

**How it showed.** A true old head met a fork while the log was down. `pollinate` went on exiting 3 after the network could prove the head.

**Cause.** No round followed the ticket of a head with evidence against it, and only a ticket can prove an old head. JavaScript did the same if the hand-in's answer had the evidence.

**Fix.** Only the round that first finds a conflict skips the wait.

**Cost.** A victim's later rounds take 2 s longer, or the whole wait if no verdict comes.

**Tests.** `TestATicketAcquitsAnAccusedHead` (test/clients).
