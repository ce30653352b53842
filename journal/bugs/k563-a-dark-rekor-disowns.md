# K563: a private Rekor v2 that went dark kept its victim's fork from the relays

**Fixed. Found by** an independent test of the clients, on real processes.

**How it showed.** With a trusted root, the log signed under another name than its `baseUrl`. Once it gave no answer, `pollinate` set the held fork aside.

**Cause.** Only origins of the form `host - N` were taken from the state.

**Fix.** Any checkpoint that verifies under that Rekor's key names a log.

**What went wrong.** At first that took an early Rekor's origin too, and `pollinate` reported two honest shards as a fork. An independent test of the fix found it; `TestNoFileMakesAnEarlyRekorsShardsOneLog` (cli) guards it.

**Cost.** One signature check for each held checkpoint and private Rekor. By reading, a static CT log that names itself can still do this (K385).

**Tests.** `TestARekorV2ThatSignsUnderAnotherHostCannotDisownAHead` (cli).
