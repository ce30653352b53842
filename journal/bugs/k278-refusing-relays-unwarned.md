# K278: an auditor's page does not warn of relays that refuse hand-ins

**Open. Found by** a test of a584703 on real processes.

**How it showed.** The proxies of 9 of 11 relays answer 502. After five minutes the auditor's page has no warning. If another relay drops heads, it says "Elsewhere it would take about 3 s".

**Cause.** A refusal counts as unknown. `Warnings` ignores that, and so does the branch of `Answer` for a relay that drops.

**A fix to try.** Warn of relays whose URL takes no canary, and add `untimed` to both answers.

**Tests.** `TestAnAuditorWarnsOfRelaysThatTakeNoHandIns` (sim) is expected to fail.
