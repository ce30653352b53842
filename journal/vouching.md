# Who may vouch for a starting auditor

## Problem

One false all-clear was known: of three auditors one was off during a fork, two were wiped, and no relay could be reached.
Tests written for its kind found more, and the old rules failed eight of their nine cases:

| what vouched | why it could not |
|---|---|
| one intact disk, with all auditors heard | It was the one that had been off. |
| three intact disks, with at most two missing | Evidence needs no receipt, so it may be at one or two auditors, and at the relays. |
| a majority of relays | One was stale, and one wiped. |
| an auditor that was level with a majority in the last 10 s | It had been cut off since. |
| an auditor that had all of another's own blocks | That one's evidence was a third's. |

## Options

- Deleting the first rule leaves two wiped auditors unready for good, beside a third that reaches the relays.
- Trusting any ready auditor was the bug before this one: ready is a fact about the past.
- Always asking relays stops auditors with all their disks while the relays are away, for no gain.
- **Chosen:** a voucher says how long ago it made sure, and counts only if that was after the asker started. Ages need no common
  clock. Where no majority is ready, a ready auditor repeats its own inquiry while another waits.

## What failed

With ages alone, a wiped auditor in a quiet network missed the 200 ms that a test allows for its evidence, as the others' polls
last 5 s. It now asks relays at once, and its own polls count too.

## What stays

A new network must start with a relay dead, and looks just like one in which all reachable disks were lost. So a majority of
empty relays counts. Half-way cases, with neither an empty nor an intact majority and a relay unheard, wait.
