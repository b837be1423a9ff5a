# Shoppers' later pages make the nodes give up a slow export

**Open. Found by** a model that tested [the swapping of journals](../journals-on-the-disk.md). No answer was wrong.

**How it shows.** Two nodes hold 40,000 listings under 20,000 operations a second, with 96 or 192 MiB of index memory and plenty of disk. A shopper arrives every 3 s, and turns a page every 11 s. Both nodes give up old snapshots, and a slow export fails after about 70 s. Without the shoppers it is whole.
Those budgets are below the slack that the manual advises, and that size was not tried.

**Cause,** by reading. A page in an old snapshot brings back the journals of all its files, and they stay for 10 s. They count as overdrawn though nobody pins them, and the oldest snapshots then go first, whose own journals are small.

**A fix to try.** Once the budget has run out, let idle journals leave at once, and count only those that are being read or have no room on the disk. If something must go, take the snapshots that hold the memory.

**Test.** `known-issues/run pages-cut-export` is expected to fail.
