# Where the time goes

## The question

At f30f5db8 the worst fork at 11,000 hand-ins a second took 7 s at full size, and a mature network cost as much as a cold one. Nothing recorded the phases.
Which phases take a fork's and a hand-in's time among 480 nodes, are the nodes busy or waiting, and who is last? One machine cannot say: its 32 cores do not carry the load, and it has no distances.
