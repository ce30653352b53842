# The heartbeat

## Questions for a borrowed machine

The machine at hand is shared, and full. One idle 32-core machine is the smallest that answers these.

1. Does `cost/mature` hold from its first second, and what does a hand-in cost with the margin and in the strict form?
2. Do the sixty-relay scenarios pass on 21 of its cores?
