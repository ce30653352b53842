# K801: a round that was cut short accused a bystander's true head (caused by K360's fix)

**Fixed. Found by** an independent test of the clients, on real processes.

**How it showed.** `timeout 1 treepollen pollinate` exited 3 for an old head on the public side of a fork, and saved that. a584703 exits 4.

**Cause.** Each unproven side of evidence was accused after the wait for verdicts, also if the context had ended before one was asked for.

**Fix.** Such a round accuses no head for want of a proof, and says that it ended before the verdict. JavaScript's rounds cannot be cut short that way.

**Cost.** A victim whose rounds all end early gets `ErrForked` until a relay answers its head with evidence.

**Tests.** `TestARoundThatIsCutShortAccusesNoHead` (client).
