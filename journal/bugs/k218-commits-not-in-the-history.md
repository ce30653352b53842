# K218: the journal cited commits that are not in the history

**Found by** reading, for five. Trying every hash in the Markdown files with `git merge-base --is-ancestor HASH HEAD` found two more, in [baseline](../baseline.md) and [roofline](../roofline.md).

**Cause.** Runs were recorded under the hashes of work that was then rebased, or never merged.

**Fix.** The repository does not have those commits, so their code cannot be brought back. Each place now says so, and names the commit that recorded its figures, if it has a run's.
The figures stay, as the record of what was tried, but cannot be repeated. Naming the nearest merged commit as their code would have been a guess.

**Test.** None: a test cannot count on a clone's having the history.
