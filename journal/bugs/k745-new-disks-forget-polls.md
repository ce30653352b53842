# K745: new disks forgot which heads were polled, and a dark log lost its pollen

**Found by** an independent test of the core, on real processes.

**How it showed.** A log stopped answering. The auditors were replaced, and then their disks, one at a time. After a restart no relay had the log's pollen, and all nodes were ready. Two hours' wait in place of the new auditors did the same in a simulation.

**Cause.** Only a polled head may be pollen, and only blocks say that a head was polled. A snapshot brings the head without that mark. Blocks expire, or stop counting when their author's key leaves the directory.

**Fix.** An auditor sends its last polled heads again, as it does at a start: a quiet log's every 40 minutes, and every log's when an auditor goes or its keys change (`judge/renew.go`). It marks no head that was not marked.

**Not taken.** An auditor's own pledge cannot restore the mark, since anyone can have a client's head cosigned.

**Cost.** By reasoning: up to 8 heads for each quiet log and auditor, every 40 minutes.

**Limits.** By reading: blocks that the bound in bytes pushes out are missing until the next turn. The mark still rests on the word of the one auditor that polled the head, and is passed on after that one is removed.

**Test.** `TestThePollenOfADarkLogOutlivesItsBlocksAndNewDisks` (sim).
