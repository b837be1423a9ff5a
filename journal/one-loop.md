# One loop per node, and the world behind four interfaces

## The problem

The protocol has to run in a deterministic simulator, and so does the store: the failures that we fear (a merge replayed
half-way, a file deleted under a reader, a sync that finishes after a fence) lie in the seam between the two. Simulating only the
protocol, over a toy log, would test the part that the model checker had already covered.

## Options

These were weighed, not measured.

1. **Pure state machines that return lists of actions**, as etcd's raft does. The best for reading a single step. But the store is
   more than a log: the protocol asks it a dozen questions (is this file here? what is the epoch at that position?), and each would
   become an action and a later event, or a copy of the store's state inside the protocol. And the rule "persist, then send" would
   live in the caller, in prose.
2. **Threads and locks, with hooks for tests.** The least ceremony, and no repeatable run.
3. **One thread that owns everything, with slow jobs handed to lanes.** Chosen. Protocol and store call each other directly. Time,
   disk, network and coordinator are interfaces. In the simulator a job runs at some later moment and its callback later still,
   which gives the interleavings that real workers would.

## What runs on the loop that perhaps should not

Appending a record is a plain write into the page cache, on the loop. Storing a new epoch, syncing for a fence and truncating a tail
block it too. The three are rare, and doing them in one step is what makes the fence simple: there is no moment at which a node has
answered and an older acknowledgement is still on its way out of a sync. The append is the gamble. If the kernel throttles a writer,
heartbeats stop with it; but a primary that cannot append cannot commit either.

## Two clocks

Lag uses the larger of the monotonic and the wall clock's advance, so a suspended machine wakes up stale. Timeouts use a third,
derived clock that skips any time in which the process itself stood still. The first design used one clock for both. Thinking through a
paused primary showed why not: on waking it would find every standby silent and every lease expired, and act on both before reading the
heartbeats that were waiting in its sockets.

Comparing times to serve a `fresh` read was also wrong, though it looked natural ("wait until fresh as of the read's arrival"). If the wall
clock jumps forward between the read's arrival and the next probe, that probe's answer is dated after the arrival although its knowledge is
older. So `fresh` uses no clock: it needs the answer to a question that was sent after the read arrived (`LatestQueries`).
