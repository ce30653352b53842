# K930: short signature lines of an honest checkpoint were taken for another head

**Fixed. Found by** an independent test of the clients, on real processes. It came with the fix of K734, and was never released.

**How it showed.** Sunlight puts two signature lines of 5 to 104 random bytes before its own. For 48 of 5,000 such checkpoints, `pollinate`, `submit --logs` and `judge`
failed with "something like another" head, and JavaScript's `addFile` threw. The head itself was still handed in.

**Cause.** The search for unread heads takes the last size and root before each signature of at least 80 characters. A shorter signature line counted as text.
One of 32 bytes passed for a root, and one that ends in a digit for a size.

**Fix.** Whole signature lines of any length that stand right before a signature are passed over (`withoutLastSignatures`, in Go and JavaScript).
Such lines further up still count, since a prefix that starts with a dash would otherwise hide a head.

**Test.** `TestShortSignatureLinesOfStrangersAreNoHead` (test/clients).
