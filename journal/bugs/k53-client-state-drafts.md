# K53-client: killed clients left drafts of the state file

**Found by** an independent test of the clients, once.

**Cause.** A save writes a draft and renames it. Nothing removed the draft of a process that was killed in between, and it lists the client's heads.

**Fix.** A client removes its file's drafts once it has the lock.

**Cost.** One listing of the folder at `Open`.

**Tests.** `TestDraftsOfKilledClientsAreRemoved` (client).
