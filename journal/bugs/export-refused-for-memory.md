# An export was cut for memory that it had long freed

Seen in the run of 400M listings. A model tester found this cause, though it is not shown that the run met the same.

## How it showed

Four exports with a `words` filter ran on a primary that took large batches. All four ended in mid-stream with "too little memory free for so large a read".

## Cause

An export was charged for all that its plans had ever allocated, and reading stored text makes garbage without end. That put it on loan for good, and the loan was called in when others filled the heap.

## Fix

- `PlanMeter` charges what making the plans allocated, and for each plan the most that one read did, less what tests of stored text dropped.
- A loan ends when the budget has room again, and a read of under a 64th of the budget is never called in.
- An export that has begun and does lack memory drops its plans and tries again, for up to 5 s. That also covers a partitioned export whose replies find the pool full.

Planning afresh after each so many bytes would have made the charge a true bound. But it throws away what has been read ahead, and an export that finds few matches would never advance.

## Tests

`SearchMemoryTest.anExportIsNotChargedForTheTextThatItHasRead` and `anExportThatHasBegunWaitsForMemory`.

## Cost

Each batch of a test of stored text reads the thread's count of allocated bytes twice.
