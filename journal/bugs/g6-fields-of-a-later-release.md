# G6: a field of a later release made a node deaf to the directory

**Found by** reading the operator's tools, and then shown by its tests.

**How it showed.** A node refused a signed directory with a field that it did not know, and went on saying ready without its new members.

**Cause.** Signed editions were read as strictly as the keeper's source.

**Fix.** Unknown fields of a signed edition are passed over; one that matters needs a new `version`. A node that still cannot read a newer edition is not ready, and says why.

**Not a fault.** A node on an empty disk cannot see that a new keeper has begun again at serial 1. On real processes such a node warned of its peers' directory and still heard a fork, and such an auditor cosigned nothing.
Every node with a disk refused to start and named the serial to use. With that edition all went on.

**Cost.** Errors in a signed edition's syntax no longer name a line.

**Tests.** `TestASignedDirectoryMayHaveFieldsOfALaterRelease` (directory), `TestANodeThatCannotReadTheKeepersNewEditionSaysSo` (sim).
