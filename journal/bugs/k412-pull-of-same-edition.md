# K412: `directory pull` leaves an edited source, and names a backup that it did not make

**Open. Found by** a test of a584703 on real processes.

**How it showed.** If the folder has the edition already, an edited `directory.toml` stays as it is. If an earlier command left a backup, `pull` says that the source is there.

**Cause.** `Keeper.adopt` rewrites the source only for another edition, and `printSetAside` only looks whether the file exists.

**A fix to try.** Rewrite the source at each pull, overwrite no backup, and return the path of the one that was made.

**Tests.** `TestPullOfTheSameEditionRewritesAnEditedSource` (cli) is expected to fail.
