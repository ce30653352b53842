# K412: `directory pull` leaves an edited source, and names a backup that it did not make

**Fixed. Found by** a test of a584703 on real processes.

**How it showed.** If the folder has the edition already, an edited `directory.toml` stays as it is. If an earlier command left a backup, `pull` says that the source is there.

**Cause.** `Keeper.adopt` rewrites the source only for another edition, and `printSetAside` only looks whether the file exists.

**Fix.** Each pull rewrites the source. A backup gets a name that is free, and only a backup that was made is named.

**Cost.** A pull of the same edition now sets edits aside too, as the docs say.

**Tests.** `TestPullOfTheSameEditionRewritesAnEditedSource` (cli).
