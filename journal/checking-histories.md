# Checking histories

The gate is "no promise broken", so something has to judge a run. It had to serve a simulator that
makes thousands of tiny histories on one thread, and a ten-minute soak with 2M listings and 12M
updates. It also had to be written from the contract and not from the product, or a misreading would
be made twice and agree with itself.

## No search for an order

A general linearizability checker searches for an order that explains the answers, which can take
exponential time. We did not try one. Tessera's answers name the order: each write gets a seq and
each read names its snapshot. So the checker takes those claims and tests them, with sorts and
look-ups.

The awkward case is a write with no answer. It could be any seq that nobody else holds, and guessing
brings the search back. The driver repeats its key until it is acknowledged, and a history in which
that was not done fails as `RESOLVED` rather than passing unjudged.

Repeating has a hole: a try that was refused but applied anyway is hidden by the repeat, which finds
the key and returns a good seq. So a batch's earliest possible commit is its first try that was *not*
refused, and any answer that names its seq before then is a violation. That one rule also gives
real-time order between writes, and forbids reading the future. If nothing is read or acknowledged
between the two tries the fault stays hidden, and then no client could tell either.

## Keep every version, check afterwards

| option | why it won or lost |
| --- | --- |
| Check during the run | Not built. Concurrent batches are acknowledged out of order, and the oracle would take cores from the cluster being timed. |
| Replay one state forwards, stopping at each snapshot that was read | Not built. It needs least memory, but a soak has tens of thousands of snapshots, and each stop would wait for its slowest search. Paging with `newest` also needs two states at once. |
| **Keep every version, then check all reads in parallel** | Chosen. The oracle is the same small class for property tests, the simulator and the soak, and is read-only while reads are checked. |

Three things keep that in memory. A workload batch is a function of its number, so the history holds
a closure and not the bytes. A patch shares the cells that it leaves alone. An exported listing is
kept as a 64-bit hash. A running digest for each cursor would be smaller still, but eight bytes a
listing is affordable and lets the report name the first wrong listing.

The oracle's one concession to speed is a list, for each word and keyword, of the listings that ever
had it. It only narrows the scan: each candidate is still tested in full, as it was at that seq.

Measured on a generated history of 2M listings, 12M updates and 17,904 searches, with 16 threads of a
shared 32-core machine: 141 s and about 13 GiB live. The replay took about 100 s, and stack samples
mostly found it in the single thread that applies batches. The searches took the other 40 s, about
35 ms of a core each. The default sample had been set at 100,000 searches on a guess of 20 ms, and
was halved. A real soak of 500,000 listings and 1.8M updates was checked in 28 s.

## The lease is the delicate rule

`snapshot_expired` is right only after a lease since the snapshot was last in use, and a client cannot
see "in use". An export may have left the node long before the client has read it, because sockets
hold megabytes, and a cut-off replica's use rightly counts for nothing. The checker therefore counts a
use only from its send time, only if it surely arrived inside the lease so far, and only if no fault
was recorded meanwhile. The exception is an export that ends in `snapshot_expired`: it was in use up
to that moment, so only age or disk can excuse it.

The same buffering sets the size of the tests on real processes: a slow export holds a snapshot only
if it is much larger than the socket's buffers, hence 50,000 listings.

The soak's `at` reads use only recent snapshots. Aiming some at old ones, to provoke expiries, would
renew the oldest pins and so change the disk use being measured (reasoned, not tried).

## Can it fail?

`CheckerTest` plants each kind of violation in a scripted history. That tests the rules but not the
traffic, so we also broke the product and ran real clusters.

| planted in the product | result |
| --- | --- |
| The lag fence never closes | Both tests in `LagIT` fail; a waking node served the deleted listing. |
| The primary heeds only the latest pin report, so there is no lease | **The ordinary soak passed.** With `--exports 0` it found 54 `PIN` violations in 15 s, and `PinIT` fails. |
| A merge forgets one delete that arrived while it ran | Replay's own check of the listing count stopped the nodes, so no wrong answer was served. |
| The same, with that check removed | The segment writer's check for duplicate ids stopped the nodes. The short history before that showed no violation. |
| The same, with both removed | A 10 s soak found 11 `MISSING`, 15 `ONE_PREFIX` and 1 `EXACT_EXPORT`. |

The second row was a wrong guess: we expected the soak's `at` reads and resumed exports to exercise
the lease. But some export is always running, and its older pin covers every later snapshot. More
traffic can hide a fault, so the lease has a test of its own with nothing else going on.

The third row also showed that a soak whose cluster gets stuck ended with an exception and no verdict. It
now checks what it has recorded before it gives up.

## What it found

The first soaks, the tests on real processes and 5,888 searches of real product text found no
violation. They did find a cost: at 20,000 updates/s with 30-second exports, each node of a
500,000-listing cluster held up to 2 GiB for old snapshots, of 2.5 GiB on disk. Thirteen nodes on one
disk need room for that thirteen times.
