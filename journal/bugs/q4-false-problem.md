# Q4: removing a relay raised false alerts, which silenced true ones

**Found by** an independent test of the operator's tools (`Q_problem_alert`).

**How it showed.** After one of six relays was removed, the others alerted that they could not do their job, and were ready seconds later. One that was then removed itself raised no alert.

**Cause.** Custody's passing states went into the status as `problem`, and all problems shared one episode.

**Fix.** Those states make a relay unready at once, as before, and become a `problem` after five minutes. Each cause has its own episode.

**Cost.** A node that has a problem during the upgrade alerts once more.

**Tests.** `TestARelayCallsMendingAProblemOnlyIfItLasts` (sim) and `TestOneProblemSilencesNoOther` (alert).
